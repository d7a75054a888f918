import dataclasses

import pytest

from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.clock import ObserverClock
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.timeouts import SAMPLE_COUNT, Sample, Timeouts, WorkerDelays
from ridethrough.transport.messages import ProbeReply, RelayReport
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink, RecordingNetwork, list_identities, make_state
from tests.pipelines import make_inventory, make_pipeline

INVENTORY = make_inventory(1, 4)
RELAYS = (1, 2)


class ObservedCluster:
    """Four workers, of which incarnations 1 and 2 are relays."""

    def __init__(self):
        self.detector = FailureDetector(PlacerSettings(), RecordingNetwork().connect)
        self.now = Instant(0.0, 1000.0)
        self.links = {identity.incarnation: RecordingLink() for identity in list_identities(INVENTORY)}
        self.detector.set_epoch(make_state(inventory=INVENTORY).epoch, self.now)
        for identity in list_identities(INVENTORY):
            self.detector.register_worker(self.links[identity.incarnation], identity, self.now)
        assert self.run_workers(20.0) == set()

    def run_workers(self, duration, running=(1, 2, 3, 4), reported=None):
        """Return every incarnation that was voted failed at some time."""
        failed = set()
        for _ in range(round(duration / 0.01)):
            self.now = Instant(self.now.monotonic + 0.01, self.now.wall + 0.01)
            for incarnation in running:
                link = self.links[incarnation]
                if incarnation in RELAYS:
                    report = RelayReport(2, reported or running)
                    self.detector.record_report(link, report, self.now)
                while link.messages:
                    self.detector.record_probe_reply(link, ProbeReply(link.messages.pop(0).sequence, 2), self.now)
            self.detector.advance(self.now)
            failed |= self.detector.get_votes().failed
        return failed


def test_a_silent_cluster_fails_within_150_ms_and_recovers():
    cluster = ObservedCluster()
    assert cluster.run_workers(0.15, running=()) == {1, 2, 3, 4}
    cluster.run_workers(0.01)
    assert cluster.run_workers(1.0) == set()


def test_closed_links_need_no_timeout():
    cluster = ObservedCluster()
    for link in cluster.links.values():
        cluster.detector.handle_close(link, cluster.now)
    assert cluster.detector.get_votes().failed == {1, 2, 3, 4}


def test_the_first_failure_of_a_silent_cluster_is_not_settled():
    cluster = ObservedCluster()
    for relay in RELAYS:
        cluster.detector.handle_close(cluster.links[relay], cluster.now)
    assert not cluster.detector.is_settled(frozenset(RELAYS))
    assert cluster.detector.is_settled(frozenset({1, 2, 3, 4}))
    cluster.run_workers(0.01, running=(3,))
    assert cluster.detector.is_settled(frozenset(RELAYS))


def test_dead_relays_are_not_a_dead_cluster():
    assert ObservedCluster().run_workers(5.0, running=(3, 4)) == {1, 2}


def test_lost_heartbeats_alone_fail_no_worker():
    assert ObservedCluster().run_workers(5.0, reported=RELAYS) == set()


def test_a_closed_link_alone_fails_no_reported_worker():
    cluster = ObservedCluster()
    cluster.detector.handle_close(cluster.links[3], cluster.now)
    assert cluster.run_workers(5.0) == set()


def test_the_observer_clock_omits_a_stall():
    clock = ObserverClock()
    times = [clock.convert_time(Instant(time, 0.0)).monotonic for time in (50.0, 50.01, 80.0, 80.01)]
    assert times == pytest.approx([0.0, 0.01, 0.03, 0.04])


def test_busy_placer_expires_no_report_between_ticks():
    clock = ObserverClock()
    clock.start_tick(Instant(0, 0))
    times = [clock.convert_time(Instant(step / 1000, 0)).monotonic for step in range(1000)]
    assert times[-1] == pytest.approx(0.05)


def make_large_detector():
    inventory = make_inventory(100, 20)
    detector = FailureDetector(PlacerSettings(), RecordingNetwork().connect)
    detector.set_epoch(make_state(inventory=inventory).epoch, Instant(0, 0))
    return detector, list_identities(inventory)


def test_thousands_of_votes_are_updated_in_batches():
    detector, identities = make_large_detector()
    versions = set()
    for identity in identities:
        link, now = RecordingLink(), Instant(identity.incarnation / 1000, 0)
        detector.register_worker(link, identity, now)
        detector.handle_close(link, now)
        detector.advance(now)
        versions.add(len(detector.get_votes().failed))
    assert versions.issuperset(range(1, 241)) and len(versions) < len(identities) / 4
    detector.advance(Instant(now.monotonic + 0.05, 0))
    assert len(detector.get_votes().failed) == len(identities)


def test_startup_grace_period_lasts_while_workers_keep_reconnecting():
    detector, identities = make_large_detector()
    for identity in identities[:40]:
        now = Instant(identity.incarnation / 2, 0)
        detector.register_worker(RecordingLink(), identity, now)
        detector.advance(now)
    assert identities[-1].incarnation not in detector.get_votes().failed
    detector.advance(Instant(now.monotonic + 1.1, 0))
    assert identities[-1].incarnation in detector.get_votes().failed


def make_restarted_detector(epoch_time):
    """Return a detector to which three of four workers connected at 0.5 s."""
    detector = FailureDetector(PlacerSettings(), RecordingNetwork().connect)
    for identity in list_identities(INVENTORY)[:3]:
        detector.register_worker(RecordingLink(), identity, Instant(0.5, 0))
    detector.set_epoch(make_state(inventory=INVENTORY).epoch, Instant(epoch_time, 0))
    return detector


@pytest.mark.parametrize(("epoch_time", "is_failure_expected"), [(1.7, False), (1.8, True)])
def test_startup_grace_period_elapses_while_the_store_has_no_quorum(epoch_time, is_failure_expected):
    detector = make_restarted_detector(epoch_time)
    detector.advance(Instant(epoch_time, 0))
    assert (4 in detector.get_votes().failed) == is_failure_expected


def test_a_large_graph_postpones_the_probe_timeout_for_a_limited_time():
    cluster, record, failed = ObservedCluster(), make_state(inventory=INVENTORY).record, []
    for digest in (b"first", b"second", b"third"):
        record = dataclasses.replace(record, graph_blobs={digest: bytes(10**7)})
        cluster.detector.lateness.record_graphs(record, cluster.now.monotonic)
        failed.append(cluster.run_workers(2.0, running=()))
    assert failed == [set(), set(), {1, 2, 3, 4}]


def test_a_worker_that_stalls_in_every_window_fails_once_and_delays_no_other_detection():
    cluster, failed = ObservedCluster(), []
    for _ in range(10):
        failed.append(cluster.run_workers(0.25, running=(1, 2, 3)))
        cluster.run_workers(20.0)
    assert failed == [{4}, *[set()] * 9]
    assert cluster.run_workers(0.15, running=(1, 2)) == {3}
    assert cluster.run_workers(0.6, running=(1, 2)) == {3, 4}


def test_only_a_repeated_stall_raises_the_timeout_of_the_fleet():
    def record_stall(now):
        timeouts.record_stall(0.3, now)
        timeouts.update_estimates(now)
        return timeouts.compute_own_timeout(WorkerDelays(), now)

    timeouts = Timeouts(PlacerSettings())
    for _ in range(SAMPLE_COUNT):
        timeouts.record_sample(Sample(0.001, 0.0, 0.0))
    assert [record_stall(now) for now in (100.0, 100.01, 120.0)] == [0.05] * 3  # two workers in one stall; a later one
    assert record_stall(121.0) >= 0.6 and (timeouts.peer_timeout, timeouts.shared) == (0.3, 0.05)
    assert record_stall(200.0) == 0.05


def stall_assigned_worker(deadline_ms, durations, window_ms=1000, interval=20.0):
    """Return whether each stall of a worker with operators made it fail."""
    pipeline = make_pipeline(window_ms=window_ms, deadline_ms=deadline_ms)
    cluster, record = ObservedCluster(), make_state(pipeline, INVENTORY).record
    cluster.detector.lateness.record_graphs(record, cluster.now.monotonic)
    running = tuple(cluster.links.keys() - {record.epoch.incarnations[record.epoch.operator_slots[0]]})
    failures = []
    for duration in durations:
        failures.append(bool(cluster.run_workers(duration, running=running)))
        cluster.run_workers(interval)
    return failures


@pytest.mark.parametrize(("deadline_ms", "has_failed"), [(500, True), (1000, False)])
def test_one_stall_extends_a_timeout_only_as_far_as_the_deadline_permits(deadline_ms, has_failed):
    assert stall_assigned_worker(deadline_ms, [0.4, 0.4]) == [True, has_failed]


@pytest.mark.parametrize(
    ("window_ms", "interval"), [(1000, 0.6), (1000, 4.0), (20_000, 19.6), (1000, 20.0), (1000, 150.0)]
)
def test_a_worker_that_keeps_stalling_fails_only_twice_despite_a_short_deadline(window_ms, interval):
    failures = stall_assigned_worker(500, [0.4] * 8, window_ms, interval)
    assert failures[0] and not any(failures[2:])


def test_a_deadline_that_no_repair_meets_shortens_no_timeout():
    assert stall_assigned_worker(250, [0.5, 0.9], window_ms=100) == [False, True]
