import pytest

from ridethrough.placer.election.elector import Election
from ridethrough.transport.messages import PlacerHeartbeat, Votes
from tests.epochs import RecordingLink


@pytest.mark.parametrize(
    ("gaps", "survives_300_ms"),
    [([0.025] * 10, False), ([0.025, 0.15], True), ([0.15] + [0.025] * 400, False), ([0.025, 5.0], False)],
    ids=["responsive", "recently late", "late long ago", "after an outage"],
)
def test_the_peer_timeout_follows_recent_heartbeat_gaps(gaps, survives_300_ms):
    election, link, now = Election(0, 3), RecordingLink(), 0.0
    heartbeat = Election(1, 3).create_heartbeat(1, True, False, False)
    for gap in (0.0, *gaps):
        now += gap
        election.record_heartbeat(link, heartbeat, now)
    election.update_leader(now + 0.3, 0.1, True, False)
    assert (1 in election.peers) == survives_300_ms


def run_bursts(burst_steps, step_count):
    """Return, for each step of 50 ms, whether there is a majority and what it agrees on. Each placer votes 7 failed."""
    election, votes, outcomes = Election(0, 5), Votes(frozenset({7})), []
    links = {index: RecordingLink() for index in burst_steps}
    for step in range(step_count):
        for index, steps in burst_steps.items():
            if step in steps:
                heartbeat = PlacerHeartbeat(index, 1, 0, None, False, True, False, (0,), votes)
                election.record_heartbeat(links[index], heartbeat, step / 20)
        election.update_leader(step / 20, 0.1, True, False)
        outcomes.append((election.has_majority, election.count_votes(votes).failed))
    return outcomes


def test_two_peers_that_stall_alternately_complete_a_majority_until_their_bursts_end():
    outcomes = run_bursts({1: range(0, 121, 24), 2: range(12, 121, 24)}, 160)
    assert set(outcomes[60:140]) == {(True, frozenset({7}))}
    assert outcomes[-1] == (False, frozenset())


def test_peers_that_have_recovered_from_their_stalls_time_out_as_usual():
    steps = [0, 24, 48, *range(72, 100)]
    assert run_bursts({1: steps, 2: steps}, 104)[-1] == (False, frozenset())
