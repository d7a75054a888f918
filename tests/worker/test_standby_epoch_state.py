"""Operators other than aggregates in a standby epoch, with 100 ms windows, a 250 ms deadline and no placer's repair."""

import numpy as np
import pytest

from ridethrough.model.data.operator_state import InputRecord, SnapshotRecord
from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import execution
from ridethrough.transport.messages import Partials, RecordFrame, StateAcknowledgements, StateRecords
from ridethrough.worker.replication.own_inputs import MAX_LISTED_INPUTS
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

LEAF_SLOTS, PRIMARY, SECONDARY_LEAF_SLOTS, STANDBY = [0, 1], 2, [0, 3], 4
WHOLE_SUM = 15
STEPS_PER_WINDOW = 20


class SumRecorder:
    """Its payload is the sum of the current window, and the number and sum of each window in its state."""

    def __init__(self, context):
        self._entries = []

    def evaluate_window(self, window):
        return {"sum": sum_inputs(window), "state": self._entries}

    def commit_window(self, window):
        self._entries.append([window.window_start_ms // 100 - 10 * WINDOW, sum_inputs(window)])

    def encode_state(self):
        return np.array(self._entries, np.int64).tobytes()

    def restore_state(self, state):
        self._entries = np.frombuffer(state, np.int64).reshape(-1, 2).tolist()


def sum_inputs(window):
    return int(sum(item.metrics["value"].sum for item in window.inputs.values()))


class StatePlane(DataPlane):
    def __init__(self, kind, monkeypatch):
        monkeypatch.setattr(execution, "load_kind", lambda _: kind)
        root = Operator("root", "model", 1, inputs=("leaf-0", "leaf-1"))
        operators = (*make_pipeline().operators[:2], root)
        pipeline = make_pipeline(operators=operators, outputs=(Output("root"),), window_ms=100, deadline_ms=250)
        self._step = 0
        super().__init__(pipeline, 6)
        self.results = self.add_subscriber().add_subscription("root").results
        self._start = self.record.epoch.number + 2
        self.commit_replicas(PRIMARY, STANDBY)
        self.run_windows(10)

    def commit_replicas(self, primary, standby, secondary_leaf_slots=SECONDARY_LEAF_SLOTS):
        def create_row(value):
            return np.array([0, 0, value])

        self.assign_operators(
            [*LEAF_SLOTS, primary],
            secondary_slots=np.array([*secondary_leaf_slots, standby], np.int32),
            standby_slots=np.array([-1, -1, standby], np.int32),
            warm_standbys=create_row(True) > 0,
            terms=create_row(self.record.epoch.number + 2),
            previous_terms=create_row(0),
            primary_starts=create_row(self._start),
            standby_starts=create_row(self._start),
        )

    def run_windows(self, count):
        for _ in range(round(count * STEPS_PER_WINDOW)):
            window, phase = divmod(self._step, STEPS_PER_WINDOW)
            self.run_at(max(self._step / STEPS_PER_WINDOW / 10, self.now.monotonic))
            if phase == 1:
                self.producers[0].set_watermark(WINDOW * 10**9 + window * 10**8, np.arange(4), self.now)
            elif phase == 2:
                self.send_readings(range(4), [1.0, 2.0, 4.0, 8.0])
            self._step += 1

    def withhold_messages(self, slot, is_withheld):
        """Keep the messages to the worker in `slot` for which `is_withheld` is true, and return a release function."""
        worker, withheld = self.workers[self.record.epoch.get_address(slot)], []
        handle_message = worker.handle_message

        def filter_message(link, message, now):
            return withheld.append((link, message)) if is_withheld(message) else handle_message(link, message, now)

        def release_messages():
            del worker.handle_message
            for link, message in withheld:
                handle_message(link, message, self.now)

        worker.handle_message = filter_message
        return release_messages

    def get_log(self, slot):
        return self.workers[f"localhost:{slot}"].operators.replicas["grid", "root"].log

    def count_records(self, record_type):
        records = (record for message in self.list_delivered(StateRecords) for record in message.records)
        return sum(isinstance(record, record_type) for record in records)


def get_window(result):
    return result.window_start_ms // 100 - 10 * WINDOW


def is_secondary(result):
    return result.epoch != result.commit_epoch


def check_states(results):
    """No result is missing or late, and each state extends that of the last durable result."""
    assert [get_window(result) for result in results] == list(
        range(get_window(results[0]), get_window(results[-1]) + 1)
    )
    durable = []
    for result in results:
        state = result.payload["state"]
        assert result.on_time and not result.state.restarted and state[: len(durable)] == durable
        windows = [window for window, _ in state]
        assert windows == sorted(set(windows)) and all(window < get_window(result) for window in windows)
        assert result.provisional or not is_secondary(result)
        durable = durable if result.provisional else state
    assert durable


def list_state_sums(result):
    """Return the sum of every window from the state's first to the third before `result`, or None for a gap."""
    sums = dict(result.payload["state"])
    return [sums.get(window) for window in range(min(sums), get_window(result) - 2)]


@pytest.fixture
def plane(monkeypatch):
    return StatePlane(SumRecorder, monkeypatch)


def test_a_stateless_operator_of_the_standby_epoch_is_delivered_at_once(monkeypatch):
    plane = StatePlane(sum_inputs, monkeypatch)
    plane.disconnect_worker(PRIMARY)
    plane.results.clear()
    plane.run_windows(5)
    assert len(plane.results) == 5
    assert {(is_secondary(item), item.payload, item.provisional) for item in plane.results} == {(True, 15, False)}
    assert max(item.latency_ms for item in plane.results) < 50


def test_without_a_fault_every_result_is_the_primary_s_and_durable(plane):
    release_messages = plane.withhold_messages(PRIMARY, lambda message: isinstance(message, RecordFrame))
    plane.run_windows(0.5)  # so the standby's result is the first
    release_messages()
    plane.run_windows(10)
    check_states(results := list(plane.results))
    assert not any(is_secondary(item) or item.provisional for item in results[3:])


@pytest.mark.parametrize(("failed_slots", "expected_count"), [([], 0), ([SECONDARY_LEAF_SLOTS[1]], 10)])
def test_an_input_is_sent_only_if_the_standby_has_no_equal_one(plane, failed_slots, expected_count):
    for slot in failed_slots:
        plane.disconnect_worker(slot)
    plane.run_windows(5)
    input_count = plane.count_records(InputRecord)
    plane.run_windows(10)
    assert plane.count_records(InputRecord) - input_count == expected_count and not plane.results[-1].provisional
    plane.disconnect_worker(PRIMARY)
    plane.run_windows(3)
    assert is_secondary(plane.results[-1]) and set(list_state_sums(plane.results[-1])[:-3]) == {WHOLE_SUM}


def test_the_standby_continues_the_state_while_its_primary_is_down_and_keeps_it_when_promoted(plane):
    plane.disconnect_worker(PRIMARY)
    plane.run_windows(100)
    assert all(is_secondary(item) for item in list(plane.results)[-95:])
    assert set(list_state_sums(plane.results[-1])) == {WHOLE_SUM}
    plane.commit_replicas(STANDBY, 5)
    plane.run_windows(10)
    check_states(list(plane.results))
    assert not plane.results[-1].provisional and set(list_state_sums(plane.results[-1])) == {WHOLE_SUM}


def test_a_standby_finishes_its_epoch_s_windows_while_the_next_primary_is_silent_too(plane):
    for slot in (PRIMARY, 5):
        plane.disconnect_worker(slot)
    plane.run_windows(5.1)
    previous_commit = plane.record.epoch.number
    plane.commit_replicas(5, STANDBY, secondary_leaf_slots=[PRIMARY] * 2)
    plane.run_windows(4)
    check_states(list(plane.results))
    assert (get_window(plane.results[-1]), plane.results[-1].commit_epoch) == (15, previous_commit)


def test_a_better_input_of_the_standby_is_delivered_and_becomes_the_primary_s_state(plane):
    plane.disconnect_worker(LEAF_SLOTS[1])
    plane.run_windows(15)
    check_states(list(plane.results))
    result = plane.results[-1]
    assert (is_secondary(result), result.coverage, result.payload["sum"]) == (True, 1, WHOLE_SUM)
    assert set(list_state_sums(result)) == {WHOLE_SUM}
    assert plane.get_log(PRIMARY).head == plane.get_log(STANDBY).head


@pytest.mark.parametrize("message_types", [RecordFrame, (RecordFrame, StateAcknowledgements)])
def test_a_primary_that_has_missed_windows_commits_the_standby_s(plane, message_types):
    release_messages = plane.withhold_messages(PRIMARY, lambda message: isinstance(message, message_types))
    plane.run_windows(12.4)
    release_messages()
    plane.run_windows(5)
    check_states(list(plane.results))
    assert not plane.results[-1].provisional and set(list_state_sums(plane.results[-1])) == {WHOLE_SUM}


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_late_or_dead_primary_is_sent_no_input_and_few_acknowledgements(plane, is_dead):
    """Inputs on a slow link would delay the acknowledgements, and so the primary's next commits."""
    release_messages = plane.withhold_messages(STANDBY, lambda message: isinstance(message, StateRecords))
    if is_dead:
        plane.disconnect_worker(PRIMARY)
    plane.delivered.clear()
    plane.run_windows(60)
    assert len(plane.list_delivered(StateAcknowledgements)) <= MAX_LISTED_INPUTS
    release_messages()
    plane.run_windows(3)
    messages = plane.list_delivered(StateAcknowledgements)
    assert messages and not any(item.better_input for message in messages for item in message.acknowledgements)
    check_states(list(plane.results))


@pytest.mark.parametrize("failed_slots", [[], [LEAF_SLOTS[1]], [SECONDARY_LEAF_SLOTS[1]]])
def test_the_primary_s_late_commits_replace_the_provisional_ones_without_a_snapshot(plane, failed_slots):
    snapshot_count = plane.count_records(SnapshotRecord)
    for slot in failed_slots:
        plane.disconnect_worker(slot)
    release_messages = plane.withhold_messages(STANDBY, lambda message: isinstance(message, StateRecords))
    plane.run_windows(12)
    assert plane.results[-1].provisional
    release_messages()
    plane.run_windows(5)
    assert plane.get_log(PRIMARY).head == plane.get_log(STANDBY).head
    assert plane.count_records(SnapshotRecord) == snapshot_count
    plane.disconnect_worker(PRIMARY)
    plane.run_windows(5)
    check_states(list(plane.results))
    assert None not in list_state_sums(plane.results[-1])


def test_a_result_stays_provisional_if_the_standby_has_evaluated_a_later_window_on_another_state(plane):
    """The standby acknowledges the state of window 14 after it has evaluated 15, and then both are cut off."""
    plane.disconnect_worker(LEAF_SLOTS[1])
    release_records = plane.withhold_messages(STANDBY, lambda message: isinstance(message, StateRecords))
    plane._filter_message = lambda message: None if is_lost(message) else message
    lost_windows = {STANDBY + 1: {14}, PRIMARY + 1: set(range(15, 30))}

    def is_lost(message):
        return isinstance(message, Partials) and message.window - 10 * WINDOW in lost_windows[message.incarnation]

    plane.run_windows(6.5)
    lost_windows[STANDBY + 1].add(15)
    acknowledgement_count = len(plane.list_delivered(StateAcknowledgements))
    release_records()
    plane.run_windows(5)
    assert len(plane.list_delivered(StateAcknowledgements)) > acknowledgement_count
    results = {get_window(result): result for result in plane.results}
    assert (is_secondary(results[14]), is_secondary(results[15])) == (False, True)
    assert results[15].payload["state"][: len(results[14].payload["state"])] != results[14].payload["state"]
    assert results[14].provisional
    check_states(list(plane.results))
