from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.restoration import adopt_running_owners
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.planning.proposal import Proposal
from tests.pipelines import make_pipeline
from tests.placer.gateways.fleet import MAX_LEAD_MS, SOURCE_COUNT, Fleet, make_member


def commit_without_pipelines(fleet, previous, cause):
    current = fleet.state.specification
    specification = Specification(current.inventory_blob, {}, (), current.connectors)
    proposal = Proposal(previous, specification, MembershipChange(cause=cause), PlacerSettings())
    fleet.state = proposal.build_state(proposal.repair_placement(), fleet.state.epoch.number + 1, fleet.now_ms / 1000)[
        0
    ]


def test_a_pipeline_that_a_restore_has_removed_starts_after_its_earlier_readings():
    backup, fleet = Fleet(), Fleet(make_member(0), make_member(1))
    commit_without_pipelines(backup, backup.state, "request")
    commit_without_pipelines(fleet, adopt_running_owners(backup.state, fleet.state.record), CauseKind.RESTORE)
    assert fleet.state.epoch.ownerships == ()
    fleet.respecify(make_pipeline(leaf_size=SOURCE_COUNT // 2))
    assert {shard.start_ns for shard in fleet.shards} == {(fleet.now_ms + LEASE_MS + MAX_LEAD_MS) * 10**6}
