import math

import numpy as np
import pytest

from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline


@pytest.mark.parametrize("values", [(1, math.nan), (1,), (math.nan, math.nan)])
def test_a_source_with_a_null_or_absent_metric_is_incomplete(values):
    pair = ProducerPair(make_pipeline(1, 3, metrics=("power", "frequency")))
    for tick in range(20):
        pair.run_until(tick / 10 + 0.01)
        for source, by_metric in enumerate(((1, 1), values)):
            for metric, value in enumerate(by_metric):
                pair.add_readings(0, source, {100 * tick: value}, metric)
    assert pair.wait_for_result(0).missing_reasons == {"sub-1": "incomplete", "sub-2": "silent"}


@pytest.mark.parametrize(("window_ms", "deadline_ms"), [(50, 1000), (100, 1000), (200, 200)])
def test_a_silent_leaf_is_reported_in_every_short_window(window_ms, deadline_ms):
    pair = ProducerPair(make_pipeline(2, 1, window_ms=window_ms, deadline_ms=deadline_ms))
    pair.assign_operators([0, 1, 0, 0])
    sealer = pair.producers[0].sealer
    for end_ms in range(window_ms, 3000, window_ms):
        pair.run_until(end_ms / 1000)
        pair.add_readings(0, 0, {end_ms - window_ms: 1})
        sealer.advance_watermark(WINDOW * 10**9 + end_ms * 10**6, np.arange(2), pair.now.wall)
    assert len(pair.results) > 10 and {result.missing_reasons["sub-1"] for result in pair.results} == {"silent"}
