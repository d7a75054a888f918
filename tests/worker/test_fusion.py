import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.subscriber.delivery import ResultSelector
from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.fused_graph import fuse_operators
from ridethrough.model.pipeline import Operator, Output
from ridethrough.transport.messages import Attach, RecordFrame, Stage, Subscribe
from ridethrough.transport.node import Instant
from tests.dataplane import DataPlane, make_row_frame
from tests.epochs import RecordingLink, RecordingNetwork, make_state, make_view
from tests.launchers import create_dataflow
from tests.pipelines import make_inventory, make_pipeline

WINDOW = 1000


@pytest.fixture(scope="module")
def view():
    """Five leaves of two sources on one worker. Leaf 1 is an output, and the classifier reads only leaf 3."""
    pipeline = make_pipeline(leaf_count=5)
    operators = (*pipeline.operators[:-1], replace(pipeline.operators[-1], inputs=("leaf-3",)))
    pipeline = replace(pipeline, operators=operators, outputs=(*pipeline.outputs, Output("leaf-1")))
    return make_view(make_state(pipeline, make_inventory(1, 1)))


def compute_root_partial(view, frames):
    """Send one reading of 2 ** source for each source of each frame, and return the root's last partial."""
    dataflow, subscriber = create_dataflow(1, RecordingNetwork()), RecordingLink()
    dataflow.activate_epoch(view.record, 0, Instant(0, WINDOW))
    for message in (Attach(2), Subscribe(1, "grid", ("root",))):
        dataflow.handle_message(subscriber, message, Instant(0, WINDOW))
    for step in range(8):
        now = Instant(1 + step / 10, WINDOW + 1 + step / 10)
        if step < len(frames):
            sources = np.array(frames[step], "<i4")
            dataflow.tables.accept_rows(make_row_frame(view.graph, WINDOW, sources, 2.0**sources), now)
        dataflow.expire_windows(now)
        dataflow.advance(now)
    *_, frame = (message for message in subscriber.messages if isinstance(message, RecordFrame))
    return RecordDecoder(view.record, view.deployment).decode_records(frame.records)[0]


def test_only_leaves_that_nobody_observes_separately_are_fused(view):
    groups = fuse_operators(view.graph, view.record.epoch.operator_slots).groups
    assert groups[:6].tolist() == [5, 1, 5, 3, 5, 5]


def test_a_group_counts_each_source_once_and_completes_its_consumer(view):
    partial = compute_root_partial(view, [[8, 0, 2, 5], [5, 9, 6, 1], [3, 4, 7, 0]])
    assert (partial.stage, len(partial.summary.covered)) == (Stage.COMPLETE, 10)
    assert partial.summary.moments[0][:6] == pytest.approx((10, 1023, 1, 512, 10 * np.var(2.0 ** np.arange(10)), 1023))


def test_a_silent_leaf_of_a_group_is_reported_as_silent_and_not_as_cut_off(view):
    selector = ResultSelector("root", 1.0)
    selector.add_candidate(view, WINDOW, compute_root_partial(view, [[0, 1, 2, 3, 6, 7, 8, 9]]))
    (result,), _ = selector.collect_results(WINDOW + 2)
    assert result.missing_reasons == {"sub-4": "silent", "sub-5": "silent"}


def make_tree(parents, classifier_input=0):
    """`parents` is the consumer of each operator but the root. Leaves come first, and leaf N has only source N."""
    pipeline = make_pipeline(min(parents), 1)
    operators = list(pipeline.operators[:-2])
    for index in range(len(operators), len(parents) + 1):
        inputs = tuple(operators[child].name for child, parent in enumerate(parents) if parent == index)
        operators.append(
            Operator("root" if index == len(parents) else f"inner-{index}", "aggregate", 10, inputs=inputs)
        )
    classifier = replace(pipeline.operators[-1], inputs=(operators[classifier_input].name,))
    return replace(pipeline, operators=(*operators, classifier))


def run_window(pipeline, slots, failed_slot=None):
    plane = DataPlane(pipeline, 3)
    plane.workers.pop(f"localhost:{failed_slot}", None)
    plane.assign_operators(slots)
    plane.send_readings(range(len(pipeline.sources)), 2.0 ** np.arange(len(pipeline.sources)))
    plane.set_watermark(1)
    for step in range(1 if failed_slot is None else 28):
        plane.run_at(1 + 0.03 * step)
    return plane


def test_operators_that_feed_one_group_send_one_partial():
    # Each of the leaves 0 to 2 has its own chain of two aggregates, and each level has its own worker.
    plane = run_window(make_tree([3, 4, 5, 6, 7, 8, 9, 9, 9], 9), [0, 0, 0, 1, 1, 1, 2, 2, 2, 2, 2])
    frames = plane.list_delivered(RecordFrame)
    assert [[partial.operator for partial in plane.decode_partials(frame)] for frame in frames] == [[0], [3]]
    assert plane.get_root_partial().stage == Stage.COMPLETE


@pytest.mark.parametrize("seed", range(40))
def test_a_failed_worker_cuts_exactly_the_sources_whose_path_crosses_it(seed):
    rng, leaf_count, parents = np.random.default_rng(seed), 12, {}
    roots = list(range(leaf_count))
    while len(roots) > 1:
        parent, input_count, roots = max(roots) + 1, rng.integers(1, 4), rng.permutation(roots).tolist()
        parents |= dict.fromkeys(roots[:input_count], parent)
        roots = [*roots[input_count:], parent]
    pipeline = make_tree([parents[index] for index in range(len(parents))], rng.integers(len(parents)))
    slots = [*rng.choice(3, len(parents), p=(0.5, 0.42, 0.08)), 0, 0]

    def is_connected(operator):
        return slots[operator] != 2 and (operator not in parents or is_connected(parents[operator]))

    partial = run_window(pipeline, slots).get_root_partial()
    assert (partial.stage, partial.summary.moments[0][1]) == (Stage.COMPLETE, 2**leaf_count - 1)
    partial = run_window(pipeline, slots, failed_slot=2).get_root_partial()
    assert (list(partial.summary.covered) if partial else []) == list(filter(is_connected, range(leaf_count)))
