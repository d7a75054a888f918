"""A worker's per-frame loops, compiled with Numba. Each validates its whole frame before it changes the state."""

import math

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel
from ridethrough.transport.messages import Stage
from ridethrough.worker.dataflow.tables import layout

PARTIAL, SETTLED, COMPLETE = int(Stage.PARTIAL), int(Stage.SETTLED), int(Stage.COMPLETE)
TARGET_FRAME_WORDS = 1 << 17  # only a frame of one record is longer
BAD_LENGTH, BAD_INDEX, BAD_MOMENTS, BAD_HEADER = range(-4, 0)
ERROR_MESSAGES = {
    BAD_LENGTH: "a section's length does not match its contents",
    BAD_INDEX: "a source, group, flag or kind is out of range",
    BAD_MOMENTS: "a count or a moment is out of range",
    BAD_HEADER: "a record's sequence, stage or size is out of range",
}


@compile_inline
def _search_column(table: IntArray, start: int, stop: int, key: int) -> int:
    """Return the first row in [start, stop) whose first column is at least `key`, or `stop`."""
    while start < stop:
        middle = (start + stop) >> 1
        if table[middle, 0] < key:
            start = middle + 1
        else:
            stop = middle
    return start


@compile_inline
def _are_moments_valid(values: FloatArray, start: int, width: int) -> bool:
    """Rows and records agree in the columns up to SQUARES. The caller checks the one moment of an empty metric."""
    count = values[start + wire.COUNT]
    if count == 0:
        return True
    is_valid = 1 <= count <= wire.MAX_COUNT and count == math.floor(count) and values[start + wire.SQUARES] >= 0
    for index in range(start + 1, start + width):
        is_valid &= abs(values[index]) <= wire.MAX_MOMENT
    return bool(is_valid)


@compile_inline
def _merge_moments(
    target: FloatArray, offset: int, values: FloatArray, start: int, total: float, x: float, y: float, is_angle: bool
) -> None:
    """Add the moments at `start`, whose count is positive, by the pairwise update of the squared distances."""
    count, minimum, squares = values[start + wire.COUNT], values[start + wire.MINIMUM], values[start + wire.SQUARES]
    maximum, previous_count = values[start + wire.MAXIMUM], target[offset + wire.COUNT]
    previous_x = target[offset + wire.X_SUM]
    if previous_count:
        common_minimum = min(minimum, target[offset + wire.MINIMUM])
        if not is_angle:
            previous_x += previous_count * (target[offset + wire.MINIMUM] - common_minimum)
            x += count * (minimum - common_minimum)
        x_distance = x / count - previous_x / previous_count
        y_distance = y / count - target[offset + wire.Y_SUM] / previous_count if is_angle else 0.0
        weight = count * previous_count / (count + previous_count)
        squares += (x_distance * x_distance + y_distance * y_distance) * weight
        minimum, maximum = common_minimum, max(maximum, target[offset + wire.MAXIMUM])
    target[offset + wire.COUNT] += count
    target[offset + wire.SUM] += values[start + wire.SUM]
    target[offset + wire.MINIMUM], target[offset + wire.MAXIMUM] = minimum, maximum
    target[offset + wire.SQUARES] += squares
    target[offset + wire.TOTAL] += total
    target[offset + wire.X_SUM] = previous_x + x
    target[offset + wire.Y_SUM] += y


@compile_inline
def _clamp_moments(values: FloatArray, start: int, stop: int) -> None:
    """Only a faulty sender's moments overflow. They must not make the receiver refuse this worker's whole frame."""
    for index in range(start, stop):
        limit = wire.MAX_COUNT if (index - start) % wire.MOMENT_WIDTH == wire.COUNT else wire.MAX_MOMENT
        if not abs(values[index]) <= limit:
            values[index] = -limit if values[index] < 0 else limit


@compile_inline
def _copy_words(target: IntArray, offset: int, words: IntArray, start: int, count: int) -> None:
    for index in range(count):
        target[np.uint64(offset + index)] = words[np.uint64(start + index)]


@compile_inline
def _update_node(state: IntArray, offset: int, is_first_report: bool, has_become_final: bool) -> int:
    """Count a change of one edge or input of the node whose state is at `offset`, and return the node's CHANGE."""
    state[offset + layout.UNREPORTED_COUNT] -= is_first_report
    state[offset + layout.OPEN_COUNT] -= has_become_final
    is_ready = is_first_report and state[offset + layout.UNREPORTED_COUNT] == 0
    is_ready |= has_become_final and state[offset + layout.OPEN_COUNT] == 0
    change: int = max(state[offset + layout.CHANGE], layout.READY if is_ready else layout.CHANGED)
    state[offset + layout.CHANGE] = change
    return change


@compile_inline
def _report_edge(state: IntArray, edge: int, offset: int, kind: int, owner_mask: int, is_sealed: bool) -> int:
    """Record that an owner has no usable row for `edge`. It is final once all of its owners have sealed it."""
    word = state[edge]
    previous_kind = word >> layout.EDGE_KIND_SHIFT & layout.EDGE_KIND_MASK
    required_owners = owner_mask >> layout.OWNER_BITS & layout.OWNER_MASK
    sealed_owners = (word | (owner_mask if is_sealed else 0)) & layout.OWNER_MASK
    has_become_final = not word & layout.IS_FINAL and not required_owners & ~sealed_owners
    final_bit = layout.IS_FINAL if has_become_final else word & layout.IS_FINAL
    state[edge] = sealed_owners | final_bit | max(kind, previous_kind) << layout.EDGE_KIND_SHIFT
    if kind <= previous_kind and not has_become_final:
        return layout.UNCHANGED
    return _update_node(state, offset, previous_kind == wire.UNREPORTED, has_become_final)


@compile_inline
def _is_covered(edge_word: int) -> bool:
    return edge_word >> layout.EDGE_KIND_SHIFT & layout.EDGE_KIND_MASK >= wire.COVERED


@compile_inline
def _validate_rows(
    rows: IntArray, entries: IntArray, raw_bytes: int, metric_count: int, moment_width: int, source_count: int
) -> int:
    values, raw_count, entry_total = rows.view(np.float64), 0.0, 0
    for start in range(0, len(rows), 1 + metric_count * moment_width):
        if not 0 <= rows[start] & ~wire.ROW_FLAGS < source_count:
            return BAD_INDEX
        count, is_held = 0.0, rows[start] & wire.ROW_HELD != 0
        for first in range(start + 1, start + 1 + metric_count * moment_width, moment_width):
            if not _are_moments_valid(values, first, moment_width):
                return BAD_MOMENTS
            if is_held and abs(values[first + wire.ROW_SUM]) > wire.MAX_MOMENT:
                return BAD_MOMENTS
            count += values[first]
        if not (count or is_held):
            return BAD_MOMENTS
        raw_count += count if rows[start] & wire.ROW_HAS_RAW else 0.0
    for index in range(len(entries)):
        kind, length = entries[index] >> wire.KIND_SHIFT & ~wire.UNSEALED, entries[index] >> 32 & wire.LENGTH_MASK
        entry_total += length  # the limit on it bounds the work for one frame
        stop = (entries[index] & wire.INDEX_MASK) + length
        if not wire.SILENT <= kind <= wire.INCOMPLETE or max(stop, entry_total) > source_count:
            return BAD_INDEX
    return 0 if raw_count * 2 * wire.WORD_BYTES == raw_bytes else BAD_LENGTH


@compile_kernel
def merge_rows(
    nodes: IntArray,
    edges: IntArray,
    is_angle: BoolArray,
    state: IntArray,
    owner_masks: IntArray,
    first_edge: int,
    source_count: int,
    rows: IntArray,
    entries: IntArray,
    raw_bytes: int,
    frame_number: int,
) -> int:
    """Apply a `RowFrame` to one pipeline's edges. Return the highest CHANGE that it caused, or an error.

    `owner_masks` has a word for each of those edges: 0 if the frame's sender is no owner of it, and otherwise the
    sender's bit, with the bits of all of its owners shifted by OWNER_BITS. With IS_FENCED, a row is incomplete.
    """
    metric_count, moment_width = len(is_angle), wire.ROW_Y_SUM
    for metric in range(metric_count):
        moment_width = max(moment_width, wire.ROW_Y_SUM + is_angle[metric])
    width = 1 + metric_count * moment_width
    if len(rows) % width:
        return BAD_LENGTH
    error = _validate_rows(rows, entries, raw_bytes, metric_count, moment_width, source_count)
    if error:
        return error
    values, moments = rows.view(np.float64), state.view(np.float64)
    change, next_edge, stop_edge = layout.UNCHANGED, first_edge, first_edge + len(owner_masks)
    for start in range(0, len(rows), width):
        source = rows[start] & wire.INDEX_MASK
        if next_edge == stop_edge or edges[next_edge, layout.EDGE_SOURCE] != source:  # rows usually follow the edges
            next_edge = _search_column(edges, first_edge, stop_edge, source)
        while next_edge < stop_edge and edges[next_edge, layout.EDGE_SOURCE] == source:
            edge, next_edge = next_edge, next_edge + 1
            word, node, owner_mask = state[edge], edges[edge, layout.EDGE_NODE], owner_masks[edge - first_edge]
            if not owner_mask or _is_covered(word):
                continue
            offset = nodes[node, layout.NODE_STATE_OFFSET]
            is_held = rows[start] & wire.ROW_HELD != 0
            lacks_raw = nodes[node, layout.NODE_NEEDS_RAW] and (is_held or not rows[start] & wire.ROW_HAS_RAW)
            if lacks_raw or owner_mask & layout.IS_FENCED:
                change = max(change, _report_edge(state, edge, offset, wire.INCOMPLETE, owner_mask, True))
                continue
            for metric in range(metric_count):
                first, mean = start + 1 + metric * moment_width, math.nan
                target = offset + layout.NODE_MOMENTS + metric * wire.MOMENT_WIDTH
                if values[first + wire.ROW_COUNT]:
                    x, y = values[first + wire.ROW_X_SUM], values[first + wire.ROW_Y_SUM] if is_angle[metric] else 0.0
                    mean = math.atan2(y, x) if is_angle[metric] else values[first + wire.ROW_SUM] / values[first]
                    _merge_moments(moments, target, values, first, mean, x, y, is_angle[metric])
                elif is_held and not math.isnan(values[first + wire.ROW_SUM]):
                    mean = values[first + wire.ROW_SUM]
                    mean = math.atan2(math.sin(mean), math.cos(mean)) if is_angle[metric] else mean
                    moments[target + wire.TOTAL] += mean
                if edges[edge, layout.EDGE_MEANS_OFFSET]:
                    moments[edges[edge, layout.EDGE_MEANS_OFFSET] + metric] = mean
            kind = wire.HELD if is_held else wire.BELOW_RATE if rows[start] & wire.ROW_BELOW_RATE else wire.COVERED
            location = frame_number << layout.EDGE_FRAME_SHIFT | start // width
            state[edge] = layout.IS_FINAL | kind << layout.EDGE_KIND_SHIFT | location
            state[offset + layout.EXCEPTION_COUNT] -= kind == wire.COVERED
            change = max(change, _update_node(state, offset, word == 0, not word & layout.IS_FINAL))
    for index in range(len(entries)):
        kind, source = entries[index] >> wire.KIND_SHIFT, entries[index] & wire.INDEX_MASK
        stop_source = source + (entries[index] >> wire.INDEX_BITS & wire.LENGTH_MASK)
        edge, is_sealed = _search_column(edges, first_edge, stop_edge, source), not kind & wire.UNSEALED
        while edge < stop_edge and edges[edge, layout.EDGE_SOURCE] < stop_source:
            owner_mask = owner_masks[edge - first_edge]
            if owner_mask and not _is_covered(state[edge]):
                offset = nodes[edges[edge, layout.EDGE_NODE], layout.NODE_STATE_OFFSET]
                change = max(change, _report_edge(state, edge, offset, kind & ~wire.UNSEALED, owner_mask, is_sealed))
            edge += 1
    return change


@compile_inline
def _measure_record(words: IntArray, start: int, metric_count: int, has_means: bool) -> int:
    mean_count = words[start + wire.RECORD_MEAN_COUNT] if has_means else 0
    fixed_width = wire.RECORD_HEADER_WIDTH + metric_count * wire.MOMENT_WIDTH
    return int(fixed_width + words[start + wire.RECORD_ENTRY_COUNT] + mean_count * (1 + metric_count))


@compile_inline
def _find_record(records: IntArray, operator: int, sender: int) -> int:
    """Return the record of `operator` if the epoch names `sender` as its worker, and otherwise -1."""
    record = _search_column(records, 0, len(records), operator)
    is_known = record < len(records) and records[record, layout.OPERATOR] == operator
    return record if is_known and sender != 0 and records[record, layout.SENDER] == sender else -1


@compile_inline
def _validate_record(records: IntArray, record: int, words: IntArray, start: int, metric_count: int) -> int:
    """The record at `start` is known to end within `words`."""
    values, capacity = words.view(np.float64), records[record, layout.CAPACITY]
    entry_count, mean_count = words[start + wire.RECORD_ENTRY_COUNT], words[start + wire.RECORD_MEAN_COUNT]
    if entry_count > capacity or mean_count > capacity * records[record, layout.HAS_MEANS]:
        return BAD_HEADER
    if words[start + wire.RECORD_SEQUENCE] < 1 or not PARTIAL <= words[start + wire.RECORD_STAGE] <= COMPLETE:
        return BAD_HEADER
    first_entry = start + wire.RECORD_HEADER_WIDTH + metric_count * wire.MOMENT_WIDTH
    for first in range(start + wire.RECORD_HEADER_WIDTH, first_entry, wire.MOMENT_WIDTH):
        if not (_are_moments_valid(values, first, wire.MOMENT_WIDTH) and math.isfinite(values[first + wire.TOTAL])):
            return BAD_MOMENTS
    entry_total = 0
    for index in range(first_entry, first_entry + entry_count):
        kind, length = words[index] >> wire.KIND_SHIFT, words[index] >> wire.INDEX_BITS & wire.LENGTH_MASK
        limit = records[record, layout.OPERATOR_COUNT if kind == wire.ABSENT else layout.SOURCE_COUNT]
        entry_total += length
        if not 0 <= kind < wire.KIND_COUNT or (words[index] & wire.INDEX_MASK) + length > limit:
            return BAD_INDEX
    for index in range(mean_count):
        if (
            not 0
            <= values[first_entry + entry_count + index * (1 + metric_count)]
            < records[record, layout.SOURCE_COUNT]
        ):
            return BAD_INDEX
    return BAD_INDEX if entry_total > capacity else 0


@compile_inline
def _publish_record(nodes: IntArray, records: IntArray, links: IntArray, state: IntArray, record: int) -> int:
    """Make the record that was just written the latest one. Return the highest CHANGE of its consumers."""
    offset, start = records[record, layout.STATE_OFFSET], records[record, layout.DATA_OFFSET]
    previous_stage = state[offset + layout.STAGE]
    stage = state[offset + layout.STAGE] = max(previous_stage, state[start + wire.RECORD_STAGE])
    state[offset + layout.SEQUENCE], state[offset + layout.IS_UNSENT] = state[start + wire.RECORD_SEQUENCE], 1
    is_first_report, has_become_final = previous_stage < SETTLED <= stage, previous_stage < COMPLETE <= stage
    change = layout.UNCHANGED
    for link in range(records[record, layout.CONSUMER_START], records[record, layout.CONSUMER_STOP]):
        if links[link] < 0:  # an operator outside the table
            change = layout.READY
        else:
            node_offset = nodes[links[link], layout.NODE_STATE_OFFSET]
            change = max(change, _update_node(state, node_offset, is_first_report, has_become_final))
    return change


@compile_kernel
def merge_records(
    nodes: IntArray,
    records: IntArray,
    links: IntArray,
    metric_count: int,
    state: IntArray,
    sender: int,
    words: IntArray,
) -> int:
    """Apply a `RecordFrame`. Return the highest CHANGE that it caused, or an error.

    A record is ignored unless it is a local input, is from its group's worker, and has a higher sequence than the last.
    """
    start = 0
    while start < len(words):
        if start + wire.RECORD_HEADER_WIDTH > len(words):
            return BAD_LENGTH
        entry_count, mean_count = words[start + wire.RECORD_ENTRY_COUNT], words[start + wire.RECORD_MEAN_COUNT]
        if min(entry_count, mean_count) < 0 or max(entry_count, mean_count) > len(words):
            return BAD_LENGTH
        stop = start + _measure_record(words, start, metric_count, True)
        if stop > len(words):
            return BAD_LENGTH
        record = _find_record(records, words[start + wire.RECORD_OPERATOR], sender)
        error = _validate_record(records, record, words, start, metric_count) if record >= 0 else 0
        if error:
            return error
        start = stop
    start, change = 0, layout.UNCHANGED
    while start < len(words):
        size = _measure_record(words, start, metric_count, True)
        record, sequence = _find_record(records, words[start], sender), words[start + wire.RECORD_SEQUENCE]
        if record >= 0 and sequence > state[records[record, layout.STATE_OFFSET] + layout.SEQUENCE]:
            _copy_words(state, records[record, layout.DATA_OFFSET], words, start, size)
            change = max(change, _publish_record(nodes, records, links, state, record))
        start += size
    return change


@compile_inline
def _write_edge_entries(nodes: IntArray, edges: IntArray, links: IntArray, state: IntArray, node: int, end: int) -> int:
    """Append the runs of the node's sources that are not plainly COVERED at `end`, and return the new end."""
    previous_kind, next_source = wire.COVERED, -1
    for link in range(nodes[node, layout.NODE_EDGE_START], nodes[node, layout.NODE_INPUT_START]):
        kind = state[links[link]] >> layout.EDGE_KIND_SHIFT & layout.EDGE_KIND_MASK
        source = edges[links[link], layout.EDGE_SOURCE]
        if kind != wire.COVERED:
            if kind != previous_kind or source != next_source:
                state[end] = kind << wire.KIND_SHIFT | source
                end += 1
            state[end - 1] += 1 << wire.INDEX_BITS
        previous_kind, next_source = kind, source + 1
    return end


@compile_inline
def _write_record(
    nodes: IntArray,
    records: IntArray,
    edges: IntArray,
    links: IntArray,
    is_angle: BoolArray,
    state: IntArray,
    node: int,
) -> None:
    """Merge the node's edges with the latest record of each of its inputs."""
    record, offset = nodes[node, layout.NODE_RECORD], nodes[node, layout.NODE_STATE_OFFSET]
    start, values, metric_count = records[record, layout.DATA_OFFSET], state.view(np.float64), len(is_angle)
    fixed_width, stage = wire.RECORD_HEADER_WIDTH + metric_count * wire.MOMENT_WIDTH, SETTLED
    first_moment, end = start + wire.RECORD_HEADER_WIDTH, start + fixed_width
    _copy_words(state, first_moment, state, offset + layout.NODE_MOMENTS, metric_count * wire.MOMENT_WIDTH)
    if state[offset + layout.EXCEPTION_COUNT]:
        end = _write_edge_entries(nodes, edges, links, state, node, end)
    for link in range(nodes[node, layout.NODE_INPUT_START], nodes[node, layout.NODE_INPUT_STOP]):
        input_offset, data = records[links[link], layout.STATE_OFFSET], records[links[link], layout.DATA_OFFSET]
        stage = min(stage, state[input_offset + layout.STAGE])
        if not state[input_offset + layout.SEQUENCE]:
            state[end] = wire.ABSENT << wire.KIND_SHIFT | 1 << wire.INDEX_BITS | records[links[link], layout.GROUP]
            end += 1
            continue
        for metric in range(metric_count):
            first = data + wire.RECORD_HEADER_WIDTH + metric * wire.MOMENT_WIDTH
            target = first_moment + metric * wire.MOMENT_WIDTH
            if values[first + wire.COUNT]:
                total, x, y = values[first + wire.TOTAL], values[first + wire.X_SUM], values[first + wire.Y_SUM]
                _merge_moments(values, target, values, first, total, x, y, is_angle[metric])
            else:  # only held values
                values[target + wire.TOTAL] += values[first + wire.TOTAL]
        _copy_words(state, end, state, data + fixed_width, state[data + wire.RECORD_ENTRY_COUNT])
        end += state[data + wire.RECORD_ENTRY_COUNT]
    _clamp_moments(values, first_moment, start + fixed_width)
    first_mean = end
    if records[record, layout.HAS_MEANS]:
        for link in range(nodes[node, layout.NODE_EDGE_START], nodes[node, layout.NODE_INPUT_START]):
            if _is_covered(state[links[link]]):
                values[end] = edges[links[link], layout.EDGE_SOURCE]
                _copy_words(state, end + 1, state, edges[links[link], layout.EDGE_MEANS_OFFSET], metric_count)
                end += 1 + metric_count
        for link in range(nodes[node, layout.NODE_INPUT_START], nodes[node, layout.NODE_INPUT_STOP]):
            if state[records[links[link], layout.STATE_OFFSET] + layout.SEQUENCE]:
                data = records[links[link], layout.DATA_OFFSET]
                size = state[data + wire.RECORD_MEAN_COUNT] * (1 + metric_count)
                _copy_words(state, end, state, data + _measure_record(state, data, metric_count, False), size)
                end += size
    state[start + wire.RECORD_OPERATOR] = records[record, layout.OPERATOR]
    state[start + wire.RECORD_SEQUENCE] = state[records[record, layout.STATE_OFFSET] + layout.SEQUENCE] + 1
    state[start + wire.RECORD_STAGE] = stage if state[offset + layout.OPEN_COUNT] else COMPLETE
    state[start + wire.RECORD_ENTRY_COUNT] = first_mean - start - fixed_width
    state[start + wire.RECORD_MEAN_COUNT] = (end - first_mean) // (1 + metric_count)


@compile_kernel
def emit_records(
    nodes: IntArray,
    records: IntArray,
    edges: IntArray,
    links: IntArray,
    is_angle: BoolArray,
    routes: IntArray,
    state: IntArray,
    is_flushed: BoolArray,
    output: IntArray,
    frames: IntArray,
) -> tuple[int, bool]:
    """Compute the READY nodes, and the CHANGED ones whose class `is_flushed`. Write the new records to `output`.

    `frames` receives the destination and the end in `output` of each. Return their number, and whether a node waits.
    """
    has_waiting_node = False
    for node in range(len(nodes)):
        offset = nodes[node, layout.NODE_STATE_OFFSET]
        min_change = layout.CHANGED if is_flushed[nodes[node, layout.NODE_FLUSH_CLASS]] else layout.READY
        if state[offset + layout.CHANGE] >= min_change:
            state[offset + layout.CHANGE] = layout.UNCHANGED
            _write_record(nodes, records, edges, links, is_angle, state, node)
            _publish_record(nodes, records, links, state, nodes[node, layout.NODE_RECORD])
        has_waiting_node |= state[offset + layout.CHANGE] != layout.UNCHANGED
    frame_count = frame_start = end = 0
    for route in range(len(routes)):
        record, has_means = routes[route, layout.ROUTE_RECORD], routes[route, layout.ROUTE_HAS_MEANS] != 0
        if state[records[record, layout.STATE_OFFSET] + layout.IS_UNSENT]:
            size = _measure_record(state, records[record, layout.DATA_OFFSET], len(is_angle), has_means)
            _copy_words(output, end, state, records[record, layout.DATA_OFFSET], size)
            output[end + wire.RECORD_MEAN_COUNT] *= has_means
            is_full = end + size - frame_start > TARGET_FRAME_WORDS
            if not frame_count or is_full or frames[frame_count - 1, 0] != routes[route, layout.ROUTE_DESTINATION]:
                frame_count, frame_start = frame_count + 1, end
            end += size
            frames[frame_count - 1, 0], frames[frame_count - 1, 1] = routes[route, layout.ROUTE_DESTINATION], end
    for record in range(len(records)):
        state[records[record, layout.STATE_OFFSET] + layout.IS_UNSENT] = 0
    return frame_count, has_waiting_node
