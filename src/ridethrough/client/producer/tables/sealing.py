"""A producer's per-source loops, compiled with Numba: they seal source-windows and turn their cells into rows."""

import numpy as np

from ridethrough.client.producer.tables import cells as layout
from ridethrough.client.producer.tables.cells import NEVER, NO_CELL, State
from ridethrough.client.producer.tables.segments import LENGTH_BITS, clear_list, free_segment
from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel

MAX_TAIL_INTERVALS = 2  # at the declared rate, between a series' last reading and the end of a window that it seals


@compile_inline
def _list_series(source: int, metric_count: int) -> range:
    return range(np.uint64(source * metric_count), np.uint64((source + 1) * metric_count))


@compile_inline
def _detach_cells(series: IntArray, cells: IntArray, index: int | np.uint64, end_ns: int) -> np.uint64:
    """Unlink the series' cells that start before `end_ns`, and return the latest of them."""
    cell = np.uint64(series[index, layout.LATEST_CELL])
    if cells[cell, layout.START] < end_ns:
        series[index, layout.LATEST_CELL] = NO_CELL
        return cell
    while cells[np.uint64(cells[cell, layout.NEXT_CELL]), layout.START] >= end_ns:
        cell = np.uint64(cells[cell, layout.NEXT_CELL])
    detached, cells[cell, layout.NEXT_CELL] = np.uint64(cells[cell, layout.NEXT_CELL]), NO_CELL
    return detached


@compile_inline
def _free_cells(
    series: IntArray, cells: IntArray, arena: IntArray, counters: IntArray, index: int | np.uint64, cell: np.uint64
) -> int:
    """Free the detached cells of a series, and return their number of readings."""
    count = 0
    while cell != NO_CELL:
        cells[cell, layout.RUNS] = clear_list(arena, cells[cell, layout.RUNS])
        free_segment(arena, cells[cell, layout.RAW], False)
        free_segment(arena, cells[cell, layout.UNORDERED], True)
        count += cells[cell, layout.COUNT]
        series[index, layout.OTHER_TIME] = max(series[index, layout.OTHER_TIME], cells[cell, layout.LAST])
        earlier = np.uint64(cells[cell, layout.NEXT_CELL])
        cells[cell, layout.NEXT_CELL], counters[layout.FREE_CELL] = counters[layout.FREE_CELL], cell
        cell = earlier
    return count


@compile_kernel
def apply_watermarks(state: State, selected: IntArray, timestamps: IntArray, window_ns: int) -> None:
    """Observe each of the `selected` sources at its timestamp, or at the only one, and close the windows before it."""
    series, metric_count, open_time = state[0], len(state[6]), 0
    for row in range(len(selected)):
        time = timestamps[min(row, len(timestamps) - 1)]
        if not open_time <= time < open_time + window_ns:
            open_time = time - time % window_ns
        for index in _list_series(selected[row], metric_count):
            if series[index, layout.OPEN_TIME] != NEVER:
                series[index, layout.FIRST_TIME] = min(series[index, layout.FIRST_TIME], time)
                series[index, layout.OPEN_TIME] = max(series[index, layout.OPEN_TIME], open_time)


@compile_kernel
def advance_event_times(state: State, window_ns: int, lateness_ns: int, now: int, selected: IntArray) -> int:
    """Close the windows that all metrics of a queued source have passed. List those sources, and return their number.

    A timestamp that is ahead of the clock keeps its source queued. It counts as the current time only if it is in the
    current window and is not alone there. So a source with a fast clock is sealed on time, but not by one timestamp.
    """
    series, sources, cells, _, queue, counters, is_angle = state
    selected_count = queue_length = 0
    for position in range(counters[layout.QUEUE_LENGTH]):
        source, event_time, open_time, is_ahead = queue[position], now, NEVER, False
        for index in _list_series(source, len(is_angle)):
            if series[index, layout.OPEN_TIME] != NEVER:
                cell, open_time = series[index, layout.LATEST_CELL], series[index, layout.OPEN_TIME]
                is_ahead |= cells[cell, layout.LAST] > now
                while cells[cell, layout.START] > now or (
                    cells[cell, layout.LAST] > now and cells[cell, layout.COUNT] < 2
                ):
                    cell = cells[cell, layout.NEXT_CELL]
                event_time = min(event_time, max(cells[cell, layout.LAST], series[index, layout.OTHER_TIME]))
        if open_time != NEVER and event_time >= open_time + window_ns + lateness_ns:
            for index in _list_series(source, len(is_angle)):
                if series[index, layout.OPEN_TIME] != NEVER:
                    series[index, layout.OPEN_TIME] = (event_time - lateness_ns) // window_ns * window_ns
            selected[selected_count] = source
            selected_count += 1
        sources[source, layout.IS_QUEUED], queue[queue_length] = is_ahead, source
        queue_length += is_ahead
    counters[layout.QUEUE_LENGTH] = queue_length
    return selected_count


@compile_inline
def _write_moments(moments: FloatArray, cell: np.uint64, count: int, is_angle: bool, row: FloatArray) -> None:
    x_sum, minimum = moments[cell, layout.X_SUM], moments[cell, layout.MINIMUM]
    y_sum = moments[cell, layout.Y_SUM] if is_angle else 0.0
    row[wire.ROW_COUNT], row[wire.ROW_SUM] = count, moments[cell, layout.SUM]
    row[wire.ROW_MINIMUM], row[wire.ROW_MAXIMUM] = minimum, moments[cell, layout.MAXIMUM]
    row[wire.ROW_SQUARES] = max(moments[cell, layout.SQUARES] - (x_sum * x_sum + y_sum * y_sum) / count, 0.0)
    row[wire.ROW_X_SUM] = x_sum + count * (moments[cell, layout.X_ORIGIN] - (0.0 if is_angle else minimum))
    if len(row) > wire.ROW_Y_SUM:
        row[wire.ROW_Y_SUM] = y_sum + count * moments[cell, layout.Y_ORIGIN] if is_angle else 0.0


@compile_kernel
def collect_window(
    state: State,
    selected: IntArray,
    window: int,
    window_ns: int,
    checks_tail: bool,
    rows: IntArray,
    reports: IntArray,
    raw: FloatArray,
) -> tuple[int, int, int, bool, int]:
    """Remove `window` of each of the `selected` sources that has sealed but not reported it, and any earlier window.

    A complete source-window becomes one of `rows`, and any other a kind and a source in `reports`. With `checks_tail`,
    a source below its rate is incomplete if its timestamps jump over the window's end. Return the lengths of the three
    outputs, whether `raw` is in order, and the next window to collect or NEVER.
    """
    series, sources, cells, arena, _, counters, is_angle = state
    moments, values, arena_values = cells.view(np.float64), rows.view(np.float64), arena.view(np.float64)
    metric_count, start_ns, end_ns = len(is_angle), window * window_ns, (window + 1) * window_ns
    moment_width, row, report_count, raw_end = (rows.shape[1] - 1) // metric_count, np.uint64(0), 0, 0
    is_ordered, next_window = True, NEVER
    for position in range(len(selected)):
        source, open_time, first_time, whole_time = selected[position], 0, NEVER, 0
        properties = sources[np.uint64(source)]
        for index in _list_series(source, metric_count):
            if series[index, layout.OPEN_TIME] != NEVER:
                open_time, time = series[index, layout.OPEN_TIME], series[index, layout.FIRST_TIME]
                first_time, whole_time = min(first_time, time), max(whole_time, time)
        if open_time < end_ns:
            continue
        if first_time >= end_ns or properties[layout.NEXT_WINDOW] > window:
            own_window = max(first_time // window_ns, properties[layout.NEXT_WINDOW])
            next_window = min(next_window, own_window) if own_window < open_time // window_ns else next_window
            continue
        properties[layout.NEXT_WINDOW], next_window = window + 1, window + 1 if open_time > end_ns else next_window
        total, freed_count, flags, raw_start, is_sufficient = 0, 0, wire.ROW_HAS_RAW, raw_end, True
        for metric in range(metric_count):
            own_index, first = np.uint64(source * metric_count + metric), 1 + metric * moment_width
            cell, output = _detach_cells(series, cells, own_index, end_ns), values[row, first : first + moment_width]
            count = cells[cell, layout.COUNT] if cells[cell, layout.START] == start_ns else 0
            if count or series[own_index, layout.OPEN_TIME] != NEVER:
                is_sufficient &= count >= properties[layout.REQUIRED_COUNT]
                if count < properties[layout.DECLARED_COUNT]:
                    max_tail_ns = MAX_TAIL_INTERVALS * window_ns // properties[layout.DECLARED_COUNT]
                    is_sufficient &= not checks_tail or end_ns - cells[cell, layout.LAST] <= max_tail_ns
                    flags |= wire.ROW_BELOW_RATE
            if not count:
                for column in range(moment_width):
                    output[column] = 0.0
            else:
                _write_moments(moments, cell, count, is_angle[metric], output)
                offset = cells[cell, layout.RAW] >> LENGTH_BITS
                flags &= -1 if offset else ~wire.ROW_HAS_RAW
                is_ordered &= not (offset and cells[cell, layout.UNORDERED])
                for word in range(offset, offset + 2 * count if offset else 0, 2):
                    raw[raw_end, 0], raw[raw_end, 1] = arena_values[word], arena[word + 1] - start_ns
                    raw_end += 1
            total += count
            freed_count += _free_cells(series, cells, arena, counters, own_index, cell)
        is_whole = max(whole_time, properties[layout.GAP_END]) <= start_ns
        counters[layout.UNSEALED_COUNT] += freed_count - total * is_whole
        if total and is_whole and is_sufficient:
            rows[row, 0], row = source | flags, row + np.uint64(1)
            raw_end = raw_end if flags & wire.ROW_HAS_RAW else raw_start
        else:
            reports[report_count] = (wire.INCOMPLETE if total else wire.SILENT) << wire.KIND_SHIFT | source
            report_count, raw_end = report_count + 1, raw_start
    return int(np.int64(row)), report_count, raw_end, is_ordered, next_window


@compile_kernel
def report_unsealed(state: State, window: int, window_ns: int, expiry_ns: int, reports: IntArray) -> int:
    """List the observed sources that have not sealed `window`, and return their number. Remove the expired cells."""
    series, sources, cells, arena, _, counters, is_angle = state
    report_count = 0
    for source in range(len(sources)):
        kind, is_observed = wire.SILENT, False
        for index in _list_series(source, len(is_angle)):
            is_observed |= series[index, layout.FIRST_TIME] != NEVER
            if series[index, layout.LATEST_CELL] != NO_CELL:
                expired = _detach_cells(series, cells, index, expiry_ns)
                if expired != NO_CELL:  # the gap matters only if the clock steps back
                    counters[layout.UNSEALED_COUNT] += _free_cells(series, cells, arena, counters, index, expired)
                    sources[source, layout.GAP_END] = max(sources[source, layout.GAP_END], expiry_ns)
                cell = series[index, layout.LATEST_CELL]
                while cells[cell, layout.START] > window * window_ns:
                    cell = cells[cell, layout.NEXT_CELL]
                kind = wire.INCOMPLETE if cells[cell, layout.START] == window * window_ns else kind
        if is_observed and sources[source, layout.NEXT_WINDOW] <= window:
            reports[report_count] = (kind | wire.UNSEALED) << wire.KIND_SHIFT | source
            report_count += 1
    return report_count
