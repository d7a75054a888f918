"""Claims and fences between real producer, placer and worker cores."""

import random

import numpy as np
import pytest
from pyroaring import BitMap

from ridethrough.client.producer.api import RELEASE_TIMEOUT
from ridethrough.client.producer.claims import CLAIM_TIMEOUT, REFUSAL_PERIOD
from ridethrough.client.producer.source_state import SourceState
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, REDUNDANT_HTTP, SHARDED_HTTP, InputKey, InputKind
from ridethrough.placer.api import requests
from ridethrough.placer.ownership import coordinator
from ridethrough.placer.ownership.registry import DEAD_OWNER_TIMEOUT
from tests.simulation.claimants import PIPELINE, run_cluster

ALL = list(range(6))
KAFKA = InputKey(InputKind.KAFKA, True, "readings")


@pytest.fixture
def cluster():
    with run_cluster(rebalance_delay=1000.0) as fixture:
        yield fixture


def open_owner(cluster, sources=ALL, input=None, **options):
    """Return a producer that owns `sources` and has observed them since the start of window 1. The time is 1.0."""
    producer = cluster.open_producer(**options)
    producer.call(producer.core.claim_sources, np.array(sources), input=input)
    cluster.wait_until(lambda: set(producer.get_states(sources, input)) == {SourceState.GRANTED})
    producer.set_watermark(1, sources, input)
    cluster.run_until(1)
    return producer


def test_unowned_sources_are_accepted_at_once_and_claimed_in_few_epochs(cluster):
    producer = cluster.open_producer()
    producer.set_watermark(0)
    for source in ALL:
        assert producer.call(producer.core.claim_sources, np.array([source]))
        assert producer.send([source], 0.01).accepted == 1
        cluster.run_for(0.002)
    producer.set_watermark(1)
    assert cluster.get_result(0) == (ALL, 6.0)
    assert cluster.list_owned_sources(producer) == ALL and cluster.count_ownership_epochs() <= 2


def test_a_live_predecessor_is_superseded_and_the_shared_window_is_not_covered(cluster):
    first = open_owner(cluster)
    first.send(ALL, 1.0)
    second = cluster.open_producer()
    second.set_watermark(1)
    assert second.send([0, 1], 1.5, 10.0).accepted == 2
    assert first.send(ALL, 1.6).not_owner == 2
    assert first.get_states([0, 1, 2]) == [SourceState.SUPERSEDED] * 2 + [SourceState.GRANTED]
    first.send(ALL[2:], 2.0), second.send([0, 1], 2.0, 10.0)
    first.set_watermark(3), second.set_watermark(3)
    assert cluster.get_result(1) == (ALL[2:], 8.0)
    assert cluster.get_result(2) == (ALL, 24.0)


@pytest.mark.parametrize("ending", ["alive", "close", "crash", "power loss", "same id"])
def test_a_window_that_the_predecessor_has_sealed_is_late_for_its_successor(cluster, ending):
    options = {"id": "feeder"} if ending == "same id" else {}
    first = open_owner(cluster, **options)
    first.send(ALL[:4], 1.0)
    first.set_watermark(2, ALL[:4])
    cluster.run_for(0.05)
    if ending != "alive":
        first.close() if ending == "close" else first.crash(ending == "power loss")
    second = cluster.open_producer(**options)
    second.set_watermark(1)
    report = second.send(ALL, 1.01, 10.0)
    assert (report.late, report.accepted) == (4, 2)
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 24.0)


def test_a_successor_covers_the_open_window_of_a_crashed_producer_by_replaying_it(cluster):
    first = open_owner(cluster)
    first.send(ALL, 1.0)
    first.crash()
    second = cluster.open_producer()
    assert second.send([0], 1.0).accepted == 1
    epoch_count = cluster.count_ownership_epochs()
    cluster.run_for(0.03)  # `send` has waited only for the answer of its source's leaf
    for source in ALL[1:]:  # the first claim has released them all
        assert second.call(second.core.claim_sources, np.array([source]))
        assert second.send([source], 1.0).accepted == 1
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 6.0)
    assert cluster.count_ownership_epochs() == epoch_count + 1


def test_closing_releases_the_sources_and_leaves_its_open_window_incomplete(cluster):
    first = open_owner(cluster)
    first.send([0], 1.0)
    first.close()
    cluster.wait_until(lambda: not cluster.get_ownership().groups)
    second = cluster.open_producer()
    second.set_watermark(1)
    assert second.send(ALL, 1.5).accepted == 6
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL[1:], 5.0)


def test_leaves_refuse_a_predecessor_that_has_not_learned_of_the_claim(cluster):
    first = open_owner(cluster)
    first.send(ALL, 1.0)
    first.core.follower.handle_message = lambda *_: None
    cluster.network.block_routes(cluster.list_routes(first, cluster.placers))
    second = cluster.open_producer()
    assert second.send(ALL, 1.0, 10.0).accepted == 6
    first.set_watermark(2)
    cluster.run_for(0.1)
    assert second.send(ALL, 1.9, 10.0).accepted == 6
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 120.0)


def test_a_window_that_a_former_leaf_may_have_counted_is_late(cluster):
    first = open_owner(cluster)
    first.send(ALL, 1.0)
    first.set_watermark(2)
    cluster.run_for(0.05)
    first.crash()
    epoch = cluster.monitor.head
    host = cluster.network.hosts[epoch.format_worker_name(epoch.operator_slots.item(0))]
    cluster.network.crash_process(host, loses_power=False)
    cluster.wait_until(lambda: cluster.monitor.head.cause_kind is CauseKind.FAILURE)
    assert cluster.open_producer().send([0], 1.5).late == 1


def test_two_first_producers_of_a_source_never_cover_a_part_of_its_window(cluster):
    producers = [cluster.open_producer(), cluster.open_producer()]
    for index, producer in enumerate(producers):
        producer.set_watermark(0)
        assert producer.send([0, index + 1], 0.01 * (index + 1)).accepted == 2
        producer.set_watermark(1)
    assert cluster.get_result(0) == ([1, 2], 2.0)
    assert sorted(producer.get_states([0])[0] for producer in producers) == [
        SourceState.GRANTED,
        SourceState.SUPERSEDED,
    ]


def test_redundant_producers_are_replicas_and_dead_ones_are_pruned(cluster):
    first = open_owner(cluster, is_redundant=True)
    second = cluster.open_producer(is_redundant=True)
    for producer in (first, second):
        assert producer.call(producer.core.claim_sources, np.array(ALL))
        assert producer.send(ALL, 1.0).accepted == 6
    cluster.run_until(1.6)
    first.crash()
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 6.0)
    cluster.run_for(DEAD_OWNER_TIMEOUT)
    third = cluster.open_producer(is_redundant=True)
    third.send(ALL)
    cluster.run_for(0.5)
    assert [set(group.owners) for group in cluster.get_ownership().groups] == [{second.core.owner, third.core.owner}]


@pytest.mark.parametrize("has_replica", [False, True])
@pytest.mark.parametrize("id", [None, "feeder"])
def test_a_reopened_replica_does_not_cover_the_window_that_it_left_open_when_it_closed(cluster, id, has_replica):
    """Its first call has a delayed reading of the previous window, so it seems to have observed all of this one."""
    first = open_owner(cluster, [0], is_redundant=True, id=id)
    others = [cluster.open_producer(is_redundant=True)] * has_replica
    for producer in (first, *others):
        assert producer.send([0], 1.5).accepted == producer.send([0], 2.1).accepted == 1
    cluster.run_until(2.1)
    first.close(keeps_sources=id is not None)
    second = cluster.open_producer(is_redundant=True, id=id)
    second.send([0], 1.99)
    cluster.run_until(3)
    for producer in (second, *others):
        assert producer.send([0], 2.5, 10.0).accepted == producer.send([0], 3.5).accepted == 1
        producer.set_watermark(4, [0])
        cluster.run_for(0.1)
    assert cluster.get_result(2) == (([0], 11.0) if has_replica else ([], 0.0))
    assert cluster.get_result(3) == ([0], 1.0)


@pytest.mark.parametrize("key", [KAFKA, EXCLUSIVE_HTTP])
def test_another_input_gets_a_source_only_once_it_is_idle(cluster, key):
    gateway, producer = open_owner(cluster, input=key), cluster.open_producer()
    gateway.send(ALL, 1.0, input=key)
    epoch_count = cluster.count_ownership_epochs()
    assert producer.send([0], 1.2).not_owner == 1
    assert producer.get_states([0]) == [SourceState.FOREIGN] and cluster.count_ownership_epochs() == epoch_count
    gateway.set_watermark(2, input=key)
    assert cluster.get_result(1) == (ALL, 6.0)
    cluster.run_for(REFUSAL_PERIOD)
    assert producer.send([0]).accepted == 1
    assert cluster.list_owned_sources(gateway) == ALL[1:]


def test_a_second_input_of_one_owner_cannot_change_the_window_of_the_first(cluster):
    gateway = open_owner(cluster, input=KAFKA)
    gateway.send(ALL, 1.0, input=KAFKA)
    assert gateway.send([0], 1.5, input=EXCLUSIVE_HTTP).not_owner == 1
    gateway.set_watermark(2, input=EXCLUSIVE_HTTP)
    assert gateway.send(ALL, 1.6, input=KAFKA).accepted == 6
    gateway.set_watermark(2, input=KAFKA)
    assert cluster.get_result(1) == (ALL, 12.0)
    cluster.wait_until(lambda: gateway.send([0], input=EXCLUSIVE_HTTP).accepted, timeout=0.5)
    assert {group.input: group.sources for group in cluster.get_ownership().groups} == {
        KAFKA: BitMap(ALL[1:]),
        EXCLUSIVE_HTTP: BitMap([0]),
    }


def test_a_dead_http_gateway_fences_the_readings_that_it_may_have_acknowledged(cluster):
    first = open_owner(cluster, input=EXCLUSIVE_HTTP, max_lead_ms=3000)
    assert first.send(ALL, 3.9, input=EXCLUSIVE_HTTP).accepted == 6
    first.crash()
    second = cluster.open_producer()
    cluster.wait_until(lambda: second.send(ALL, input=EXCLUSIVE_HTTP).accepted)
    for window in range(3, 10):
        cluster.run_until(window)
        assert second.send(ALL, window, input=EXCLUSIVE_HTTP).accepted == 6
    assert cluster.get_result(3) == ([], 0.0) and cluster.get_result(8) == (ALL, 6.0)


@pytest.mark.parametrize("has_release", [False, True])
def test_a_restarted_http_gateway_fences_the_readings_that_its_earlier_process_may_have_acknowledged(
    cluster, has_release
):
    first = open_owner(cluster, input=EXCLUSIVE_HTTP, owner=77, max_lead_ms=3000)
    assert first.send(ALL, 3.0, input=EXCLUSIVE_HTTP).accepted == 6
    first.crash()
    restarted, successor = cluster.open_producer(owner=77, max_lead_ms=3000), cluster.open_producer()
    if has_release:
        restarted.close()
    successor.set_watermark(3)
    assert successor.send(ALL, 3.5, 10.0).accepted == successor.send(ALL, 5.0, 10.0).accepted == 6
    successor.set_watermark(6)
    assert cluster.get_result(3) == ([], 0.0) and cluster.get_result(5) == (ALL, 60.0)


def test_without_placers_owned_sources_continue_and_new_ones_are_refused(cluster):
    producer = open_owner(cluster, ALL[:4])
    for host in cluster.placers:
        cluster.network.crash_process(host, loses_power=False)
    assert producer.send(ALL[:5], 1.0).accepted == 5
    cluster.run_for(CLAIM_TIMEOUT + 0.3)
    start_time, report = cluster.scheduler.time, producer.send(ALL, 4.0)
    assert (report.accepted, report.not_owner) == (4, 2) and cluster.scheduler.time == start_time
    start_time = cluster.scheduler.time
    assert producer.send(ALL).not_owner == 2 and cluster.scheduler.time == start_time
    for host in cluster.placers:
        cluster.network.start_process(host)
    cluster.wait_until(lambda: cluster.list_owned_sources(producer) == ALL)


def test_a_blocked_event_loop_makes_no_claim_overdue(cluster):
    producer = cluster.open_producer()
    producer.set_watermark(0)
    producer.send(ALL, 4.0)
    producer.host.pause_count += 1
    cluster.run_for(CLAIM_TIMEOUT + 1)
    producer.host.pause_count -= 1
    producer.set_watermark(5)
    assert cluster.get_result(4) == (ALL, 6.0)


def test_a_producer_with_the_same_id_covers_no_window_that_its_predecessor_left_open_when_it_closed(cluster):
    first = open_owner(cluster, ALL[:1], id="feeder")
    for source in ALL[1:5]:  # uses up the burst of epochs, so that the release waits for a batch
        assert first.send([source], 1.0).accepted == 1
        cluster.wait_until(lambda source=source: source in cluster.list_owned_sources(first))
    assert first.send([0], 3.0).accepted == 1
    first.close(keeps_sources=True)
    second = cluster.open_producer(id="feeder")
    second.set_watermark(3, [0])
    assert second.send([0], 3.5, 10.0).accepted == 1
    second.set_watermark(4, [0])
    assert cluster.get_result(3) == ([], 0.0)


def crash_most_placers(cluster):
    """A follower remains, which can commit nothing."""
    survivor = next(host for host in cluster.placers if host not in cluster.list_leaders())
    for host in cluster.placers:
        if host is not survivor:
            cluster.network.crash_process(host, loses_power=False)


@pytest.mark.parametrize("has_update", [False, True])
def test_a_producer_with_the_same_id_obeys_a_release_that_no_epoch_has(cluster, has_update):
    """After an update, the release's indices are those of another catalog."""
    first = open_owner(cluster, id="feeder")
    assert first.send([0], 3.0).accepted == 1
    if has_update:
        first.core.follower.handle_message = lambda *_: None
        cluster.deploy_version(1)
    crash_most_placers(cluster)
    first.call(first.core.claims.release_sources, True)
    cluster.run_for(RELEASE_TIMEOUT)
    assert not first.core.claims.is_release_acknowledged
    first.crash()
    second = cluster.open_producer(id="feeder")
    second.set_watermark(3)
    assert second.send(ALL, 3.5, 10.0).accepted == second.send(ALL, 4.5, 10.0).accepted == 6
    second.set_watermark(5)
    assert cluster.get_result(3) == (([], 0.0) if has_update else (ALL[1:], 50.0))
    assert cluster.get_result(4) == (ALL, 60.0)


@pytest.mark.parametrize("ending", ["alive", "close"])
def test_a_producer_with_the_same_id_supersedes_a_predecessor_that_still_runs(cluster, ending):
    first = open_owner(cluster, id="feeder")
    second = cluster.open_producer(id="feeder")
    assert first.send([0], 1.0).accepted == 1
    if ending == "close":
        first.close(keeps_sources=True)
    second.set_watermark(1)
    assert second.send(ALL, 1.01, 10.0).accepted == second.send(ALL, 2.0, 10.0).accepted == 6
    if ending == "alive":
        assert first.send(ALL, 2.5).not_owner == 6 and set(first.get_states(ALL)) == {SourceState.SUPERSEDED}
    second.set_watermark(3)
    assert cluster.get_result(1) == (ALL[1:], 50.0) and cluster.get_result(2) == (ALL, 60.0)
    second.close(keeps_sources=True)
    cluster.wait_until(lambda: not cluster.get_ownership().groups)  # no later process could continue as its owner


def test_a_producer_with_the_same_id_refuses_readings_while_its_predecessor_runs_and_no_epoch_can_fence_it(cluster):
    first = open_owner(cluster, id="feeder")
    crash_most_placers(cluster)
    second = cluster.open_producer(id="feeder")
    assert second.send(ALL, 4.0, 10.0).not_owner == first.send(ALL, 4.1).accepted == 6


def test_a_predecessor_with_the_same_id_that_reconnects_is_superseded(cluster):
    first = open_owner(cluster, id="feeder")
    routes = cluster.list_routes(first, cluster.placers)
    cluster.network.block_routes(routes)
    for host in cluster.placers:  # they forget its registration
        cluster.network.crash_process(host, loses_power=False)
        cluster.network.start_process(host)
    cluster.wait_until(lambda: cluster.find_control_plane_defect() is None)
    second = cluster.open_producer(id="feeder")
    assert second.send(ALL).accepted == 6 and second.core.owner == first.core.owner
    cluster.network.unblock_routes(routes)
    cluster.wait_until(lambda: first.send(ALL).not_owner == 6 and second.send(ALL).accepted == 6, timeout=60.0)
    assert set(first.get_states(ALL)) == {SourceState.SUPERSEDED} and cluster.list_owned_sources(second) == ALL


def test_a_producer_with_the_same_id_replays_the_open_window_of_a_predecessor_that_has_lost_power(cluster):
    first = open_owner(cluster, id="feeder")
    first.send(ALL, 1.0)
    first.crash(loses_power=True)
    second = cluster.open_producer(id="feeder")
    assert second.send(ALL, 1.0).accepted == 6
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 6.0)


def test_a_producer_with_the_same_id_needs_no_commit(cluster):
    open_owner(cluster, id="feeder").close(keeps_sources=True)
    cluster.run_for(0.5)
    for host in cluster.placers[1:]:
        cluster.network.crash_process(host, loses_power=False)
    second = cluster.open_producer(id="feeder")
    assert second.send(ALL, 2.0).accepted == 6
    second.set_watermark(3)
    assert cluster.get_result(2) == (ALL, 6.0)


@pytest.mark.parametrize("claimant_survives", [True, False])
def test_a_round_that_its_leader_abandons_leaves_one_owner(cluster, claimant_survives):
    first = open_owner(cluster)
    second, (leader,) = cluster.open_producer(), cluster.list_leaders()
    second.call(second.core.claim_sources, np.array([0]))
    while first.get_states([0]) != [SourceState.WAITING]:
        cluster.run_for(0.0002)
    cluster.network.crash_process(leader, loses_power=False)
    if not claimant_survives:
        second.crash()
    cluster.run_for(1.5)
    assert first.send([0]).accepted == (not claimant_survives)
    assert cluster.list_owned_sources(first) == (ALL[1:] if claimant_survives else ALL)


def test_an_update_keeps_the_owners_by_name_and_an_undeploy_removes_them(cluster):
    producer = open_owner(cluster, [0, 1])
    cluster.deploy_version(1)  # reverses the sources
    assert cluster.list_owned_sources(producer) == [4, 5]
    cluster.deploy_version(3)  # removes sub-0
    cluster.run_for(0.5)
    assert cluster.list_owned_sources(producer) == [0] and cluster.count_ownership_epochs() == 1
    report = producer.send([0, 1])
    assert (report.removed, report.accepted) == (1, 1)
    cluster.administrator.submit_request(requests.create_undeploy_request(PIPELINE))
    cluster.wait_until(lambda: not cluster.monitor.head.deployments)
    assert not cluster.monitor.head.ownerships
    cluster.deploy_version(0)
    cluster.wait_until(lambda: cluster.list_owned_sources(producer) == [0, 1])


def test_a_stream_of_claims_keeps_the_prepared_repairs_and_the_rebalance_time():
    with run_cluster(rebalance_delay=5.0) as cluster:
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        cluster.run_for(1.0)
        cluster.network.start_process(cluster.workers[0])
        cluster.wait_until(lambda: cluster.monitor.head.cause_kind is CauseKind.JOIN)
        start_time, controller = cluster.scheduler.time, cluster.list_leaders()[0].process.node.controller
        while cluster.monitor.head.placement.cause_kind is not CauseKind.REBALANCE:
            assert cluster.scheduler.time < start_time + 6.0
            assert controller.state.prepared_failures or cluster.scheduler.time < start_time + 2.0
            cluster.open_producer().send([0])
        assert cluster.count_ownership_epochs() > 20


@pytest.mark.parametrize("seed", range(6))
def test_no_covered_window_lacks_a_reading_that_a_connected_producer_has_accepted(seed):
    """Producers take each other's sources, and close or are replaced, while leaders crash."""
    generator, accepted, end_window = random.Random(seed), {}, 12
    with run_cluster(seed, rebalance_delay=1000.0) as cluster:
        producers = [cluster.open_producer() for _ in range(2)]
        for step in range(1, 4 * end_window):
            cluster.run_for(max(cluster.convert_time(step / 4) - cluster.convert_time(None), 0) / 1e9)
            index = generator.randrange(2)
            if generator.random() < 0.15:
                producers[index].close()
                producers[index] = cluster.open_producer()
            if generator.random() < 0.05 and (leaders := cluster.list_leaders()):
                cluster.network.crash_process(leaders[0], loses_power=False)
                cluster.network.start_process(leaders[0])
            for owner, producer in enumerate(producers):
                sources = [source for source in ALL if (source % 2 == owner) != (generator.random() < 0.02)]
                producer.set_watermark(step // 4)
                report = producer.send(sources, step / 4)
                for source in np.delete(sources, report.refused).tolist():
                    accepted[step // 4, source] = accepted.get((step // 4, source), 0) + 1
        results = [cluster.get_result(window) for window in range(end_window - 1)]
    for window, (covered, total) in enumerate(results):
        assert total == sum(accepted[window, source] for source in covered), window
    assert sum(len(covered) for covered, _ in results) >= 2 * end_window


def test_an_incomplete_copy_awaits_a_replica_whose_claim_is_pending(cluster):
    first = open_owner(cluster, is_redundant=True)
    second = cluster.open_producer(is_redundant=True)
    second.set_watermark(1)
    first.send(ALL[:1], 1.0)
    cluster.run_until(2)
    first.set_watermark(2)
    cluster.run_for(0.05)
    assert second.send(ALL, 1.0).accepted == 6
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 6.0)


def test_a_far_future_timestamp_that_is_refused_as_not_owner_costs_only_itself(cluster):
    first = open_owner(cluster)
    second = cluster.open_producer()
    timestamps = np.array([cluster.convert_time(1000)])
    assert second.call(second.core.add_readings, np.array([0]), 0, timestamps, np.ones(1)).accepted == 0
    first.close()
    cluster.run_until(2)
    second.set_watermark(2)
    assert second.send(ALL, 2.0).accepted == 6
    second.set_watermark(3)
    assert cluster.get_result(2) == (ALL, 6.0)


def test_a_claimant_that_crashes_before_its_grant_fences_its_successor(cluster):
    first, second = cluster.open_producer(), cluster.open_producer()
    cluster.run_until(1.1)
    for source in ALL[:5]:  # uses up the burst of epochs, so that the last claim waits for a batch
        assert first.send([source], 1.0).accepted == 1
        cluster.run_for(0.04)
    assert first.get_states([4]) == [SourceState.PENDING]
    first.crash()
    cluster.run_until(1.7)
    second.set_watermark(1)
    assert second.send([4], 1.7, 10.0).accepted == second.send([5], 1.0, 10.0).accepted == 1
    second.set_watermark(2)
    assert cluster.get_result(1) == ([5], 10.0)


def cut_off_producer(cluster, is_owner):
    first = open_owner(cluster, ALL if is_owner else [0])
    cluster.network.block_routes(cluster.list_routes(first, (*cluster.placers, *cluster.workers)))
    return first, cluster.open_producer()


@pytest.mark.parametrize(
    ("is_owner", "window", "remedy"),
    [(False, 1, None), *((*case, remedy) for case in ((False, 3), (True, 1)) for remedy in ("replay", "gap"))],
)
def test_a_covered_window_has_the_readings_that_a_cut_off_producer_has_accepted(cluster, is_owner, window, remedy):
    """Window 3 begins after the grant. A sender that leaves an unreachable producer must apply one `remedy`."""
    first, second = cut_off_producer(cluster, is_owner)
    assert first.send([1], window + 0.1).accepted == second.send([1], window, 10.0).accepted == 1
    if remedy == "replay":
        assert second.send([1], window + 0.1).accepted == 1
    elif remedy == "gap":
        second.call(second.core.record_gap, cluster.convert_time(window + 0.2), np.array([1]))
    second.set_watermark(window + 1)
    assert cluster.get_result(window) == (([1], 11.0) if remedy == "replay" else ([], 0.0))


@pytest.mark.parametrize(("is_owner", "window"), [(False, 3), (True, 1)])
def test_no_other_process_can_tell_whether_a_cut_off_producer_has_accepted_a_reading(is_owner, window):
    """So only the sender knows whether the successor has the whole window. See journal/bugs/W78-lagging-part.md."""
    outcomes = []
    for has_reading in (False, True):
        with run_cluster(rebalance_delay=1000.0) as cluster:
            first, second = cut_off_producer(cluster, is_owner)
            assert not has_reading or first.send([1], window + 0.1).accepted == 1
            assert second.send([1], window, 10.0).accepted == 1
            second.set_watermark(window + 1)
            outcomes.append((cluster.get_result(window), [group.sources for group in cluster.get_ownership().groups]))
    assert outcomes[0] == outcomes[1] and outcomes[0][0] == ([1], 10.0)


@pytest.mark.parametrize("keys", [(None, REDUNDANT_HTTP), (REDUNDANT_HTTP, None)])
@pytest.mark.parametrize(("window", "cut_seconds"), [(1, 0.4), (3, 0.4), (1, 1.5)])
def test_a_first_grant_covers_no_window_with_a_reading_of_an_owner_that_is_cut_off_from_the_leader(
    cluster, keys, window, cut_seconds
):
    first, second = cluster.open_producer(), cluster.open_producer()
    cluster.run_until(1)
    cluster.network.block_routes(routes := cluster.list_routes(first, cluster.list_leaders()))
    assert first.send([0], window + 0.1, input=keys[0]).accepted == 1
    assert second.send([0], window, 10.0, input=keys[1]).accepted == 1
    second.set_watermark(window + 1, input=keys[1])
    cluster.run_for(cut_seconds)
    cluster.network.unblock_routes(routes)
    assert cluster.get_result(window) == ([], 0.0)


@pytest.mark.parametrize(("cut_seconds", "first_window"), [(0.5, 1), (5.0, 2)])
def test_a_silent_owner_costs_new_sources_at_most_the_windows_before_their_grant(cluster, cut_seconds, first_window):
    silent, producer = cluster.open_producer(), cluster.open_producer()
    cluster.run_until(1)
    cluster.network.block_routes(routes := cluster.list_routes(silent, cluster.placers))
    cluster.scheduler.call_later(cut_seconds, cluster.network.unblock_routes, routes)
    for window in range(1, 4):
        assert producer.send(ALL, window).accepted == 6
    producer.set_watermark(4)
    assert [window for window in range(1, 4) if cluster.get_result(window) == (ALL, 6.0)] == [*range(first_window, 4)]


def test_a_successor_replays_the_open_window_of_a_producer_that_has_lost_power_and_is_still_registered(cluster):
    open_owner(cluster).crash(loses_power=True)
    second = cluster.open_producer()
    for source in ALL:  # the first claim leaves the others unowned
        assert second.send([source], 1.0).accepted == 1
    second.set_watermark(2)
    assert cluster.get_result(1) == (ALL, 6.0)


@pytest.mark.parametrize(("input", "late_count"), [(SHARDED_HTTP, 1), (KAFKA, 0), (REDUNDANT_HTTP, 0)])
def test_a_shard_s_start_time_binds_only_forwarded_readings(cluster, input, late_count):
    producer = cluster.open_producer()
    producer.core.claims.fences.defer_fence(np.array(ALL), np.full(6, cluster.convert_time(2)))
    assert producer.send([0], 1.0, input=input).late == late_count
    assert producer.send([0], 2.0, input=input).accepted == 1


@pytest.mark.parametrize(("interval_per_source", "max_epoch_count"), [(1e-6, 6), (1.0, 3)])
def test_eight_producers_that_start_together_need_few_epochs(
    cluster, monkeypatch, interval_per_source, max_epoch_count
):
    """The greater interval stands for a pipeline with a million sources."""
    monkeypatch.setattr(coordinator, "BATCH_INTERVAL_PER_SOURCE", interval_per_source)
    producers = [cluster.open_producer(is_redundant=True) for _ in range(8)]
    for source in ALL:
        for producer in producers:
            assert producer.send([source]).accepted == 1
            cluster.run_for(0.015)
    cluster.run_for(1.5)
    assert all(cluster.list_owned_sources(producer) == ALL for producer in producers)
    assert cluster.count_ownership_epochs() <= max_epoch_count
