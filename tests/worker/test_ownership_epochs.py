"""An epoch that changes only owners continues the computations of the previous one."""

from unittest import mock

import pytest

from ridethrough.transport.messages import RecordFrame, RowFrame
from ridethrough.worker.dataflow.tables import core
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline

SOURCE_COUNT = 40


def run_claims(pair, on_tick=lambda tick: None):
    """Send source 0 in each of 40 ticks of 100 ms, while the second producer claims another source in each."""
    for tick in range(40):
        pair.run_until(tick / 10 + 0.05)
        on_tick(tick)
        pair.add_readings(0, 0, {100 * tick: 1})
        pair.add_readings(1, max(tick, 1), {100 * tick: 0})
        if tick % 10 == 0:
            pair.set_watermark(tick // 10, producer_index=1)
    pair.run_until(4.5)


def test_ownership_epochs_cause_no_activation_replay_or_recomputation():
    pair = ProducerPair(make_pipeline(1, SOURCE_COUNT))
    pair.assign_operators([1, 0, 0])
    placement = pair.record.epoch.number
    with mock.patch.object(core, "compile_tables", side_effect=AssertionError):
        run_claims(pair)
    assert pair.record.epoch.number > placement + 10
    assert {message.epoch for message in pair.list_delivered(RecordFrame) if message.window > WINDOW} == {placement}
    windows = [
        frame.window for frame in pair.list_delivered(RowFrame) if frame.rows and frame.owner == pair.producers[0].owner
    ]
    assert len(windows) == len(set(windows)) == 3
    assert [(result.metrics["value"].sum, result.on_time) for result in pair.results] == [(10, True)] * 3
    epochs = [result.epoch for result in pair.results]
    assert epochs == sorted(set(epochs)) and placement < epochs[0] and epochs[-1] <= pair.record.epoch.number


def test_ownership_epochs_do_not_end_the_draining_of_a_previous_placement():
    def drop_new_partials(message):
        return None if isinstance(message, RecordFrame) and message.epoch > placement else message

    pair = ProducerPair(make_pipeline(1, SOURCE_COUNT), filter_message=drop_new_partials)
    placement = pair.record.epoch.number
    run_claims(pair, lambda tick: tick == 10 and pair.assign_operators([0, 1, 1]))
    assert pair.record.epoch.number > pair.record.epoch.placement.number + core.MAX_DRAINING_COMMITS
    assert [result.metrics["value"].sum for result in pair.results] == [10, 10]


@pytest.mark.parametrize("node_type", ["worker", "subscriber"])
def test_a_node_that_skips_the_epoch_of_a_placement_joins_its_computation(node_type):
    pair = ProducerPair(make_pipeline(1, SOURCE_COUNT))
    node = pair.workers["localhost:1"] if node_type == "worker" else pair._subscribers[0]
    with mock.patch.object(node, "handle_message"):
        pair.assign_operators([0, 1, 1])
    run_claims(pair)
    assert [result.metrics["value"].sum for result in pair.results] == [10] * 3
    assert [result.cluster for result in pair.results][1:] == ["c1"] * 2  # window 0 drains
