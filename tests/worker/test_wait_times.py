"""A leaf's wait for other producers costs a slow consumer no window, and its early evaluation changes no result."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import execution
from ridethrough.transport.messages import Partials
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

WINDOWS = range(4, 12)


class SumRecorder:
    """Its payload is the sum of each committed window and of the current one."""

    def __init__(self, context):
        self._sums = {}

    def evaluate_window(self, window):
        values = [item.metrics["value"].sum for item in window.inputs.values()] or window.readings["value"].values
        return self._sums | {str(window.window_start_ms // 1000 - WINDOW): float(sum(values))}

    def commit_window(self, window):
        self._sums = self.evaluate_window(window)

    def encode_state(self):
        return json.dumps(self._sums).encode()

    def restore_state(self, state):
        self._sums = json.loads(state)


@pytest.fixture(autouse=True)
def install_kind(monkeypatch):
    monkeypatch.setattr(execution, "load_kind", lambda _: SumRecorder)


def create_model(name, seconds, **fields):
    return Operator(name, "model", 1, parameters={"evaluation_seconds": seconds}, **fields)


AGGREGATE = [Operator("root", "aggregate", 1, ("sub-0",))]
GRAPHS = {
    "consumer": lambda names: [Operator("leaf", "aggregate", 1, names), create_model("root", 0.4, inputs=("leaf",))],
    "raw_leaf": lambda names: [create_model("root", 0.4, sources=names)],
    "chain": lambda names: [
        *(Operator(name, "aggregate", 1, (name,)) for name in names),
        Operator("zone", "aggregate", 1, inputs=names),
        create_model("first", 0.2, inputs=("zone",)),
        create_model("root", 0.2, inputs=("first",)),
    ],
}


def run_senders(routes, graph="consumer", crash_tick=None, **options):
    """`routes[source](tick)` maps each producer of that reading, 2**(tick % 10), to its lag in ticks."""
    names = tuple(f"sub-{index}" for index in range(len(routes)))
    operators = tuple(GRAPHS[graph](names) if graph else AGGREGATE)
    pipeline = make_pipeline(1, len(routes), operators=operators, outputs=(Output("root", 1.0),))
    plane = DataPlane(pipeline, worker_count=2, producer_count=2, **options)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([index % 2 for index in range(len(operators))])
    schedule = {}
    for source, tick in np.ndindex(len(routes), 130):
        for index, lag in routes[source](tick).items():
            schedule.setdefault(10 * (tick + lag) + 1, []).append((index, source, tick))
    for step in range(1300):
        plane.run_at(step / 100)
        if crash_tick and step == 10 * crash_tick:
            plane.producers.pop()
        for index, source, tick in schedule.get(step, ()):
            columns = np.array([source]), np.array([WINDOW * 10**9 + tick * 10**8]), np.array([2.0 ** (tick % 10)])
            producers[index].sealer.add_readings(*columns, 0, plane.now.wall, True)
    return {result.window_start_ms // 1000 - WINDOW: result for result in results if result.on_time}


def list_sums(results):
    """Return the sum of each of WINDOWS, which must also be the one that the operator has seen and committed."""
    sums = {window: result.metrics["value"].sum for window, result in results.items()}
    for window, result in results.items():
        assert result.payload[str(window)] == sums[window]
        assert all(result.payload[str(other)] == sums[other] for other in sums if other < window)
    return [sums.get(window) for window in WINDOWS]


def route_single(tick):
    return {0: 0}


def route_alternating(tick):
    return {tick // 5 % 2: 0} if tick % 5 == 1 else {}


def route_stalling(tick):
    return {1: 8} if tick == 78 else route_alternating(tick)


def route_redundant(tick):
    return {0: 0} if tick % 10 == 3 or tick >= 65 else {0: 0, 1: 0}


def route_lossy(tick):
    return {1: 0} if tick % 10 == 1 and tick < 60 else route_redundant(tick)


def route_lagging(tick):
    return {0: 0, 1: 5}


@pytest.mark.parametrize("graph", GRAPHS)
@pytest.mark.parametrize("source_count", [1, 3])
@pytest.mark.parametrize(
    ("route", "crash_tick", "expected_sum"),
    [(route_alternating, None, 66), (route_redundant, 65, 1023), (route_lossy, 65, 1023), (route_lagging, None, 1023)],
)
def test_a_leaf_leaves_time_for_a_slow_consumer(route, crash_tick, expected_sum, source_count, graph):
    results = run_senders([route] * source_count, graph, crash_tick)
    assert list_sums(results) == [source_count * expected_sum] * len(WINDOWS)


def test_a_copy_that_has_lacked_no_reading_does_not_wait_long_for_a_crashed_producer():
    results = run_senders([route_redundant], None, crash_tick=65)
    assert all(results[window].metrics["value"].sum == 1023 and results[window].latency_ms <= 600 for window in WINDOWS)


@pytest.mark.parametrize("graph", GRAPHS)
def test_a_wrong_prediction_reaches_no_result_and_no_state(graph):
    results = run_senders([route_stalling], graph)
    assert list_sums(results) == [66, 66, 66, None, None, 66, 66, 66]
    assert results[11].payload.get("7") in (None, 66 + 256)


def test_a_part_that_keeps_growing_causes_no_early_evaluation():
    partials = []

    def record_partials(message):
        partials.extend(message.partials if isinstance(message, Partials) else ())
        return message

    run_senders([lambda tick: {1: 6} if tick % 2 else {0: 0}], filter_message=record_partials)
    assert {partial.prediction is None for partial in partials} == {True}


def test_the_prediction_of_one_source_does_not_risk_the_result_of_many():
    results = run_senders([route_stalling] + [route_single] * 40)
    assert all(len(results[window].covered) >= 40 for window in WINDOWS)


def test_a_prediction_that_keeps_being_confirmed_is_preferred_to_a_smaller_input():
    results = run_senders([route_alternating] + [route_single] * 3)
    assert [results[window].metrics["value"].sum for window in range(6, 12)] == [3 * 1023 + 66] * 6


@pytest.mark.xfail(
    reason="H94: only one evaluation fits, so it takes the certain input", raises=AssertionError, strict=True
)
def test_a_slow_consumer_covers_one_waiting_source_among_many():
    results = run_senders([route_alternating] + [route_single] * 40)
    assert results[WINDOWS[-1]].coverage == 1


def test_a_worker_that_ignores_predictions_gets_the_same_inputs():
    def drop_predictions(message):
        if not isinstance(message, Partials):
            return message
        return replace(message, partials=[replace(partial, prediction=None) for partial in message.partials])

    sums = list_sums(run_senders([route_lossy], crash_tick=65, filter_message=drop_predictions))
    assert sums == [1023, 1023, None, None, 1023, 1023, 1023, 1023]
