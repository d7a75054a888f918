import msgspec
import pytest

from ridethrough.transport.messages import ACTIVATION_PERIOD, Checkpoint
from ridethrough.worker.baselines import CHECKPOINT_BYTES_PER_WINDOW, BaselineStore
from tests.epochs import make_state, make_view, replace_epoch_fields

WINDOW = 100
FAILED_INCARNATION = 999
HOLDER_INCARNATION = 998


def make_store(layout, size, incarnation=FAILED_INCARNATION):
    store = BaselineStore()
    store.store_checkpoint(Checkpoint(layout.schema_digest, "classifier", incarnation, WINDOW, 1, 0, bytes(size)))
    return store


@pytest.mark.parametrize(("size_factor", "expected_interval"), [(1, 1), (4, 4), (20, 10)])
def test_checkpoint_interval_grows_with_its_size(size_factor, expected_interval):
    layout = make_view(make_state()).layout
    store = make_store(layout, size_factor * CHECKPOINT_BYTES_PER_WINDOW)
    assert not store.is_checkpoint_due(layout, "classifier", WINDOW + expected_interval - 1)
    assert store.is_checkpoint_due(layout, "classifier", WINDOW + expected_interval)


@pytest.mark.parametrize(("size_factor", "expected_counts"), [(1, [1, 1]), (4, [1, 0])])
def test_only_a_small_checkpoint_is_transferred_again(size_factor, expected_counts):
    view = make_view(make_state())
    store = make_store(view.layout, size_factor * CHECKPOINT_BYTES_PER_WINDOW)
    counts = []
    for now in (0, 10):
        store.schedule_transfers(view.record, HOLDER_INCARNATION, now)
        counts.append(len(store.collect_transfers(now + 5)))
    assert counts == expected_counts


@pytest.mark.parametrize(
    ("size_factor", "cause", "expected_time"), [(1, "failure", 0), (4, "failure", ACTIVATION_PERIOD), (4, "leave", 0)]
)
def test_only_a_large_transfer_waits_for_the_replay_and_no_epoch_postpones_it(size_factor, cause, expected_time):
    view = make_view(make_state())
    store = make_store(view.layout, size_factor * CHECKPOINT_BYTES_PER_WINDOW)
    for now in (0, 0.5):
        store.schedule_transfers(replace_epoch_fields(view.record, cause=cause), HOLDER_INCARNATION, now)
    assert store.next_transfer_time == expected_time
    assert [len(store.collect_transfers(expected_time + offset)) for offset in (-0.01, 0, 1)] == [0, 1, 0]


def test_after_a_planned_move_only_the_previous_worker_sends_a_large_checkpoint():
    view = make_view(make_state())
    epoch = view.record.epoch
    previous = epoch.incarnations.item(epoch.operator_slots[view.layout.outputs["classifier"]] - 1)
    for incarnation, expected_count in ((previous, 1), (HOLDER_INCARNATION, 0)):
        store = make_store(view.layout, 4 * CHECKPOINT_BYTES_PER_WINDOW, previous)
        store.schedule_transfers(view.record, incarnation, 0)
        assert len(store.collect_transfers(0)) == expected_count


def test_a_planned_move_does_not_wait_for_the_ranks_of_other_classifiers():
    view = make_view(make_state())
    epoch, specs = view.record.epoch, view.layout.specs
    operator = view.layout.outputs["classifier"]
    spec = specs.pop(operator)
    specs.update({0: msgspec.structs.replace(spec, name="other"), operator: spec})
    previous = epoch.incarnations.item(epoch.operator_slots[operator] - 1)
    store = make_store(view.layout, 4 * CHECKPOINT_BYTES_PER_WINDOW, previous)
    store.schedule_transfers(view.record, previous, 0)
    assert store.next_transfer_time == 0
