"""Forwarding, replication and failover of HTTP readings, on the sans-I/O cores."""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.producer.reports import Outcome
from ridethrough.gateway.connectors.http import dispatcher, operation_log
from ridethrough.gateway.connectors.http.operation_log import match_readings
from ridethrough.gateway.connectors.http.operations import REPLAYED, SHED, Operation
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.transport.messages import Forward
from ridethrough.transport.node import ProtocolError
from tests.epochs import RecordingLink
from tests.gateway.connectors.http.gateways import MAX_LEAD_MS, SOURCE_COUNT, Cluster, make_operation
from tests.pipelines import make_pipeline

SOURCES = range(SOURCE_COUNT)
WHOLE = {(10, 1023)}


@pytest.fixture
def cluster():
    return Cluster(3)


def post_readings(cluster, end_ms, gateways=None, sources=SOURCES):
    """Post a reading of each source every 100 ms, to the gateways in turn. Return each request's completions."""
    requests = []
    while cluster.time_ms < end_ms:
        targets = gateways or [gateway for gateway in cluster.gateways if gateway.is_running]
        gateway = targets[cluster.time_ms // 100 % len(targets)]
        requests.append(gateway.submit_request(make_operation(sources, [cluster.time_ms])))
        cluster.run_for(100)
    return requests


def list_whole_windows(cluster, source=0):
    assert all(rows == WHOLE for rows in cluster.rows.values())
    return sorted(window for window, name in cluster.rows if name == f"sub-{source}")


def is_accepted(completions):
    return len(completions) == 1 and not completions[0].error and not completions[0].outcomes.any()


def test_balanced_requests_count_once_with_one_frame_for_each_peer(cluster):
    assert len({cluster.list_owners(source)[0] for source in SOURCES}) == 3
    assert all(map(is_accepted, post_readings(cluster, 2500)))
    assert all(list_whole_windows(cluster, source) == [0, 1] for source in SOURCES)
    cluster.gateways[0].submit_request(make_operation(SOURCES, [2500]))
    cluster.gateways[0].forwarder.advance(cluster.now)
    assert sum(getattr(frame, "generation", 1) == 0 for link in cluster.links for frame in link.queue) == 2


def test_outcomes_return_to_the_positions_of_their_readings(cluster, monkeypatch):
    monkeypatch.setattr(dispatcher, "MAX_FRAME_READINGS", 7)
    operation = make_operation([11, 0, 6, -1], [-5000, 0, 0, 9000])
    completions = cluster.gateways[0].submit_request(operation._replace(digest=b""))
    cluster.deliver_events()
    expected = [Outcome.LATE, Outcome.ACCEPTED, Outcome.DUPLICATE, Outcome.FUTURE] * 3 + [Outcome.UNKNOWN] * 4
    assert completions[0].outcomes.tolist() == expected


@pytest.mark.parametrize("position", [0, 1])
@pytest.mark.parametrize("fault", ["is_crashed", "is_paused", "is_cut_off"])
@pytest.mark.parametrize("fault_ms", [1100, 1500, 1900])
def test_the_loss_of_an_owner_delays_answers_and_costs_no_window(cluster, position, fault, fault_ms):
    post_readings(cluster, fault_ms)
    lost = cluster.list_owners(0)[position]
    setattr(lost, fault, True)
    lost.is_running = fault == "is_cut_off"
    others = [gateway for gateway in cluster.gateways if gateway is not lost]
    requests = post_readings(cluster, fault_ms + 400, others[:1])
    assert not any(requests)
    cluster.commit(failed=[lost.owner])
    requests += post_readings(cluster, 4500, others)
    assert all(map(is_accepted, requests))
    assert all(list_whole_windows(cluster, source) == [0, 1, 2, 3] for source in SOURCES)


def test_a_promoted_backup_seals_what_the_primary_had_sealed_but_not_delivered(cluster):
    primary, backup = cluster.list_owners(0)
    primary.core.advance = lambda now: None
    completions = backup.submit_request(make_operation([0], range(0, 500, 100), watermark_ms=1000))
    cluster.run_for(100)
    assert is_accepted(completions) and not cluster.rows
    cluster.crash_gateway(primary)
    cluster.commit(failed=[primary.owner])
    completions = backup.submit_request(make_operation([0], [550]))
    cluster.run_for(100)
    assert (completions[0].outcomes.tolist(), cluster.rows) == ([Outcome.LATE], {(0, "sub-0"): {(5, 31)}})


def test_a_replaced_primary_neither_acknowledges_nor_releases_a_row(cluster):
    post_readings(cluster, 1500)
    primary, backup = cluster.list_owners(0)
    cluster.is_delayed = lambda item: item is primary
    cluster.commit(failed=[primary.owner])
    cluster.deliver_events()
    stale = primary.submit_request(make_operation([0], [1500], watermark_ms=2000))
    cluster.run_for(100)
    assert all(map(is_accepted, post_readings(cluster, 3000, [backup], [0])))
    assert stale[0].is_uncertain and cluster.rows[1, "sub-0"] == {(9, 1023 - 32)}


def test_a_retry_at_another_gateway_gets_the_first_outcomes_after_a_failover(cluster):
    primary, backup = cluster.list_owners(0)
    operation = make_operation([0], [-5000, 0, 0, 100], watermark_ms=1000)
    primary.submit_request(operation)
    cluster.run_for(100)
    cluster.crash_gateway(primary)
    cluster.commit(failed=[primary.owner])
    cluster.deliver_events()
    completions = backup.submit_request(operation)
    cluster.deliver_events()
    assert completions[0].outcomes.tolist() == [Outcome.LATE, REPLAYED, Outcome.LATE, REPLAYED]


def test_a_backup_answers_a_repeated_request_from_its_log(cluster):
    primary, backup = cluster.list_owners(0)
    primary.submit_request(operation := make_operation([0], [0, 100]))
    cluster.deliver_events()
    primary.is_running = False
    requests = [backup.submit_request(item) for item in (operation, make_operation([0], [0, 100], watermark_ms=1000))]
    cluster.deliver_events()
    assert (requests[0][0].outcomes.tolist(), requests[1]) == ([REPLAYED] * 2, [])


def test_a_copy_of_a_partly_shed_request_needs_no_join_until_the_shed_sources_change(cluster, monkeypatch):
    joins, admitted = [], [0, 2]
    monkeypatch.setattr(operation_log, "match_readings", lambda *call: joins.append(call) or match_readings(*call))
    monkeypatch.setattr(ShardProducer, "admit_readings", lambda *_: np.array(admitted))
    (primary, backup), operation = cluster.list_owners(0), make_operation([0], [0, 100, 200, 300])

    def submit_copy(gateway):
        completions = gateway.submit_request(operation)
        cluster.deliver_events()
        return completions[0].outcomes.tolist()

    assert submit_copy(primary) == [Outcome.ACCEPTED, SHED, Outcome.ACCEPTED, SHED]
    assert submit_copy(backup) == [REPLAYED, SHED, REPLAYED, SHED] and not joins
    admitted[:] = 0, 1
    assert submit_copy(backup) == [REPLAYED, Outcome.ACCEPTED, REPLAYED, SHED]


def test_both_owners_recognize_the_latest_digests_after_their_windows_are_due(cluster):
    for owner in cluster.list_owners(0):
        owner.pipeline.primary.log.max_digest_count = owner.pipeline.backup.log.max_digest_count = 2
    operations = [make_operation([0], [time_ms]) for time_ms in (0, 100, 200)]
    for operation in operations:
        cluster.gateways[0].submit_request(operation)
    cluster.run_for(5000)
    for owner in cluster.list_owners(0):
        assert [owner.pipeline.has_digest(operation.digest) for operation in operations] == [False, True, True]


@pytest.mark.parametrize("seed", range(5))
def test_matching_finds_the_first_row_of_each_logged_reading(seed):
    generator = np.random.default_rng(seed)
    first, second, operation = (
        Operation(*generator.integers(-1, 8, (2, count), np.int32), generator.integers(0, 8, count), np.zeros(count))
        for count in (100, 50 * seed, 500)
    )
    logged = {key for item in (first, second) for key in zip(*item[:3], strict=True)}
    keys = list(zip(*operation[:3], strict=True))
    assert match_readings([first, second], operation).tolist() == sorted(map(keys.index, logged.intersection(keys)))


def test_a_lost_reply_is_invisible_to_the_sender(cluster):
    primary, backup = cluster.list_owners(0)
    [entry] = set(cluster.gateways) - {primary, backup}
    cluster.is_delayed = lambda item: getattr(item, "receiver", None) is entry
    completions = entry.submit_request(make_operation([0], [0, 100], watermark_ms=1000))
    cluster.run_for(100)
    assert cluster.rows and not completions
    for link in [link for link in cluster.links if link.receiver is entry]:
        cluster.reset_link(link)
    cluster.is_delayed = lambda item: False
    cluster.run_for(200)
    assert is_accepted(completions)


def test_a_backup_that_replaces_a_failed_owner_covers_no_window_that_began_before_its_snapshot(cluster):
    post_readings(cluster, 1300)
    for end_ms in (1600, 3500):
        cluster.crash_gateway(primary := cluster.list_owners(0)[0])
        cluster.commit(failed=[primary.owner])
        assert all(map(is_accepted, post_readings(cluster, end_ms)))
    assert list_whole_windows(cluster) == [0, 2]


@pytest.mark.parametrize(("max_size", "expected"), [(10**6, [0, 1, 2, 3, 4]), (300, [0, 1, 2, 4])])
def test_a_backup_that_replaces_a_live_one_gets_the_logged_readings(max_size, expected):
    cluster = Cluster(2)
    for gateway in cluster.gateways:
        gateway.pipeline.primary.log.max_size = max_size
    post_readings(cluster, 3500)
    joined = cluster.start_gateway(2)
    cluster.commit(reported=[joined.member], may_move=True)
    cluster.deliver_events()
    source = next(source for source in SOURCES if cluster.list_owners(source)[1] is joined)
    cluster.crash_gateway(primary := cluster.list_owners(source)[0])
    cluster.commit(failed=[primary.owner])
    post_readings(cluster, 5500)
    assert list_whole_windows(cluster, source) == expected


@pytest.mark.parametrize("is_simultaneous", [True, False])
def test_without_a_surviving_copy_readings_are_late_until_none_can_have_been_accepted(cluster, is_simultaneous):
    post_readings(cluster, 1600)
    owners = cluster.list_owners(0)
    for owner in owners:
        cluster.crash_gateway(owner)
    for failed in [owners] if is_simultaneous else [owners[:1], owners[1:]]:
        cluster.commit(failed=[owner.owner for owner in failed])
    requests = post_readings(cluster, 5500, sources=[0])
    assert 3000 < 1600 + 1000 + MAX_LEAD_MS <= 4000
    assert [item[0].outcomes.tolist() for item in requests] == [[Outcome.LATE]] * 24 + [[]] * 15
    assert list_whole_windows(cluster) == [0, 4]


def test_a_successor_that_skips_the_epoch_of_its_takeover_waits_from_when_it_learns_of_it(cluster):
    """Until then it has confirmed the former owners' epoch."""
    owners = cluster.list_owners(0)
    [successor] = set(cluster.gateways) - set(owners)
    cluster.is_delayed = lambda item: item in cluster.gateways
    cluster.commit(failed=[owner.owner for owner in owners])
    cluster.run_for(3000)
    cluster.commit(may_move=True)
    cluster.is_delayed = lambda item: item in owners
    cluster.deliver_events()
    requests = post_readings(cluster, 6500, [successor], [0])
    assert [item[0].outcomes.tolist() for item in requests] == [[Outcome.LATE]] * 20 + [[]] * 15


def test_a_backup_whose_log_has_overflowed_covers_only_later_windows(cluster):
    primary, backup = cluster.list_owners(0)
    backup.pipeline.backup.log.max_size = 300
    post_readings(cluster, 1800, sources=[0])
    cluster.crash_gateway(primary)
    cluster.commit(failed=[primary.owner])
    post_readings(cluster, 3500, sources=[0])
    assert list_whole_windows(cluster) == [0, 2]


def test_a_window_with_a_refused_early_reading_stays_uncovered_after_a_failover(cluster):
    post_readings(cluster, 500)
    primary, backup = cluster.list_owners(0)
    completions = backup.submit_request(make_operation([0], [1450]))
    post_readings(cluster, 1200)
    assert completions[0].outcomes.tolist() == [Outcome.FUTURE]
    cluster.crash_gateway(primary)
    cluster.commit(failed=[primary.owner])
    post_readings(cluster, 3500)
    assert list_whole_windows(cluster) == [0, 2]


def test_an_error_says_whether_readings_may_have_been_applied(cluster):
    primary, backup = cluster.list_owners(0)
    backup.is_running = False
    uncertain = primary.submit_request(make_operation([0], [0]))
    cluster.run_for(1100)
    assert "unreachable" in uncertain[0].error and uncertain[0].is_uncertain
    primary.is_cut_off = True
    cluster.run_for(1600)
    refused = primary.submit_request(make_operation([0], [2700]))
    cluster.deliver_events()
    assert "cut off" in refused[0].error and not refused[0].is_uncertain
    assert primary.core.counters.accepted == 1


def test_a_partition_between_gateways_is_reported_and_its_excluded_side_refuses_at_once():
    cluster = Cluster(2)
    first, second = cluster.gateways
    post_readings(cluster, 1500)
    cluster.is_delayed = lambda item: item not in cluster.gateways
    cluster.run_for(1300)
    assert (first.unreachable, second.unreachable) == ({second.owner}, {first.owner})
    cluster.commit(reported=[replace(item.member, unreachable=tuple(item.unreachable)) for item in cluster.gateways])
    cluster.run_for(200)
    [refused] = second.submit_request(make_operation(SOURCES, [3000]))
    assert refused.error and not refused.is_uncertain
    assert second.forwarder.is_partitioned() and not first.forwarder.is_partitioned()
    assert all(map(is_accepted, post_readings(cluster, 4500, [first])))
    assert all(cluster.rows[3, f"sub-{source}"] == WHOLE for source in SOURCES)


def test_a_gateway_that_is_cut_off_from_everything_reports_no_peer(cluster):
    cluster.run_for(500)
    cluster.gateways[0].is_cut_off = True
    cluster.run_for(3000)
    cluster.gateways[0].is_cut_off = False
    cluster.run_for(2000)
    assert not cluster.gateways[0].unreachable


def test_waiting_readings_are_bounded(cluster, monkeypatch):
    monkeypatch.setattr(dispatcher, "MAX_PENDING_READINGS", 3)
    primary, backup = cluster.list_owners(0)
    primary.is_running = False
    requests = post_readings(cluster, 600, [backup], [0])
    assert [bool(item) and not item[0].is_uncertain for item in requests] == [False] * 4 + [True] * 2
    primary.is_running = True
    cluster.deliver_events()
    assert all(map(is_accepted, requests[:4] + post_readings(cluster, 900, [backup], [0])))


def test_requests_in_progress_follow_an_update_of_the_sources_and_metrics():
    cluster = Cluster(3, metrics=("power", "volts"))
    entry = cluster.gateways[0]
    cluster.is_delayed = lambda item: item not in cluster.gateways
    completions = entry.submit_request(make_operation(SOURCES, [0], metric=1))
    cluster.deliver_events()
    pipeline = make_pipeline(leaf_size=SOURCE_COUNT // 2, metrics=("volts", "power"))
    leaves = (replace(pipeline.operators[0], sources=pipeline.operators[0].sources[1:]), *pipeline.operators[1:])
    cluster.commit(replace(pipeline, sources=pipeline.sources[:0:-1], operators=leaves))
    cluster.is_delayed = lambda item: False
    cluster.run_for(100)
    repeats = [
        entry.submit_request(make_operation(SOURCES, [0], metric=metric)._replace(digest=b"")) for metric in (0, 1)
    ]
    cluster.deliver_events()
    assert not completions[0].outcomes[1:].any()
    assert repeats[0][0].outcomes.tolist() == [Outcome.REMOVED] + [Outcome.DUPLICATE] * 11
    assert repeats[1][0].outcomes.tolist() == [Outcome.REMOVED] + [Outcome.ACCEPTED] * 11


@pytest.mark.parametrize(
    "fields",
    [{"sources": b"\1"}, {"values": b""}, {"sources": np.int32(-1).tobytes()}, {"metrics": np.int32(1).tobytes()}],
)
def test_a_malformed_frame_is_a_protocol_error(cluster, fields):
    gateway = cluster.list_owners(0)[0]
    frame: Forward = gateway.pipeline.map.create_frame(1, make_operation([0], [0]))
    with pytest.raises(ProtocolError):
        frame = replace(frame, readings=replace(frame.readings, **fields))
        gateway.forwarder.handle_message(RecordingLink(), frame, cluster.now)
    assert not gateway.core.counters.accepted


def hold_replies(cluster, gateway):
    cluster.is_delayed = lambda item: getattr(item, "receiver", None) is gateway


def test_a_join_repeats_no_request_that_the_gateway_has_in_progress():
    cluster = Cluster(1)
    primary, joining = cluster.gateways[0], cluster.start_gateway(1)
    cluster.run_for(200)
    hold_replies(cluster, joining)
    completions = joining.submit_request(make_operation([0], [-5000, 200]))
    cluster.deliver_events()
    cluster.commit(reported=[joining.member])
    cluster.deliver_events()
    cluster.is_delayed = lambda item: False
    cluster.run_for(200)
    assert (completions[0].error, completions[0].outcomes.tolist()) == (None, [Outcome.LATE, Outcome.ACCEPTED])
    assert primary.core.counters.late == 1


@pytest.mark.parametrize("late_ms", [-5000, 500], ids=["due", "sealed"])
@pytest.mark.parametrize("interruption", ["reset", "failover"])
def test_a_repeated_forward_reports_a_reading_as_late_if_no_attempt_can_have_counted(cluster, late_ms, interruption):
    primary, backup = cluster.list_owners(0)
    [entry] = set(cluster.gateways) - {primary, backup}
    cluster.run_for(1000)
    entry.submit_request(make_operation([0], [0], watermark_ms=1000))
    cluster.deliver_events()
    hold_replies(cluster, entry)
    completions = entry.submit_request(make_operation([0], [late_ms, 1000]))
    cluster.deliver_events()
    if interruption == "reset":
        for link in [link for link in cluster.links if link.receiver is entry]:
            cluster.reset_link(link)
    else:
        cluster.crash_gateway(primary)
        cluster.commit(failed=[primary.owner])
        cluster.deliver_events()
    cluster.is_delayed = lambda item: False
    cluster.run_for(300)
    assert (completions[0].error, completions[0].outcomes.tolist()) == (None, [Outcome.LATE, Outcome.ACCEPTED])


def test_a_repeated_forward_is_uncertain_if_its_window_became_due_after_the_first_attempt(cluster):
    primary, backup = cluster.list_owners(0)
    [entry] = set(cluster.gateways) - {primary, backup}
    cluster.run_for(1800)
    hold_replies(cluster, entry)
    completions = entry.submit_request(make_operation([0], [0], watermark_ms=1000))
    cluster.run_for(300)
    for link in [link for link in cluster.links if link.receiver is entry]:
        cluster.reset_link(link)
    cluster.is_delayed = lambda item: False
    cluster.run_for(300)
    assert completions[0].is_uncertain and cluster.rows == {(0, "sub-0"): {(1, 1)}}


def test_a_gateway_s_own_stall_makes_no_peer_unreachable(cluster):
    entry = cluster.gateways[0]
    hold_replies(cluster, entry)
    cluster.run_for(200)
    entry.is_running = False
    cluster.run_for(800)
    entry.is_running = True
    cluster.deliver_events()
    completions = entry.submit_request(make_operation(SOURCES, [1000]))
    cluster.is_delayed = lambda item: False
    cluster.run_for(100)
    assert is_accepted(completions)
