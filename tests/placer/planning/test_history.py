"""The cause and the moves that a history entry records."""

import msgspec
import pytest

from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.moves import StoredHistoryEntry, expand_entry
from ridethrough.placer.planning.history import build_history_entry
from ridethrough.testbed.history.assignments import list_operator_workers
from ridethrough.testbed.workload import make_grid_workload
from tests.epochs import apply_change, list_identities, make_state


@pytest.fixture(scope="module")
def base():
    sizes = {"source_count": 1000, "readings_per_second": 50_000, "operator_count": 200}
    return make_state(*make_grid_workload(1, **sizes, cluster_count=60, machines=2, utilization=0.9))


def test_a_domain_is_named_instead_of_its_clusters(base):
    domain, clusters = max(base.domain_clusters.items(), key=lambda item: len(item[1]))
    members = base.list_members(clusters)
    failed = apply_change(base, MembershipChange(failed=members))
    joined = [item for item in list_identities(base.specification.inventory) if item.incarnation in members]
    assert (len(clusters), failed.epoch.cause) == (12, f"failure: {domain}")
    assert apply_change(failed, MembershipChange(joined=joined, cause="join")).epoch.cause == f"join: {domain}"
    partial = apply_change(failed, MembershipChange(joined=joined[:4], cause="join"))
    assert partial.epoch.cause == f"join: {joined[0].cluster}, {joined[2].cluster}"


def test_moves_between_and_within_clusters_and_shedding_are_listed(base):
    other_workers = base.epoch.incarnations[base.epoch.slot_offsets[:-1]].tolist()
    state = apply_change(base, MembershipChange(failed=base.list_members(base.domains[0]).union(other_workers[::3])))
    stored = msgspec.json.decode(msgspec.json.encode(build_history_entry(base, state)), type=StoredHistoryEntry)
    names = (f"torvane/{name}" for name in base.specification.pipelines["torvane"].graph.operator_indices)
    workers = zip(names, list_operator_workers(base.epoch), list_operator_workers(state.epoch), strict=True)
    expected = {name: (previous, worker) for name, previous, worker in workers if previous not in (worker, None)}
    moves = [[worker.partition("/")[0] for worker in pair] for pair in expected.values() if pair[1]]
    entry = expand_entry(stored, lists_moves=True)
    assert entry.moved == expected and expand_entry(stored, lists_moves=False).moved is None
    assert len(expected) > entry.moved_count == len(moves)
    assert entry.moved_within_cluster_count == sum(previous == cluster for previous, cluster in moves) > 0
