"""One placer's votes on gateways, and the leader's epochs for them."""

import math

import pytest

from ridethrough.placer.gateways.detector import CONNECTION_TIMEOUT, MAX_TIMEOUT, MIN_TIMEOUT, GatewayDetector
from ridethrough.placer.gateways.policy import MAX_FAILURE_DELAY, GatewayPolicy
from ridethrough.transport.messages import GatewayHeartbeat, Votes
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink
from tests.placer.gateways.fleet import Fleet, make_member

TICK = 0.0125


class Placer:
    """A single placer, whose own votes are the majority's."""

    def __init__(self, gateway_count=2, deadline=math.inf):
        self.fleet, self.detector, self.now = Fleet(), GatewayDetector(), 0.0
        self.policy = GatewayPolicy(self.detector)
        self.members = {index: make_member(index) for index in range(gateway_count)}
        self.links = {index: RecordingLink() for index in range(8)}
        self.worker_votes, self.causes = Votes(), []
        self.deadline = deadline
        self.detector.record_epoch(self.fleet.state.epoch, 0.0)
        self.run(30)
        self.causes.clear()

    def run(self, seconds, silent=()):
        for tick in range(round(seconds / TICK)):
            self.now += TICK
            self.fleet.now_ms = 10**6 + int(self.now * 1000)
            for index, member in self.members.items() if tick % 4 == 0 else ():
                if index not in silent:
                    self.detector.record_heartbeat(
                        self.links[index], GatewayHeartbeat(member, 0.0, self.deadline), self.now
                    )
            votes, now = (
                self.detector.add_votes(self.worker_votes, self.now),
                Instant(self.now, self.fleet.now_ms / 1000),
            )
            self.policy.update_failures(votes, now)
            change = self.policy.select_repair(bool(self.worker_votes.failed), now)
            if change := change or self.policy.select_change(self.fleet.state, votes, now):
                self.fleet.commit(**vars(change.gateways))
                self.detector.record_epoch(self.fleet.state.epoch, self.now)
                self.causes.append(self.fleet.state.epoch.cause)


@pytest.mark.parametrize(("silence_s", "causes"), [(3.0, []), (3.5, ["gateway failed: g0"])])
def test_a_gateway_that_loads_a_catalog_may_be_silent_for_the_announced_time(silence_s, causes):
    placer = Placer()
    placer.detector.record_heartbeat(placer.links[0], GatewayHeartbeat(placer.members[0], 3.0), placer.now)
    placer.run(silence_s, silent=[0])
    assert placer.causes == causes


def test_no_shard_moves_while_the_other_placers_may_still_agree_on_a_failure():
    placer = Placer()
    placer.detector.handle_close(placer.links[0])
    for delay, is_undecided in ((0.0, True), (MAX_TIMEOUT / 2, True), (MAX_TIMEOUT + TICK, False)):
        now = placer.now + delay
        placer.detector.record_heartbeat(placer.links[1], GatewayHeartbeat(placer.members[1]), now)
        assert placer.detector.add_votes(Votes(), now).failed_gateways == {placer.members[0].incarnation}
        assert placer.detector.is_undecided == is_undecided


def test_no_shard_moves_during_the_second_after_a_failover():
    placer = Placer(3)
    placer.detector.handle_close(placer.links[0])
    placer.run(MAX_TIMEOUT - 0.1, silent=[0])
    assert placer.causes == ["gateway failed: g0"] and placer.detector.is_undecided
    placer.run(0.2, silent=[0])
    assert not placer.detector.is_undecided


def test_a_closed_link_is_a_failure_at_once_and_a_restart_joins_under_the_same_name():
    placer = Placer()
    placer.detector.handle_close(placer.links[0])
    placer.run(2 * TICK, silent=[0])
    assert placer.causes == ["gateway failed: g0"]
    placer.members[0], placer.links[0] = make_member(0, 200), RecordingLink()
    placer.run(0.5)
    assert placer.causes[1:] == ["gateway joined: g0"] and set(placer.detector.members) == {200, 101}


def test_a_silent_gateway_fails_after_the_timeout():
    placer = Placer()
    placer.run(MIN_TIMEOUT - 0.05, silent=[0])
    assert not placer.causes
    placer.run(0.05, silent=[0])
    assert placer.causes == ["gateway failed: g0"]


@pytest.mark.parametrize(("deadline", "timeout"), [(0.1, 0.1), (0.25, 0.1), (0.5, 0.2), (1.0, MIN_TIMEOUT)])
def test_a_redundant_gateway_s_timeout_follows_a_short_deadline(deadline, timeout):
    placer = Placer(3, deadline)
    placer.run(timeout - 0.05, silent=[0])
    assert not placer.causes
    placer.run(0.05, silent=[0])
    assert placer.causes == ["gateway failed: g0"]


@pytest.mark.parametrize(("gateway_count", "silent"), [(1, [0]), (3, [0, 1]), (3, [0, 1, 2])])
def test_a_short_stall_removes_no_gateway_whose_shard_would_have_no_owner_with_its_open_windows(gateway_count, silent):
    placer = Placer(gateway_count, deadline=0.25)
    placer.run(MIN_TIMEOUT - 0.1, silent)
    placer.run(1)
    assert not placer.causes


@pytest.mark.parametrize(("epoch_delay", "causes"), [(-0.3, []), (0.0, []), (0.05, ["gateway failed: g0"])])
def test_a_stall_that_follows_an_epoch_keeps_the_longer_timeout(epoch_delay, causes):
    """`epoch_delay` is relative to the start of the stall. A later epoch may be the repair of the gateway's domain."""
    placer = Placer(3, deadline=0.25)
    placer.run(max(epoch_delay, 0), silent=[0])
    placer.detector.record_epoch(placer.fleet.state.epoch, placer.now)
    placer.run(max(-epoch_delay, 0))
    placer.run(0.15, silent=[0])
    placer.run(0.1)
    assert placer.causes == causes


def test_a_gateway_that_has_just_been_promoted_keeps_the_longer_timeout():
    placer = Placer(3, deadline=0.25)
    placer.run(0.1, silent=[0])
    placer.run(MIN_TIMEOUT - 0.1, silent=[0, 1])
    placer.run(1, silent=[0])
    assert placer.causes == ["gateway failed: g0"]


def test_a_gateway_that_is_silent_with_its_cluster_is_part_of_the_workers_votes():
    placer = Placer()
    placer.run(0.1, silent=[0, 1])
    votes = placer.detector.add_votes(Votes(failed=frozenset({1, 2, 3})), placer.now)  # c0, and half of c1
    assert (votes.failed, votes.failed_gateways) == ({1, 2, 3}, {100})


def test_a_gateway_that_failed_with_its_cluster_does_not_rejoin_before_its_own_timeout():
    placer = Placer()
    for _ in range(4):  # these raise its timeout above the readmission backoff
        placer.run(0.2, silent=[0])
        placer.run(0.05)
    placer.worker_votes = Votes(failed=frozenset({1, 2}))
    placer.run(2, silent=[0])
    assert placer.causes == ["gateway failed: g0"]


def test_a_gateway_outlives_the_workers_of_its_cluster():
    placer = Placer()
    placer.worker_votes = Votes(failed=frozenset({1, 2}))
    placer.run(2)
    assert not placer.causes


def test_a_gateways_failure_waits_briefly_for_the_repair_of_suspected_workers():
    placer = Placer()
    placer.worker_votes = Votes(failed=frozenset({1}))
    placer.detector.handle_close(placer.links[0])
    placer.run(MAX_FAILURE_DELAY - TICK, silent=[0])
    assert not placer.causes and placer.policy.failed == {100}
    placer.run(4 * TICK, silent=[0])
    assert placer.causes == ["gateway failed: g0"]


def test_a_gateway_whose_stalls_grow_with_its_load_stays_a_member():
    placer = Placer()
    for stall_seconds in (0.15, 0.25, 0.4, 0.6, 0.8, 0.8, 0.8):
        placer.run(stall_seconds, silent=[0])
        placer.run(0.2)
    assert not placer.causes


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_a_flapping_gateway_causes_few_epochs_and_returns_once_it_is_stable(gateway_count):
    placer = Placer(gateway_count)
    for _ in range(60):
        placer.run(MAX_TIMEOUT + 0.1, silent=[0])
        placer.run(0.9)
    assert 2 <= len(placer.causes) <= 20, placer.causes
    placer.run(5)
    assert 100 in placer.detector.members


def test_the_leader_acts_on_the_reports_of_gateways_that_only_the_other_placers_hear():
    leader, follower = Placer(), Placer()
    follower.members = {0: make_member(0, is_leaving=True), 1: make_member(1), 2: make_member(2)}
    for index, member in follower.members.items():
        follower.detector.record_heartbeat(follower.links[index], GatewayHeartbeat(member), follower.now)
    leader.detector.relayed_reports = follower.detector.list_new_reports(follower.now)
    now = Instant(leader.now + 2 * MAX_TIMEOUT, leader.fleet.now_ms / 1000)
    assert leader.detector.add_votes(Votes(), now.monotonic).failed_gateways == {100, 101}
    change = leader.policy.select_change(leader.fleet.state, Votes(joined_gateways=frozenset({102})), now).gateways
    assert change.may_move and change.reported == (follower.members[2], follower.members[0])


def test_a_new_placer_waits_for_the_members_to_connect():
    detector = GatewayDetector()
    detector.record_epoch(Fleet(make_member(0)).state.epoch, 0.0)
    votes = Votes()
    assert detector.add_votes(votes, 0.0) is detector.add_votes(votes, CONNECTION_TIMEOUT)
    assert detector.add_votes(votes, CONNECTION_TIMEOUT + MAX_TIMEOUT).failed_gateways == {100}


def test_shards_outlast_the_isolation_of_the_placers():
    placer = Placer(4)
    owners = [(shard.owners, shard.start_ns) for shard in placer.fleet.shards]
    placer.run(5, silent=range(4))
    placer.run(1, silent=range(1, 4))
    placer.run(2)
    assert len(placer.causes) == 2 and len(placer.detector.members) == 4
    assert [(shard.owners, shard.start_ns) for shard in placer.fleet.shards] == owners


@pytest.mark.parametrize(("fields", "reason"), [({"name": "g0"}, "host0:1 has the name"), ({"cluster": "x"}, "'x'")])
def test_a_refused_gateway_learns_why(fields, reason):
    placer = Placer()
    placer.members[2] = make_member(2, **fields)
    placer.run(2)
    assert not placer.causes and reason in placer.links[2].messages[0].reason
