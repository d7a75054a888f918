"""The work that a lagging redundant producer has in addition to its input."""

from unittest import mock

import numpy as np
import pytest

from ridethrough.client.producer.router import Router
from ridethrough.transport.batches import decode_raw_readings
from ridethrough.transport.messages import Batch
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline

SOURCE_COUNT, TICK_COUNT, LAG_TICKS = 100, 60, 5


def run_lagging_pair():
    """Give both producers the same readings, at 10 ticks a second."""
    pair = ProducerPair(make_pipeline(1, SOURCE_COUNT))
    for tick in range(TICK_COUNT):
        pair.run_until(tick / 10 + 0.01)
        for producer, lag in zip(pair.producers, (0, LAG_TICKS), strict=True):
            timestamps = np.full(SOURCE_COUNT, WINDOW * 10**9 + (tick - lag) * 10**8)
            producer.sealer.add_readings(np.arange(SOURCE_COUNT), timestamps, np.ones(SOURCE_COUNT), 0, pair.now.wall)
    return pair


def test_a_producer_routes_the_sources_of_conflicts_once_for_each_epoch():
    def count_lookups(router, *arguments):
        with mock.patch.object(router, "_find_receivers", wraps=router._find_receivers) as find_receivers:
            sources = find_routed_sources(router, *arguments)
        counts.append(find_receivers.call_count)
        return sources

    counts, find_routed_sources = [], Router._find_routed_sources
    with mock.patch.object(Router, "_find_routed_sources", count_lookups):
        run_lagging_pair()
    assert len(counts) > 10 and sum(counts) <= 2


@pytest.mark.xfail(reason="H111: a lag sends equal readings raw in every window", raises=AssertionError, strict=True)
def test_a_lag_does_not_make_redundant_producers_send_most_of_their_readings_raw():
    batches = [batch for batch in run_lagging_pair().list_delivered(Batch) if batch.raw]
    assert sum(len(decode_raw_readings(batch.raw)[0]) for batch in batches) < SOURCE_COUNT * TICK_COUNT / 2
