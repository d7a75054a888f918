import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.transport.messages import PrefixBatch, SuffixBatch
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.fusion import LeafGroups
from ridethrough.worker.readings import MAX_PREFIXES_PER_SOURCE, WindowReadings, decode_batch
from tests.pipelines import make_layout


@pytest.fixture(scope="module")
def layout():
    return make_layout(1, 4, metrics=("power", "frequency"))


def make_batch(sources, counts, values, batch_type=PrefixBatch):
    indices = (np.array(column, "<i4").tobytes() for column in (sources, counts))
    return batch_type(b"", 0, *indices, bytes(len(sources)), memoryview(np.array(values, "<f8").tobytes()), 1)


def make_segment(layout, sources, counts, values):
    return decode_batch(make_batch(sources, counts, values), layout)


@pytest.mark.parametrize("batch_type", [PrefixBatch, SuffixBatch])
@pytest.mark.parametrize(
    ("sources", "counts", "values"),
    [
        ([], [], []),
        ([4], [1, 0], [1]),
        ([-1], [1, 0], [1]),
        ([0], [1], [1]),
        ([0], [2, -1], [1]),
        ([0], [1, 1], [1]),
        ([0], [0, 0], [1]),
        ([0, 1], [2**31 - 1, 2**31 - 1, 2, 1], [1]),  # the sum is 1 in 32 bits
        ([0], [1, 0], [np.nan]),
        ([0], [1, 0], [np.inf]),
    ],
)
def test_a_segment_with_inconsistent_arrays_is_refused(layout, batch_type, sources, counts, values):
    with pytest.raises(ProtocolError, match="inconsistent arrays"):
        decode_batch(make_batch(sources, counts, values, batch_type), layout)


@pytest.mark.parametrize("field_name", ["sources", "counts", "below_rate", "readings"])
def test_a_segment_with_a_truncated_array_is_refused(layout, field_name):
    batch = make_batch([0], [1, 0], [1])
    with pytest.raises(ProtocolError, match="inconsistent arrays"):
        decode_batch(replace(batch, **{field_name: getattr(batch, field_name)[:-1]}), layout)


def test_a_suffix_that_lists_a_source_twice_is_refused(layout):
    readings, segment = WindowReadings(layout), make_segment(layout, [0, 0], [1, 1, 1, 1], [1, 2, 4, 8])
    with pytest.raises(ProtocolError, match="twice"):
        readings.add_prefix(1, segment)
        readings.add_suffix(1, segment)
    assert readings.batch_count == 0


def test_repeated_segments_count_once_and_a_source_needs_its_prefix_and_every_metric(layout):
    readings = WindowReadings(layout)
    for _ in range(2):
        readings.add_prefix(1, make_segment(layout, [3, 1, 0], [1, 1, 1, 0, 1, 0], [1, 2, 4, 8]))
    for _ in range(2):
        readings.add_suffix(1, make_segment(layout, [0, 1, 2], [0, 1, 1, 0, 1, 1], [16, 32, 64, 128]))
    summary = readings.summarize_groups(LeafGroups(layout, {0: [0]}))[0]
    assert list(summary.covered) == [0]
    assert [moments[:2] for moments in summary.moments] == [(1, 8), (1, 16)]


def test_prefixes_beyond_the_limit_are_refused(layout):
    readings, segment = WindowReadings(layout), make_segment(layout, range(4), [1, 0] * 4, [1] * 4)
    for prefix_id in range(MAX_PREFIXES_PER_SOURCE):
        readings.add_prefix(prefix_id, segment)
    with pytest.raises(ProtocolError, match="prefixes for each source"):
        readings.add_prefix(MAX_PREFIXES_PER_SOURCE, segment)
