import json

import pytest

from ridethrough.operators.testing import OperatorHarness


class RunningSum:
    def __init__(self, context):
        self.total = 0.0

    def evaluate_window(self, window):
        return self.total + window.readings["value"].values.sum()

    def commit_window(self, window):
        self.total += window.readings["value"].values.sum()

    def encode_state(self):
        return json.dumps(self.total).encode()

    def restore_state(self, state):
        self.total = json.loads(state)


class IncompleteRestore(RunningSum):
    def restore_state(self, state):
        self.total = 0.0


class MutatingEvaluation(RunningSum):
    def evaluate_window(self, window):
        self.commit_window(window)
        return self.total


def test_each_window_is_committed_once():
    harness = OperatorHarness(RunningSum, ["a", "b"])
    assert [harness.run_window({"b": [1, 2], "a": [4]}).payload for _ in range(3)] == [7, 14, 21]


@pytest.mark.parametrize(("kind", "message"), [(IncompleteRestore, "restored"), (MutatingEvaluation, "second")])
def test_a_violation_of_the_contract_is_reported(kind, message):
    harness = OperatorHarness(kind, ["a"])
    with pytest.raises(AssertionError, match=message):
        for _ in range(3):
            harness.run_window({"a": [1]})


def test_readings_are_split_by_metric_and_ordered_by_source():
    def list_readings(window):
        return {metric: [item.sources, item.timestamps, item.values] for metric, item in window.readings.items()}

    harness = OperatorHarness(list_readings, ["a", "b"], metrics=["p", "q"], window_ms=100)
    payload = harness.run_window({"b": [[1, 2], [3, 4]], "a": [[5], [6]]}).payload
    columns = [[0, 1, 1], [0, 0, 50_000_000]]
    assert payload == {"p": [*columns, [5, 1, 2]], "q": [*columns, [6, 3, 4]]}


def test_modifying_an_input_does_not_affect_the_next_call():
    def add_mean(window):
        window.inputs["north"].payload["sum"] += window.inputs["north"].metrics["value"].mean
        return window.inputs["north"].payload

    harness = OperatorHarness(add_mean, ["a", "b"], inputs={"north": ["a"], "south": ["b"]})
    assert harness.run_window({"a": [1, 3]}, {"north": {"sum": 1}}).payload == {"sum": 3}
