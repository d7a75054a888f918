import msgspec
import pytest

from ridethrough.placer.dashboard import history
from ridethrough.placer.dashboard.history import RankedSource, read_ranking
from tests.placer.dashboard.harness import MonitorHarness

MOMENTS = ((4.0, 20.0, 2.0, 8.0, 0.0, 10.0, 12.0),)


def test_values_are_listed_by_window_with_their_estimate():
    harness = MonitorHarness()
    harness.deliver_window(2, moments=MOMENTS)
    harness.deliver_window(3, moments=MOMENTS, payload={"total": 11.0})
    harness.deliver_window(4, moments=MOMENTS, payload={"measured_total": 10.0, "total": None, "low": "x", "high": 3.0})
    rows = msgspec.json.decode(msgspec.json.encode(harness.root.history.list_values("value", 3000)))
    assert rows == [[4000, 5, 2, 8, 10], [5000, 5, 2, 8, 10, None, None, 3, 10]]
    assert msgspec.json.encode(harness.root.history.list_values("removed", 3000)[0]) == b"[4000,null,null,null,null]"


@pytest.mark.parametrize(("entry_count", "first"), [(10, ["sub-0"]), (2, None)])
def test_a_past_window_names_its_missing_sources_within_the_memory_limit(monkeypatch, entry_count, first):
    monkeypatch.setattr(history, "LOSS_BYTES", 10**9)
    monkeypatch.setattr(history, "MAX_LOSS_BYTES", (entry_count + 0.5) * 10**9)
    harness = MonitorHarness()
    for window, covered in enumerate([[1, 2, 3], [0, 1], [0, 1], [0, 1], range(4), [0, 1]], 2):
        harness.deliver_window(window, covered, payload="x")
    results = [harness.root.history.find_loss(end_ms) for end_ms in range(3000, 9000, 1000)]
    pair = ["sub-2", "sub-3"]
    assert [result and result.missing for result in results] == [first, pair, pair, pair, None, pair]
    assert results[-1].payload is None


def test_only_a_list_of_sources_and_values_is_a_ranking():
    assert read_ranking([{"source": "a", "value": 2}] * 500) == [RankedSource("a", 2)] * history.MAX_RANKED_SOURCES
    assert read_ranking([{"source": "a", "frequency_hz": 0.3, "amplitude": 2}]) == [RankedSource("a", 2)]
    assert [read_ranking(payload) for payload in (None, [1.5], [{"source": "a"}], {"source": "a"})] == [None] * 4
