import numpy as np
import pytest

from benchmarks.main_job.workloads import keep_aggregates
from ridethrough.client.producer.receivers import find_link_addresses
from ridethrough.client.subscriber.subscription import Subscription
from ridethrough.model.epoch import CauseKind
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange, MembershipPolicy
from ridethrough.placer.epochs.planned import _plan_preparation
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, apply_change, list_identities, make_state, make_view, prepare_repairs
from tests.launchers import create_dataflow
from tests.placer.planning.test_proposal import make_workload


def fail_main_domain(state, **settings):
    return apply_change(state, MembershipChange(state.list_members(state.main_domain)), **settings)


def count_failover_connections(state, successor):
    """Return how many links the surviving workers and a producer of every source open for `successor`."""
    counts = []
    for slot in np.flatnonzero(successor.epoch.incarnations).tolist():
        network = RecordingNetwork()
        dataflow = create_dataflow(slot + 1, network)
        dataflow.activate_epoch(state.record, slot, Instant(0, 0))
        for time in range(100):
            dataflow.advance(Instant(time, time))
            dataflow.expire_windows(Instant(time, time))
        network.links.clear()
        dataflow.activate_epoch(successor.record, slot, Instant(100, 100))
        standby_slots = () if successor.epoch.standby_slots is None else successor.epoch.standby_slots
        standby_addresses = {successor.epoch.get_address(slot) for slot in standby_slots if slot >= 0}
        counts.append(len(network.links.keys() - standby_addresses))  # a new standby delays no result
    view, network = make_view(state), RecordingNetwork()
    endpoint = Endpoint(network, deliver=None)
    sources = np.arange(view.graph.source_count)
    endpoint.set_destinations(*find_link_addresses(view, sources), 0)
    for time in range(100):
        endpoint.advance(time)
    network.links.clear()
    endpoint.set_destinations(*find_link_addresses(make_view(successor), sources), 100)
    return sum(counts), len(network.links)


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_the_loss_of_the_main_domain_opens_no_link(seed, is_prepared):
    state = make_state(*make_workload(seed, utilization=0.6))
    if is_prepared:
        prepare_repairs(state)
    assert count_failover_connections(state, fail_main_domain(state)) == (0, 0)


def test_without_fallback_links_it_opens_links_of_workers_and_producers():
    state = make_state(*make_workload(0, utilization=0.6), fallback_links=False)
    assert all(count_failover_connections(state, fail_main_domain(state, fallback_links=False)))


def test_a_rebalance_after_a_return_takes_two_epochs_and_opens_its_links_in_the_first():
    pipeline, inventory = make_grid_workload(source_count=1500, operator_count=1200, cluster_count=20, machines=15)
    state = fail_main_domain(make_state(keep_aggregates(pipeline), inventory))
    state = apply_change(state, MembershipChange((), list_identities(inventory)))
    change, settings = MembershipChange(cause=CauseKind.REBALANCE), PlacerSettings(solve_time_limit_s=0.3)
    proposal = Proposal(state, state.specification, change, settings)
    solution, _, preparation = _plan_preparation(state, proposal, proposal.rebalance_placement(np.zeros(1, np.uint8)))
    prepared, _ = preparation.build_state(preparation.previous_clusters, state.epoch.number + 1, 0)
    proposal.rebase(prepared)
    rebalanced, _ = proposal.build_state(solution, prepared.epoch.number + 1, 0)
    assert np.array_equal(prepared.epoch.operator_slots, state.epoch.operator_slots)
    assert not rebalanced.needs_rebalance(settings) and rebalanced.epoch.next_slots is None
    assert count_failover_connections(prepared, rebalanced) == (0, 0)
    assert count_failover_connections(prepared, fail_main_domain(prepared)) == (0, 0)
    assert all(count_failover_connections(state, rebalanced))
    subscription = Subscription("root", 1.0)
    subscription.adopt_view(make_view(prepared), 0)
    root_address = rebalanced.epoch.get_address(rebalanced.epoch.operator_slots[state.specification.main_output])
    assert root_address in subscription.spare_addresses | subscription.list_publisher_addresses()


def test_a_fallback_outlives_the_failure_of_its_worker_but_not_of_the_main_domain():
    state = make_state(*make_workload(0, utilization=0.6))
    slot = state.epoch.fallback_slots.item(state.specification.main_output)
    successor = apply_change(state, MembershipChange([slot + 1]))
    assert set(successor.epoch.fallback_slots.tolist()) == set(state.epoch.fallback_slots.tolist()) - {slot}
    repaired = fail_main_domain(successor)
    assert repaired.epoch.fallback_slots is None and not repaired.shed_count


def test_the_return_of_a_domain_plans_the_next_fallback():
    pipeline, inventory = make_workload(0, utilization=0.6)
    state = apply_change(
        fail_main_domain(make_state(pipeline, inventory)), MembershipChange((), list_identities(inventory))
    )
    assert count_failover_connections(state, fail_main_domain(state)) == (0, 0)


@pytest.mark.parametrize("seed", range(3))
def test_a_fallback_does_not_increase_shedding(seed):
    values = []
    for fallback_links in (False, True):
        state = fail_main_domain(make_state(*make_workload(seed, utilization=0.97), fallback_links=fallback_links))
        view = make_view(state)
        leaves = view.graph.find_edges(np.arange(view.graph.source_count))[1]
        values.append(view.catalog.source_values[state.epoch.operator_slots[leaves] >= 0].sum())
        assert state.shed_count
    assert values[1] >= 0.998 * values[0]


def test_the_failure_of_a_domain_within_a_larger_one_waits_for_the_rest():
    state = make_state(*make_grid_workload(source_count=200, operator_count=60, cluster_count=10, machines=1))
    prepare_repairs(state)
    members, policy = state.list_members(state.main_domain), MembershipPolicy()
    assert len(state.prepared_repairs) > len(state.prepared_failures) > 0
    assert set(map(len, state.prepared_failures)) == {2}  # a power domain, which contains two regions
    policy.update_failures(frozenset([min(members)]), Instant(0, 0))
    assert policy.select_failures(10, True, 0.008) == "further failures are being detected"
    policy.update_failures(members, Instant(0.008, 0))
    change = policy.select_failures(10, True, 0.008, members in state.prepared_failures)
    assert (change.failed, change.is_prepared) == (members, True)
