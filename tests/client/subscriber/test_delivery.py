import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.subscriber.delivery import ResultSelector
from ridethrough.model.data.summary import Provenance, Summary
from ridethrough.model.pipeline import Source
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.transport.messages import Partial, Stage
from tests.epochs import apply_change, make_state, make_view
from tests.pipelines import make_pipeline
from tests.table_plane import compile_version, make_views


@pytest.fixture(scope="module")
def views():
    state = make_state()
    return make_view(state), make_view(apply_change(state, MembershipChange(failed=[1])))


def offer_result(selector, view, window, sources, sequence=1):
    partial = Partial(view.graph.outputs["root"], sequence, Stage.PARTIAL, Summary(BitMap(sources), BitMap()))
    selector.add_candidate(view, window, partial)


def collect_results(selector, wall_time):
    results, _ = selector.collect_results(wall_time)
    return [(item.window_start_ms // 1000, item.epoch, list(item.covered), item.skipped_windows) for item in results]


def test_an_incomplete_window_is_delivered_from_its_best_single_epoch_before_the_deadline(views):
    selector = ResultSelector("root", 1.0)
    offer_result(selector, views[0], 100, [0, 1])
    offer_result(selector, views[1], 100, [3], sequence=2)
    offer_result(selector, views[1], 100, [2], sequence=1)
    assert collect_results(selector, 101.8) == []
    assert collect_results(selector, 101.95) == [(100, 3, [3], 0)]
    offer_result(selector, views[1], 100, range(4), sequence=3)
    assert collect_results(selector, 101.96) == []


def test_min_coverage_delivers_early(views):
    selector = ResultSelector("root", 0.85)
    offer_result(selector, views[0], 100, [1, 2, 3])
    assert collect_results(selector, 101.0) == [(100, 2, [1, 2, 3], 0)]


def test_epochs_never_decrease_and_skipped_windows_are_reported(views):
    selector = ResultSelector("root", 1.0)
    for window, view in ((100, views[1]), (101, views[0]), (102, views[1])):
        offer_result(selector, view, window, range(4))
    assert collect_results(selector, 101.0) == [(100, 3, [0, 1, 2, 3], 0)]
    assert collect_results(selector, 103.0) == [(102, 3, [0, 1, 2, 3], 1)]


@pytest.mark.parametrize("covered_count", [10, 20, 93])
def test_coverage_equal_to_min_coverage_delivers_early(covered_count):
    pipeline = make_pipeline(2, 50, sources=tuple(Source(f"sub-{index}") for index in range(100)))
    selector = ResultSelector("root", covered_count / 100)
    offer_result(selector, make_view(make_state(pipeline)), 100, range(covered_count))
    assert collect_results(selector, 101.0) == [(100, 2, list(range(covered_count)), 0)]


@pytest.mark.parametrize("order", [(1, 2), (2, 1)])
def test_an_empty_partial_withdraws_its_predecessor_in_either_order_of_arrival(views, order):
    selector = ResultSelector("root", 1.0)
    for sequence in order:
        offer_result(selector, views[0], 100, [0] if sequence == 1 else [], sequence)
        assert collect_results(selector, 101.1) == []
    assert collect_results(selector, 101.95) == []
    offer_result(selector, views[0], 101, range(4))
    assert collect_results(selector, 102.0) == [(101, 2, [0, 1, 2, 3], 0)]


@pytest.mark.parametrize("min_coverage", [0.5, 1.0])
@pytest.mark.parametrize(("inputs", "is_delivered"), [(("root", "leaf-0"), False), (("leaf-0", "leaf-1"), True)])
def test_a_classifier_with_overlapping_inputs_waits_for_all_of_them(inputs, is_delivered, min_coverage):
    pipeline = make_pipeline()
    operators = (*pipeline.operators[:-1], replace(pipeline.operators[-1], inputs=inputs))
    view = make_view(make_state(replace(pipeline, operators=operators)))
    selector, summary = ResultSelector("classifier", min_coverage), Summary(BitMap(range(4)), BitMap())
    result_counts = []
    for sequence, stage in enumerate((Stage.PARTIAL, Stage.COMPLETE), 1):
        selector.add_candidate(view, 100, Partial(view.graph.outputs["classifier"], sequence, stage, summary))
        result_counts.append(len(collect_results(selector, 101.0)))
    assert result_counts == [is_delivered, not is_delivered]


@pytest.mark.parametrize(
    ("primary_sources", "is_provisional", "expected"),
    [(range(4), False, (0, False)), (range(4), True, (0, True)), ([0], False, (1, True)), ([], False, (1, True))],
)
def test_a_provisional_result_of_the_standby_epoch_is_used_only_if_the_primary_is_missing_or_worse(
    primary_sources, is_provisional, expected
):
    version = compile_version(make_pipeline())
    [view] = make_views([version], [0, 1, 2, 2], [], 3, secondary_slots=np.array([0, 1, 3, 3]))
    selector, operator = ResultSelector("classifier", 1.0), view.graph.outputs["classifier"]

    def offer_partial(instance, sources, provenance):
        summary = Summary(BitMap(sources), BitMap(), provenance=provenance)
        selector.add_candidate(view, 100, Partial(instance, 1, Stage.SETTLED, summary))

    offer_partial(view.instances.get_secondary_instance(operator), range(4), Provenance(is_provisional=True))
    assert selector.collect_results(101.0) == ([], 101.9)
    offer_partial(operator, primary_sources, Provenance(is_provisional))
    [result], _ = selector.collect_results(101.9 if expected[0] else 101.1)
    assert (result.commit_epoch - result.epoch, result.provisional) == expected


@pytest.mark.parametrize(
    ("slots", "failed_operators", "is_final"), [([0, 1], (), True), ([0, -1], (), False), ([0, 1], ("leaf-1",), False)]
)
def test_a_complete_stage_waits_for_the_other_epoch_only_if_that_may_cover_more(slots, failed_operators, is_final):
    [view] = make_views(
        [compile_version(make_pipeline())], [*slots, 2, 2], [], 3, secondary_slots=np.array([0, 1, 3, 3])
    )
    selector, provenance = ResultSelector("root", 1.0), Provenance(failed_operators=failed_operators)
    summary = Summary(BitMap([0, 1]), BitMap(), provenance=provenance)
    selector.add_candidate(view, 100, Partial(view.graph.outputs["root"], 1, Stage.COMPLETE, summary))
    assert collect_results(selector, 101.0) == [(100, 3, [0, 1], 0)] * is_final
