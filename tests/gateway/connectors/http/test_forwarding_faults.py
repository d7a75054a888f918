"""Senders split, reorder and repeat readings among gateways that crash, pause, are cut off and miss epochs."""

import random
from collections import defaultdict
from functools import partial

import numpy as np
import pytest

from ridethrough.client.producer.reports import Outcome
from ridethrough.gateway.connectors.http.backup import Backup
from ridethrough.gateway.connectors.http.operations import REPLAYED
from ridethrough.gateway.connectors.http.primary import Primary
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from tests.gateway.connectors.http.gateways import SOURCE_COUNT, START_MS, STEP_MS, Cluster, make_operation

FAULT_END_MS, END_MS = 9000, 16_500
SEED_COUNT = 12


class Schedule:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.cluster = Cluster(self.random.choice((1, 2, 3, 3, 4)))
        self.acknowledged = defaultdict(int)  # by window and source name, as a sum of values
        self._events = defaultdict(list)  # by time

    def call_later(self, max_delay_ms, function, *arguments):
        delay_ms = STEP_MS * self.random.randint(1, max_delay_ms // STEP_MS)
        self._events[self.cluster.time_ms + delay_ms].append(partial(function, *arguments))

    def send_request(self, operation, attempt_count=4):
        answers = []

        def record_completion(completion):
            if not completion.error:
                answers.append(completion)
                outcomes = completion.outcomes if len(completion.outcomes) else np.zeros(len(operation.sources))
                for row in np.isin(outcomes, (Outcome.ACCEPTED, Outcome.DUPLICATE, REPLAYED)).nonzero()[0]:
                    window = (operation.timestamps[row] // 10**6 - START_MS) // 1000
                    self.acknowledged[window, f"sub-{operation.sources[row]}"] |= int(operation.values[row])

        def retry_request():
            if not answers or self.random.random() < 0.05:
                self.send_request(operation, attempt_count - 1)

        if gateways := [item for item in self.cluster.gateways if item.is_running and item.pipeline]:
            self.random.choice(gateways).submit_request(operation, record_completion)
        if attempt_count:
            self.call_later(500, retry_request)

    def send_readings(self, is_faulty):
        time_ms, sources = self.cluster.time_ms + 300, self.random.sample(range(SOURCE_COUNT), SOURCE_COUNT)
        for part in (sources[:5], sources[5:]):
            operation = make_operation(part, [time_ms], time_ms + 100 if self.random.random() < 0.5 else None)
            if is_faulty and self.random.random() < 0.2:
                self.call_later(1500, self.send_request, operation)
            else:
                self.send_request(operation)

    def inject_fault(self):
        cluster = self.cluster
        gateways = [gateway for gateway in cluster.gateways if not gateway.is_crashed]
        kind = self.random.choice(("crash", "pause", "cut", "cut", "false alarm", "reset", "reset"))
        if kind == "reset":
            for link in self.random.sample(cluster.links, min(len(cluster.links), 1)):
                cluster.reset_link(link)
            return
        for gateway in self.random.sample(gateways, min(len(gateways), self.random.choice((1, 1, 2)))):
            gateway.is_running &= kind not in ("crash", "pause")
            gateway.is_crashed, gateway.is_cut_off = kind == "crash", kind == "cut"
            self.call_later(400, self.report_failure, gateway)

    def report_failure(self, gateway):
        self.cluster.commit(failed=[gateway.owner])
        self.call_later(2500, self.repair_gateway, gateway)

    def repair_gateway(self, gateway):
        if gateway.is_crashed:
            gateway = self.cluster.start_gateway(int(gateway.member.cluster[1:]))
        gateway.is_running, gateway.is_cut_off = True, False
        self.cluster.commit(reported=[gateway.member])

    def run(self):
        cluster = self.cluster
        while cluster.time_ms < END_MS:
            is_faulty = cluster.time_ms < FAULT_END_MS
            cluster.is_delayed = lambda item: self.random.random() < 0.4 * is_faulty  # noqa: B023
            if is_faulty and self.random.random() < 0.012:
                self.inject_fault()
            if cluster.time_ms % 100 == 0:
                self.send_readings(is_faulty)
            if cluster.time_ms % 700 == 0:
                cluster.commit(may_move=True)
            for event in self._events.pop(cluster.time_ms, ()):
                event()
            cluster.run_for(STEP_MS)

    def list_wrong_rows(self):
        rows = ((key, count, total) for key, items in self.cluster.rows.items() for count, total in items)
        return [key for key, count, total in rows if self.acknowledged[key] & ~total or count != total.bit_count()]


def run_schedule(seed):
    schedule = Schedule(seed)
    schedule.run()
    return schedule


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_covered_window_lacks_or_repeats_an_acknowledged_reading_and_coverage_returns(seed):
    schedule = run_schedule(seed)
    assert schedule.list_wrong_rows() == []
    assert all(schedule.cluster.rows[15, f"sub-{source}"] == {(10, 1023)} for source in range(SOURCE_COUNT))


def apply_without_fences(apply_frame):
    def apply_readings(self, frame, shard_map):
        is_applied = apply_frame(self, frame, shard_map)
        self.closed_times[:], self.start_times[:] = 0, 0
        return is_applied

    return apply_readings


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (ShardProducer, "set_release_limits", lambda *_: None),
        (ShardProducer, "close_windows", lambda *_: None),
        (Primary, "_find_required_sequence", lambda *_: 0),
        (Backup, "apply_frame", apply_without_fences(Backup.apply_frame)),
    ],
)
def test_the_schedules_detect_a_missing_safeguard(monkeypatch, target, name, replacement):
    monkeypatch.setattr(target, name, replacement)
    assert any(run_schedule(seed).list_wrong_rows() for seed in range(SEED_COUNT))
