"""What the leader does with invalid, outdated and oversized claims, and how every epoch carries the owners."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.owners import (
    SHARDED_HTTP,
    Fence,
    InputKey,
    InputKind,
    OwnerGroup,
    Ownership,
)
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.restoration import adopt_running_workers
from ridethrough.placer.epochs.verification import InvalidEpochError
from ridethrough.placer.ownership import coordinator
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.ownership.grants import MAX_FENCE_COUNT, OwnershipDraft
from ridethrough.transport.messages import Claim, ClaimRefusal, FenceReply, FenceRequest, Release
from ridethrough.transport.node import Instant, ProtocolError
from tests.epochs import RecordingLink, apply_change, make_state, reverse_sources
from tests.placer.gateways.fleet import Fleet, make_member

PRODUCER = InputKey(InputKind.PRODUCER)
CHANGE = MembershipChange(cause=CauseKind.OWNERSHIP)
SECOND = 10**9


class Leader:
    """Stands for the coordinator's controller and task runner. A commit takes no time."""

    def __init__(self):
        self.state, self.highest_seen_epoch, self.now = make_state(), 0, Instant(100.0, 100.0)
        tasks = SimpleNamespace(is_ready=lambda *_: True, start_task=self._run_task)
        self.coordinator = coordinator.ClaimCoordinator(self, tasks)
        self.coordinator.is_leader = True
        self.links = {}

    @property
    def ownership(self):
        return self.state.epoch.find_ownership("grid")

    def get_state(self):
        return self.state

    async def commit_ownership(self, base, change, updated):
        self.state = build_ownership_state(base, change, updated, base.epoch.number + 1, self.now.wall)[0]

    def send_message(self, owner, message):
        self.coordinator.handle_message(self.links.setdefault(owner, RecordingLink()), message, self.now)

    def send_claim(self, owner, sources, **fields):
        digest = self.state.epoch.deployments[0].catalog_digest
        claim = Claim(owner, "grid", digest, self.ownership.generation, PRODUCER, BitMap(sources))
        self.send_message(owner, replace(claim, **fields))

    def run_for(self, seconds):
        for _ in range(round(seconds / 0.05)):
            self.now = Instant(self.now.monotonic + 0.05, self.now.wall + 0.05)
            self.coordinator.advance(True, self.now)

    def list_messages(self, owner, message_type):
        return [message for message in self.links[owner].messages if type(message) is message_type]

    def list_groups(self):
        return {group.owners: list(group.sources) for group in self.ownership.groups}

    def _run_task(self, name, work, now):
        with pytest.raises(StopIteration):
            work().send(None)


@pytest.fixture
def leader():
    leader = Leader()
    leader.send_claim(1, [0, 1])
    leader.run_for(1)
    assert leader.list_groups() == {(1,): [0, 1]}
    return leader


def test_claims_that_arrive_together_share_one_epoch_which_changes_nothing_else(leader):
    base = leader.state.epoch
    leader.send_claim(2, [2])
    leader.send_claim(3, [3])
    leader.run_for(1)
    epoch = leader.state.epoch
    assert leader.list_groups() == {(1,): [0, 1], (2,): [2], (3,): [3]}
    assert (epoch.number, epoch.cause, epoch.placement) == (base.number + 1, "ownership: grid", base.placement)
    assert epoch.operator_slots.tolist() == base.operator_slots.tolist()


@pytest.mark.parametrize("fields", [{"generation": 0}, {"catalog_digest": b"other"}, {"pipeline": "other"}])
def test_an_outdated_claim_takes_no_source(leader, fields):
    state = leader.state
    leader.send_claim(2, [0], **fields)
    leader.run_for(2)
    assert leader.state is state and not leader.list_messages(1, FenceRequest)


def test_a_claim_of_an_unknown_source_is_refused(leader):
    leader.send_claim(2, [2, 4])
    leader.run_for(1)
    (refusal,) = leader.list_messages(2, ClaimRefusal)
    assert refusal.reason == "source index 4 is out of range for 4 sources" and leader.list_groups() == {(1,): [0, 1]}


def test_claims_above_the_size_limit_are_refused(leader, monkeypatch):
    monkeypatch.setattr(coordinator, "MAX_OWNERSHIP_BYTES", 1000)
    leader.send_claim(2, [2], input=InputKey(InputKind.KAFKA, True, "x" * 1000))
    leader.run_for(1)
    assert "the limit is 1,000" in leader.list_messages(2, ClaimRefusal)[0].reason
    assert leader.list_groups() == {(1,): [0, 1]}


def test_a_connection_speaks_for_one_owner_and_fences_only_its_own_or_unowned_sources(leader):
    digest = leader.state.epoch.deployments[0].catalog_digest
    leader.send_claim(2, [])
    with pytest.raises(ProtocolError, match="belongs to owner 2"):
        leader.send_message(2, Release(1, "grid", digest, ()))
    leader.send_message(2, Release(2, "grid", digest, (Fence(BitMap([0, 3, 99]), 2**62),)))
    leader.run_for(0.05)
    (fence,) = leader.ownership.fences
    assert list(fence.sources) == [3] and fence.closed_ns <= (leader.now.wall + MAX_LEAD_MS / 1000 + 1) * SECOND
    assert leader.list_groups() == {(1,): [0, 1]}


def test_only_the_receiver_of_a_fence_request_can_answer_it(leader):
    leader.send_claim(2, [0])
    leader.run_for(0.05)
    (request,) = leader.list_messages(1, FenceRequest)
    leader.send_message(2, FenceReply(request.sequence, BitMap(), ()))
    leader.run_for(0.05)
    assert leader.list_groups() == {(1,): [0, 1]}
    leader.send_message(1, FenceReply(request.sequence, BitMap(), (Fence(BitMap([0, 1]), 103 * SECOND),)))
    leader.run_for(0.05)
    assert leader.list_groups() == {(1,): [1], (2,): [0]}
    assert leader.ownership.fences == (Fence(BitMap([0]), 103 * SECOND),)


def test_an_owner_that_registers_during_a_round_is_asked_first(leader):
    leader.send_claim(2, [2])
    leader.run_for(0.05)
    leader.send_claim(3, [])
    assert [type(message).__name__ for message in leader.links[3].messages] == ["FenceRequest", "ClaimAcknowledgement"]


def test_gateways_share_the_group_of_sharded_sources(leader):
    for owner in (2, 3):
        leader.send_claim(owner, [2, 3], input=SHARDED_HTTP)
    leader.run_for(1)
    assert leader.list_groups() == {(1,): [0, 1], (): [2, 3]}


def test_a_round_starts_anew_when_a_shard_of_its_sources_gets_another_owner(leader):
    fleet = Fleet(make_member(0), make_member(1))
    leader.state, owners = fleet.state, [make_member(index).incarnation for index in range(2)]
    leader.send_claim(owners[0], range(4), input=SHARDED_HTTP)
    leader.send_claim(owners[1], [])
    leader.run_for(1)
    leader.send_claim(9, [0])
    leader.run_for(0.05)
    (request,) = [item for item in leader.list_messages(owners[1], FenceRequest) if item.input == PRODUCER]
    leader.send_message(owners[1], FenceReply(request.sequence, BitMap(), ()))
    fleet.state = leader.state
    fleet.commit(failed=owners[:1])
    leader.state = fleet.state
    leader.run_for(2)
    assert leader.list_groups() == {(): [0, 1, 2, 3]} and leader.ownership.generation > request.generation


def test_too_many_fences_are_replaced_by_one_that_implies_them():
    draft, count = OwnershipDraft(Ownership("grid"), 1000, 1000.0), MAX_FENCE_COUNT + 1
    fences = [Fence(BitMap([index]), index, count - index, 0, PRODUCER) for index in range(count)]
    draft.add_fences(fences, BitMap(range(count)))
    assert draft.ownership.fences == (Fence(BitMap(range(count)), count - 1, count, 0, PRODUCER),)


@pytest.mark.parametrize(
    ("groups", "violation"),
    [
        ([([0, 1], (1,)), ([1], (2,))], "is in two groups"),
        ([([0], (1, 2))], "has two exclusive owners"),
        ([([4], (1,))], "has an unknown source"),
    ],
)
def test_the_commit_check_refuses_invalid_owners(groups, violation):
    ownership = Ownership("grid", tuple(OwnerGroup(PRODUCER, BitMap(sources), owners) for sources, owners in groups))
    with pytest.raises(InvalidEpochError, match=violation):
        build_ownership_state(make_state(), CHANGE, {"grid": ownership}, 3, 0.0)


def test_a_repair_keeps_the_owners_and_an_update_maps_their_fences(leader):
    ownership = replace(leader.ownership, fences=(Fence(BitMap([0]), 200 * SECOND), Fence(BitMap([1]), SECOND)))
    state = build_ownership_state(leader.state, CHANGE, {"grid": ownership}, 9, 100.0)[0]
    repaired = apply_change(state, MembershipChange(failed=[1]))
    assert repaired.epoch.ownerships == state.epoch.ownerships and repaired.epoch.placement.number == 10
    updated = reverse_sources(repaired).epoch.find_ownership("grid")
    assert (list(updated.find_sources(1)), updated.fences) == ([2, 3], (Fence(BitMap([3]), 200 * SECOND),))
    assert updated.generation == 11


def test_a_restore_takes_the_owners_from_the_running_epoch_if_it_has_the_same_catalog(leader):
    backup = leader.state
    leader.send_claim(2, [2])
    leader.run_for(1)
    running, updated = leader.state.record, reverse_sources(leader.state).record
    assert adopt_running_workers(backup, running, None).epoch.ownerships == running.epoch.ownerships
    for record in (updated, None):
        assert not adopt_running_workers(backup, record, None).epoch.ownerships


@pytest.mark.parametrize("reconnects", [True, False])
def test_a_first_grant_is_fenced_by_a_member_gateway_whose_connection_has_closed(reconnects):
    """That gateway still accepts the readings of unowned sources."""
    leader, gateway = Leader(), make_member(0).incarnation
    leader.state = Fleet(make_member(0)).state
    leader.send_claim(gateway, [])
    leader.coordinator.handle_close(leader.links.pop(gateway), leader.now)
    leader.send_claim(1, [0])
    leader.run_for(0.5)
    assert not leader.list_groups()
    if reconnects:
        leader.send_claim(gateway, [])
        [request] = leader.list_messages(gateway, FenceRequest)
        leader.send_message(gateway, FenceReply(request.sequence, BitMap(), (Fence(BitMap([0]), 0, 103 * SECOND),)))
    leader.run_for(0.5)
    [fence] = leader.ownership.fences
    assert leader.list_groups() == {(1,): [0]} and list(fence.sources) == [0]
    assert fence.start_ns == 103 * SECOND if reconnects else 100.8 * SECOND <= fence.start_ns <= 101 * SECOND


@pytest.mark.parametrize(
    ("event", "delay", "is_fenced"),
    [("reset", 0.5, True), ("reset", 2.5, False), ("restart", 0.5, True), ("release", 0.5, False)],
)
def test_a_first_grant_is_fenced_by_a_recorded_owner_that_may_be_about_to_reconnect(event, delay, is_fenced):
    leader = Leader()
    leader.send_claim(1, [0])
    leader.run_for(0.5)
    if event == "restart":
        state, leader = leader.state, Leader()
        leader.state, leader.now = state, Instant(0.0, 101.0)
    elif event == "release":
        leader.send_message(1, Release(1, "grid", leader.state.epoch.deployments[0].catalog_digest, (), True))
    else:
        leader.coordinator.handle_close(leader.links[1], leader.now)
    leader.run_for(delay)
    leader.send_claim(2, [1])
    leader.run_for(1.0)
    assert leader.list_groups() == {(1,): [0], (2,): [1]}
    assert [list(fence.sources) for fence in leader.ownership.fences] == [[1]] * is_fenced
