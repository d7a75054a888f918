"""The `refused` field of a report."""

import json
from itertools import groupby

import numpy as np
import pytest

from ridethrough.gateway.connectors.http import refused_ranges
from ridethrough.gateway.formats.readings import EXPIRED, SHED, UNKNOWN


@pytest.mark.parametrize("max_count", [1, 7, 10_000])
@pytest.mark.parametrize("row_count", [0, 1, 2, 9, 10, 100, 1234])
def test_ranges_have_the_skipped_rows_and_those_with_a_refusal(monkeypatch, row_count, max_count):
    monkeypatch.setattr(refused_ranges, "MAX_REFUSED_RANGES", max_count)
    for seed in range(20):
        random = np.random.default_rng(seed)
        sources = random.choice([0, 1, 2, UNKNOWN, SHED, EXPIRED], row_count).astype(np.int32)
        is_refused = sources < UNKNOWN
        outcomes = random.choice([0, 0, 1, 254], np.count_nonzero(~is_refused) * (seed % 2)).astype(np.uint8)
        if len(outcomes):
            is_refused[~is_refused] = outcomes > 0
        runs = [list(rows) for key, rows in groupby(range(row_count), is_refused.__getitem__) if key]
        encoded = refused_ranges.encode_refused_ranges(sources, outcomes)
        assert json.loads(bytes(encoded)) == [[rows[0], rows[-1] + 1] for rows in runs[:max_count]]
