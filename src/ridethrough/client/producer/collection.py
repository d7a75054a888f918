"""Turns the cells of sealed source-windows into rows, and frees them. Compiled with Numba."""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.intrinsics import prefetch
from ridethrough.client.producer.jumps import continues_regularly, find_omitted_time, lacks_reading, record_timestamps
from ridethrough.client.producer.layout import NEVER, NO_CELL, State
from ridethrough.client.producer.sealed_rows import ROW_DEFERRED, ROW_INSUFFICIENT
from ridethrough.client.producer.timestamps import MIN_SIZE_CLASS, free_block
from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.model.pipeline import MAX_RAW_WINDOW_READINGS, MAX_WINDOW_READINGS
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel

PREFETCH_DISTANCE = 8  # in series


@compile_inline
def _free_cell(cells: IntArray, arena: IntArray, scalars: IntArray, cell: np.uint64) -> None:
    free_block(cells, arena, cell)
    cells[cell, layout.LATER_CELL], scalars[layout.FREE_CELL] = scalars[layout.FREE_CELL], cell


@compile_inline
def _remove_cell(state: State, index: np.uint64, cell: np.uint64, has_replicas: bool) -> None:
    """Free the series' earliest `cell`."""
    series, history, _, cells, arena, _, _, scalars, _ = state
    head, end, later = cells[cell, layout.BLOCK] >> 1, cells[cell, layout.END], cells[cell, layout.LATER_CELL]
    if not has_replicas and continues_regularly(state, index, cell):
        history[index, layout.LAST_TIME] = cells[cell, layout.LAST]
    else:
        record_timestamps(state, index, head, end)
    history[index, layout.EARLIEST_CELL], cells[np.uint64(later), layout.EARLIER_CELL] = later, NO_CELL
    if np.uint64(series[index, layout.CURRENT_CELL]) == cell:
        series[index, layout.CURRENT_CELL] = later
    is_recurring = 0 < history[index, layout.MEAN_INTERVAL] <= scalars[layout.WINDOW_NS] * 5 // 4
    is_fitting = 0 < cells[cell, layout.LIMIT] - head <= max(4 * (end - head), 1 << MIN_SIZE_CLASS)
    if history[index, layout.SPARE_CELL] == NO_CELL and is_recurring and is_fitting:
        history[index, layout.SPARE_CELL] = cell
    else:
        _free_cell(cells, arena, scalars, cell)


@compile_kernel
def _discard_cells(state: State, index: np.uint64, end_ns: int | np.int64) -> None:
    history, cells, scalars = state[1], state[3], state[7]
    cell = np.uint64(history[index, layout.EARLIEST_CELL])
    while cell != NO_CELL and cells[cell, layout.START] < end_ns:
        scalars[layout.UNSEALED_COUNT] += cells[cell, layout.COUNT]
        _remove_cell(state, index, cell, False)
        cell = np.uint64(history[index, layout.EARLIEST_CELL])


@compile_kernel
def discard_series(state: State, selected: IntArray) -> None:
    for position in range(len(selected)):
        index = np.uint64(selected[position])
        _discard_cells(state, index, np.int64(NEVER))
        if state[1][index, layout.SPARE_CELL] != NO_CELL:
            _free_cell(state[3], state[4], state[7], np.uint64(state[1][index, layout.SPARE_CELL]))
            state[1][index, layout.SPARE_CELL] = NO_CELL


@compile_inline
def _write_moments(moments: FloatArray, cell: np.uint64, count: int, is_angle: bool, row: FloatArray) -> None:
    x_sum, y_sum, minimum = moments[cell, layout.X_SUM], moments[cell, layout.Y_SUM], moments[cell, layout.MINIMUM]
    row[wire.ROW_COUNT], row[wire.ROW_SUM] = count, moments[cell, layout.SUM]
    row[wire.ROW_MINIMUM], row[wire.ROW_MAXIMUM] = minimum, moments[cell, layout.MAXIMUM]
    row[wire.ROW_SQUARES] = max(moments[cell, layout.SQUARES] - (x_sum * x_sum + y_sum * y_sum) / count, 0.0)
    row[wire.ROW_X_SUM] = x_sum + count * (moments[cell, layout.X_ORIGIN] - (0.0 if is_angle else minimum))
    if len(row) > wire.ROW_Y_SUM:
        row[wire.ROW_Y_SUM] = y_sum + count * moments[cell, layout.Y_ORIGIN]


@compile_inline
def _starts_late(cells: IntArray, arena: IntArray, cell: np.uint64, window_ns: int) -> bool:
    """Whether the first reading is at least the mean interval into the window, or a single one in its second half."""
    first, count = arena[cells[cell, layout.BLOCK] >> 1], cells[cell, layout.COUNT]
    interval = (cells[cell, layout.LAST] - first) // (count - 1) if count > 1 else window_ns // 2
    return bool(first - cells[cell, layout.START] >= interval)


@compile_inline
def _prefetch_cells(state: State, selected: IntArray, position: int) -> None:
    """Start loading the cells of a later source. The histories are sequential."""
    series, cells, metric_count = state[0], state[3], len(state[8])
    distance = 1 + PREFETCH_DISTANCE // metric_count
    for metric in range(metric_count if position + distance < len(selected) else 0):
        cell = series[np.uint64(selected[position + distance] * metric_count + metric), layout.CURRENT_CELL]
        prefetch(cells, cell * layout.CELL_WIDTH)
        prefetch(cells, cell * layout.CELL_WIDTH + 8)


@compile_kernel
def collect_window(
    state: State, selected: IntArray, window: int, rows: IntArray, reports: IntArray, raw: FloatArray
) -> tuple[int, int, int, int]:
    """Remove `window` of each of the `selected` sources that has sealed but not reported it. Discard earlier windows.

    A whole source-window with readings becomes one of `rows`, and any other a kind and a source in `reports`. Return
    the lengths of the three outputs, and the next window to collect or NEVER.
    """
    series, history, sources, cells, arena, _, _, scalars, is_angle = state
    moments, values, arena_values = cells.view(np.float64), rows.view(np.float64), arena.view(np.float64)
    metric_count, window_ns = len(is_angle), scalars[layout.WINDOW_NS]
    start_ns, end_ns, moment_width = window * window_ns, (window + 1) * window_ns, (rows.shape[1] - 1) // metric_count
    row, report_count, raw_end, next_window = np.uint64(0), 0, 0, NEVER
    if not layout.has_widths(state):
        return 0, 0, 0, NEVER
    for position in range(len(selected)):
        source, first_time, whole_time, has_cells = np.uint64(selected[position]), NEVER, 0, False
        properties = sources[source]
        open_time, properties[layout.SOURCE_FLAGS] = (
            properties[layout.SEALED_UNTIL],
            properties[layout.SOURCE_FLAGS] & ~layout.IS_LISTED,
        )
        for metric in range(metric_count):
            index = source * np.uint64(metric_count) + np.uint64(metric)
            if series[index, layout.OPEN_TIME] != NEVER:
                time = series[index, layout.FIRST_TIME]
                first_time, whole_time = min(first_time, time), max(whole_time, time)
            if series[index, layout.CURRENT_CELL] != NO_CELL:
                if cells[history[index, layout.EARLIEST_CELL], layout.START] < min(start_ns, open_time):
                    _discard_cells(state, index, min(start_ns, open_time))
                cell_time = cells[history[index, layout.EARLIEST_CELL], layout.START] or NEVER
                first_time, has_cells = min(first_time, cell_time), has_cells or cell_time == start_ns
        if open_time < end_ns:
            continue
        if first_time >= end_ns or properties[layout.NEXT_WINDOW] > window:
            own_window = max(first_time // window_ns, properties[layout.NEXT_WINDOW])
            next_window = min(next_window, own_window) if own_window < open_time // window_ns else next_window
            continue
        properties[layout.NEXT_WINDOW], next_window = window + 1, window + 1 if open_time > end_ns else next_window
        if not has_cells:
            reports[np.uint64(report_count)] = wire.SILENT << wire.KIND_SHIFT | selected[position]
            report_count += 1
            continue
        _prefetch_cells(state, selected, position)
        is_whole = first_time != NEVER and 0 < whole_time <= start_ns and properties[layout.GAP_END] <= start_ns
        checks_jumps = properties[layout.WATERMARK] < end_ns
        has_replicas = checks_jumps and properties[layout.SOURCE_FLAGS] & layout.HAS_REPLICAS != 0
        may_defer = has_replicas or properties[layout.SOURCE_FLAGS] & layout.HAS_LOSSY_REPLICAS != 0
        total, flags, raw_start = 0, wire.ROW_HAS_RAW, raw_end
        for metric in range(metric_count):
            index, first = source * np.uint64(metric_count) + np.uint64(metric), 1 + metric * moment_width
            cell, output = np.uint64(history[index, layout.EARLIEST_CELL]), values[row, first : first + moment_width]
            count = cells[cell, layout.COUNT] if cells[cell, layout.START] == start_ns else 0
            if count or series[index, layout.OPEN_TIME] != NEVER:
                flags |= ROW_INSUFFICIENT if count < properties[layout.REQUIRED_COUNT] else 0
                flags |= wire.ROW_BELOW_RATE if count < properties[layout.DECLARED_COUNT] else 0
            if not count:
                for column in range(moment_width):
                    output[column] = 0.0
            else:
                _write_moments(moments, cell, count, is_angle[metric], output)
                block, total = cells[cell, layout.BLOCK], total + count
                flags &= -1 if block & 1 and total <= MAX_RAW_WINDOW_READINGS else ~wire.ROW_HAS_RAW
                for offset in range(count if flags & wire.ROW_HAS_RAW else 0):
                    raw[raw_end, 0] = arena_values[cells[cell, layout.LIMIT] + offset]
                    raw[raw_end, 1], raw_end = arena[(block >> 1) + offset] - start_ns, raw_end + 1
                is_whole &= count <= MAX_WINDOW_READINGS
                if properties[layout.REPLAY_END] > start_ns and _starts_late(cells, arena, cell, window_ns):
                    is_whole = False
                if checks_jumps and find_omitted_time(state, index, end_ns, history[index, layout.EVENT_TIME]):
                    is_whole = False
                if may_defer and (flags & wire.ROW_BELOW_RATE or lacks_reading(state, index, cell)):
                    flags |= ROW_DEFERRED
            if cells[cell, layout.START] == start_ns:
                _remove_cell(state, index, cell, may_defer)
                is_whole &= not (has_replicas and history[index, layout.OMITTED_TIME] >= start_ns)
        if total and is_whole:
            scalars[layout.INCOMPLETE_COUNT] += flags & ROW_INSUFFICIENT != 0
            rows[row, 0], row = selected[position] | flags, row + np.uint64(1)
            raw_end = raw_end if flags & wire.ROW_HAS_RAW else raw_start
        else:
            scalars[layout.UNSEALED_COUNT] += total
            reports[np.uint64(report_count)] = wire.INCOMPLETE << wire.KIND_SHIFT | selected[position]
            report_count, raw_end = report_count + 1, raw_start
    return int(np.int64(row)), report_count, raw_end, next_window
