import numpy as np
import pytest

from ridethrough.client.buffer import WindowBuffer

SOURCE_COUNT, METRIC_COUNT = 12, 2


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("max_run_length", [2, 300])
@pytest.mark.parametrize("seed", range(4))
def test_removed_readings_are_ordered_by_rank_metric_and_arrival_whenever_they_were_sorted(
    seed, max_run_length, column_count
):
    rng, buffer, buffered = np.random.default_rng(seed), WindowBuffer(), []
    for _ in range(60):
        sources = rng.integers(SOURCE_COUNT, size=6).repeat(rng.integers(1, max_run_length + 1, 6))
        metric, readings = int(rng.integers(METRIC_COUNT)), rng.random((len(sources), column_count))
        buffered += [(source, metric, row) for source, row in zip(sources.tolist(), readings.tolist(), strict=True)]
        buffer.append_readings(sources, metric, readings)
        ranks = rng.permutation(SOURCE_COUNT)
        if rng.random() < 0.3:
            buffer.sort_readings(ranks, METRIC_COUNT)
        if rng.random() < 0.3:
            is_selected = rng.random(SOURCE_COUNT) < rng.choice([0, 0.5, 1])
            runs = buffer.remove_sources(is_selected, ranks, METRIC_COUNT)
            columns = (runs.sources.repeat(runs.lengths), runs.metrics.repeat(runs.lengths), runs.readings.tolist())
            expected = sorted((row for row in buffered if is_selected[row[0]]), key=lambda row: (ranks[row[0]], row[1]))
            assert list(zip(*columns, strict=True)) == expected
            assert len(runs.sources) == len({row[:2] for row in expected})
            buffered = [row for row in buffered if not is_selected[row[0]]]
        assert buffer.reading_count == len(buffered)
