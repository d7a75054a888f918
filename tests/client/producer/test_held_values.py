import numpy as np
import pytest

from ridethrough.model.pipeline import Source
from tests.client.producer.harness import ProducerPair
from tests.pipelines import make_pipeline


@pytest.fixture
def pair():
    source = Source("sub-0", rate=5, metrics=("power",), hold_ms=4000)
    pair = ProducerPair(make_pipeline(1, 1, metrics=("power", "frequency"), sources=(source,)))
    pair.run_until(0.5)
    for index in range(2):
        pair.add_readings(index, 0, {100: 10, 500: 20})
    return pair


def describe_result(result):
    return result and (result.metrics["power"].count, result.metrics["power"].total, result.to_dict()["held"])


def test_the_last_value_is_held_until_it_is_hold_ms_old_also_after_the_leaf_moves(pair):
    assert describe_result(pair.wait_for_result(0)) == (2, 15, [])
    pair.assign_operators([1] * 3)
    results = [pair.wait_for_result(window) for window in range(1, 5)]
    assert list(map(describe_result, results)) == [(0, 20, ["sub-0"])] * 3 + [None]
    power = results[0].metrics["power"]
    assert (results[0].coverage, results[0].below_rate, power.sum, power.mean) == (1, [], 0, None)
    assert results[0].latency_ms < 400 and results[0].metrics["frequency"].total == 0


def test_a_cut_off_producers_held_value_loses_to_a_reading_and_to_a_newer_value(pair):
    pair.run_until(1.5)
    pair.add_readings(1, 0, {1500: 40})
    pair.set_watermark(3, producer_index=0)  # so that its copies arrive first
    assert describe_result(pair.wait_for_result(1)) == (1, 40, [])
    assert describe_result(pair.wait_for_result(2)) == (0, 40, ["sub-0"])


def test_a_held_value_survives_one_of_two_producers(pair):
    del pair.producers[0]
    assert describe_result(pair.wait_for_result(2)) == (0, 20, ["sub-0"])


def test_a_late_change_replaces_the_held_value(pair):
    pair.run_until(2.5)
    assert pair.add_readings(0, 0, {1900: 40}).late == 1
    assert describe_result(pair.wait_for_result(2)) == (0, 40, ["sub-0"])


def test_no_value_is_held_across_a_gap(pair):
    pair.run_until(1.5)
    for producer in pair.producers:
        producer.sealer.declare_gap(int(pair.now.wall * 1e9), np.arange(1), pair.now.wall)
    assert pair.wait_for_result(2) is None


def test_a_metric_that_the_source_does_not_declare_is_refused(pair):
    assert pair.add_readings(0, 0, {500: 50}, metric=1).unknown == 1


@pytest.mark.parametrize("update_time", [0.6, 1.6])
def test_a_held_value_survives_an_update_of_the_metrics(pair, update_time):
    pair.run_until(update_time)
    source = Source("sub-0", rate=5, metrics=("power",), hold_ms=4000)
    pair.update_pipeline(make_pipeline(1, 1, metrics=("voltage", "frequency", "power"), sources=(source,)))
    assert describe_result(pair.wait_for_result(2)) == (0, 20, ["sub-0"])
