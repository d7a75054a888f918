from ridethrough.placer.detection.membership import EPOCH_BURST_SIZE, MembershipChange, MembershipPolicy
from ridethrough.transport.messages import Register
from ridethrough.transport.node import Instant

MEMBER_COUNT = 12_000


def select_repair(policy, *arguments):
    change = policy.select_failures(*arguments)
    return change if isinstance(change, MembershipChange) else None


def test_detection_time_is_that_of_the_oldest_remaining_failure():
    policy = MembershipPolicy()
    for time, failed in enumerate([{1}, {1, 2}, {2, 3}]):
        policy.update_failures(frozenset(failed), Instant(time, 100 + time))
    assert select_repair(policy, MEMBER_COUNT, True, 3).detected_ms == 101_000


def test_group_failure_in_a_large_fleet_waits_longer_for_further_failures():
    policy = MembershipPolicy()
    policy.update_failures(frozenset(range(200)), Instant(0, 0))
    assert select_repair(policy, 1200, False, 0.3)
    assert select_repair(policy, MEMBER_COUNT, False, 0.3) is None
    assert select_repair(policy, MEMBER_COUNT, True, 0.3)
    assert select_repair(policy, MEMBER_COUNT, False, 0.6)


def test_burst_of_epochs_delays_a_small_failure_but_not_a_large_one():
    policy = MembershipPolicy()
    policy.update_failures(frozenset({1}), Instant(0, 0))
    for _ in range(EPOCH_BURST_SIZE):
        assert select_repair(policy, MEMBER_COUNT, True, 0.11)
        policy.record_epoch(MEMBER_COUNT, 0.1)
    assert select_repair(policy, MEMBER_COUNT, True, 0.5) is None
    assert select_repair(policy, MEMBER_COUNT, True, 1.1)
    policy.update_failures(frozenset(range(2400)), Instant(0.4, 0))
    assert select_repair(policy, MEMBER_COUNT, True, 0.5)


def test_an_overdue_epoch_waits_while_failures_keep_arriving_but_not_indefinitely():
    policy, commit_times = MembershipPolicy(), []
    for count in range(70):
        policy.update_failures(frozenset(range(20 + count)), Instant(count / 100, 0))
        commit_times += [count / 100] * bool(select_repair(policy, 1200, False, count / 100))
    assert commit_times[0] == 0.6


def test_a_domain_that_reconnects_in_two_waves_joins_in_one_epoch():
    policy, workers = MembershipPolicy(), {key: Register("east", key, key, "host:1") for key in range(1, 241)}
    for identity in workers.values():
        policy.record_removal(identity, 0.0)
    for step in range(100):
        now = 5 + step / 20
        policy.update_joins(frozenset(range(1, 51 if now < 5.9 else 241)), workers.get, False, now)
        if join := policy.select_joins(list(policy.list_candidates()), (), False, now):
            break
    assert len(join.joined) == 240 and now < 7
