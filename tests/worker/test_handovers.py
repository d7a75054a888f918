"""Workers store a closed producer's last rows, and replay them to each new worker of their leaves."""

import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.encoding import ENCODER
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.messages import Batch, Partials
from tests.dataplane import WINDOW, DataPlane
from tests.epochs import replace_epoch_fields
from tests.pipelines import make_pipeline

TICK_MS, LEADING_MS = 50, 5275
# Tick 0 begins window 4. By pattern: the producers of a tick's reading, each producer's closing tick, and the tick at
# which producer 0 gets the reading of LEADING_MS.
PATTERNS = {
    "successor": (lambda tick: [int(tick >= 6)], [6], None),
    "redundant": (lambda tick: [0] if tick == 2 else [0, 1] if tick < 6 else [1], [6], None),
    "redundant_sealed": (lambda tick: [0] if tick == 2 else [0, 1] if tick < 23 else [1], [23], None),
    "leading": (lambda tick: [int(tick >= -14)], [-14], -15),
    "leading_two_closes": (lambda tick: [(tick >= -14) + (tick >= -4)], [-14, -4], -15),
    "leading_redundant": (lambda tick: [0, 1] if tick < -14 else [1], [-14], -15),
}


class ClosingPlane(DataPlane):
    """One leaf with one source, three producers and four workers."""

    def __init__(self, **options):
        pipeline = make_pipeline(1, 1)
        self.pipeline = replace(pipeline, operators=pipeline.operators[:2], outputs=pipeline.outputs[:1])
        super().__init__(self.pipeline, worker_count=4, producer_count=3, **options)
        self.results = self.add_subscriber().add_subscription("root", 0.01).results
        self.all_producers, self.accepted_times = list(self.producers), set()
        self.move_leaf(0)
        for index in range(3):
            self.set_watermark(0, producer_index=index)

    def move_leaf(self, slot):
        self.assign_operators([slot] * 2)

    def crash_worker(self, slot):
        worker = list(self.workers.values())[slot]
        worker.handle_message, worker.advance = lambda link, message, now: None, lambda now: math.inf

    def crash_backup(self):
        """Crash the backup of slot 0, and list the remaining ones in `other_slots`."""
        backup_slot = ForwarderMap(self.record.epoch, -1).list_forwarder_slots(0)[0]
        self.crash_worker(backup_slot)
        self.other_slots = sorted({1, 2, 3} - {backup_slot})

    def add_source(self):
        sources = (replace(self.pipeline.sources[0], name="added"), *self.pipeline.sources)
        leaf, root = self.pipeline.operators
        self.update_pipeline(
            replace(self.pipeline, sources=sources, operators=(replace(leaf, sources=("added", "sub-0")), root))
        )

    def send_reading(self, index, time_ms):
        sealer = self.all_producers[index].sealer
        columns = np.zeros(1, int), np.array([WINDOW * 10**9 + time_ms * 10**6]), np.ones(1)
        reports = [sealer.add_readings(*columns, metric, self.now.wall) for metric in range(len(sealer.graph.metrics))]
        self.accepted_times.update([time_ms] * reports[0].accepted)

    def run_pattern(self, name, events):
        """`events` has a callback for some ticks."""
        select_producers, close_ticks, lead_tick = PATTERNS[name]
        for tick in range(-80, 80):
            for step_ms in (-40, -25, 0) if tick > -80 else (0,):
                self.run_at((4000 + tick * TICK_MS + step_ms) / 1000)
            events.get(tick, lambda: None)()
            for producer, close_tick in zip(self.all_producers, close_ticks, strict=False):
                if tick == close_tick:
                    producer.end_input(self.now)
                elif tick == close_tick + 1:
                    self.producers.remove(producer)
            for index in select_producers(tick):
                self.send_reading(index, 4000 + tick * TICK_MS)
            if tick == lead_tick:
                self.send_reading(0, LEADING_MS)

    def count_omitted(self, time_ms):
        """Return None if the window that contains `time_ms` is not covered."""
        for result in self.results:
            start_ms, end_ms = result.window_start_ms - WINDOW * 1000, result.window_end_ms - WINDOW * 1000
            if start_ms <= time_ms < end_ms:
                return sum(start_ms <= time < end_ms for time in self.accepted_times) - result.metrics["value"].count
        return None

    def assert_whole(self):
        assert [self.count_omitted(time_ms) for time_ms in (4000, 5000, 6000)] == [0, 0, 0]


@pytest.mark.parametrize("tick", [-12, 10, 21])
@pytest.mark.parametrize("change", ["drain", "crash", "update"])
@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_closed_producer_s_readings_are_covered_after_a_change(pattern, change, tick):
    plane = ClosingPlane()
    events = {tick: plane.add_source if change == "update" else lambda: plane.move_leaf(2)}
    if change == "crash":  # for some patterns, before the producer closes
        events[tick - 6] = lambda: plane.crash_worker(0)
    plane.run_pattern(pattern, events)
    plane.assert_whole()


def test_the_rows_outlive_both_workers_that_the_producer_gave_them_to():
    plane = ClosingPlane()
    events = {-12: plane.crash_backup, -10: lambda: plane.move_leaf(plane.other_slots[0])}
    events |= {0: lambda: plane.crash_worker(0), 10: lambda: plane.move_leaf(plane.other_slots[1])}
    plane.run_pattern("leading_two_closes", events)
    plane.assert_whole()


def test_a_window_is_not_covered_if_every_worker_with_a_redundant_producer_s_rows_is_lost():
    plane = ClosingPlane()
    events = {8: lambda: plane.crash_worker(0), 9: plane.crash_backup}
    plane.run_pattern("redundant", events | {12: lambda: plane.move_leaf(plane.other_slots[0])})
    assert [plane.count_omitted(4000), plane.count_omitted(5000)] == [None, 0]


def test_a_producer_that_closes_while_its_leaf_is_shed_hands_its_readings_over():
    plane = ClosingPlane()
    plane.run_pattern("leading", {-16: lambda: plane.assign_operators([UNASSIGNED, 0]), 0: lambda: plane.move_leaf(2)})
    plane.assert_whole()


def test_a_producer_that_closes_while_its_pipeline_is_undeployed_hands_its_readings_over():
    plane = ClosingPlane()
    deployed = plane.record

    def redeploy():
        plane.record = replace_epoch_fields(deployed, number=plane.record.epoch.number)
        plane.move_leaf(2)

    plane.run_pattern("leading", {-14: lambda: plane.assign_operators([], deployments=()), -4: redeploy})
    assert plane.count_omitted(LEADING_MS) == 0


@pytest.mark.parametrize("fields", [{"metrics": ("other", "value")}, {"window_ms": 500}, {"window_ms": 800}])
def test_a_closed_producer_s_reading_in_another_format_uncovers_only_its_window(fields):
    plane = ClosingPlane()
    plane.run_pattern("leading", {-10: lambda: plane.update_pipeline(replace(plane.pipeline, **fields))})
    assert [plane.count_omitted(LEADING_MS), plane.count_omitted(6100)] == [None, 0]


def test_a_copy_waits_with_a_contested_one_although_its_own_producer_knows_of_no_conflict():
    plane = ClosingPlane()
    plane.run_pattern("redundant_sealed", {8: lambda: plane.move_leaf(2), 14: lambda: plane.move_leaf(3)})
    plane.assert_whole()


def test_moves_do_not_multiply_the_stored_rows_and_the_deadline_releases_them():
    plane, stored_counts = ClosingPlane(), []

    def count_stored():
        stored_counts.append(max(len(worker._dataflow.handovers._batches) for worker in plane.workers.values()))

    events = {tick: lambda tick=tick: plane.move_leaf(tick % 4) for tick in range(-12, 0)}
    plane.run_pattern("leading", events | {-13: count_stored, 0: count_stored, 79: count_stored})
    assert stored_counts[0] >= stored_counts[1] > stored_counts[2] == 0


@pytest.mark.parametrize(("message_type", "field"), [(Batch, "handover"), (Partials, "replayed_batch")])
def test_a_worker_of_0_2_2_can_decode_the_messages(message_type, field):
    plane = ClosingPlane()
    plane.run_pattern("leading", {})
    messages = [message for message in plane.list_delivered(message_type) if getattr(message, field)]
    names = message_type.__struct_fields__
    previous_type = msgspec.defstruct(message_type.__name__, names[: names.index(field)], array_like=True, tag=True)
    decoded = [msgspec.msgpack.decode(ENCODER.encode(message), type=previous_type) for message in messages]
    assert [message.window for message in decoded] == [message.window for message in messages] != []


@pytest.mark.parametrize("fields", [{"source_names": ()}, {"metrics": ()}, {"metrics": ("x", "y")}])
def test_an_inconsistent_handover_does_not_stop_its_workers(fields, caplog):
    def corrupt_handover(message):
        if isinstance(message, Batch) and message.handover:
            return replace(message, schema_digest=b"other", handover=replace(message.handover, **fields))
        return message

    plane = ClosingPlane(filter_message=corrupt_handover)
    plane.run_pattern("leading", {})
    assert plane.count_omitted(6000) == 0 and "dropped a batch" in caplog.text
