"""Seals source-windows by watermarks, by event time and at their deadline. Compiled with Numba."""

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.client.producer.jumps import find_omitted_time
from ridethrough.client.producer.layout import NEVER, NO_CELL, State
from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.operators import table_format as wire
from ridethrough.solver.jit import compile_inline, compile_kernel

MIN_STRAY_LEAD_NS = 400_000_000  # a smaller lead is an ordinary clock error
OBSERVES, SEALS = 1, 2  # the effects of a time in `apply_times`; a watermark has both


@compile_inline
def list_series(source: np.uint64, metric_count: int) -> range:
    return range(source * np.uint64(metric_count), (source + np.uint64(1)) * np.uint64(metric_count))


@compile_inline
def _seal_source(state: State, source: np.uint64, open_time: int) -> None:
    series, _, sources, _, _, _, sealed, scalars, is_angle = state
    if open_time > sources[source, layout.SEALED_UNTIL]:
        sources[source, layout.SEALED_UNTIL] = open_time
        for index in list_series(source, len(is_angle)):
            series[index, layout.OPEN_TIME] = max(series[index, layout.OPEN_TIME], open_time)
        if not sources[source, layout.SOURCE_FLAGS] & layout.IS_LISTED:
            sources[source, layout.SOURCE_FLAGS] |= layout.IS_LISTED
            sealed[scalars[layout.SEALED_LENGTH]] = source
            scalars[layout.SEALED_LENGTH] += 1


@compile_kernel
def apply_times(state: State, selected: IntArray, timestamps: IntArray, effects: int) -> None:
    """Observe each of the `selected` sources at its timestamp, or at the only one, or seal the windows before it."""
    series, sources, window_ns, open_time = state[0], state[2], state[7][layout.WINDOW_NS], 0
    if not layout.has_widths(state):
        return
    for row in range(len(selected)):
        source, time = np.uint64(selected[row]), timestamps[np.uint64(min(row, len(timestamps) - 1))]
        for index in list_series(source, len(state[8])):
            if (
                effects & OBSERVES
                and time < series[index, layout.FIRST_TIME]
                and series[index, layout.OPEN_TIME] != NEVER
            ):
                series[index, layout.FIRST_TIME] = time
        if effects == OBSERVES | SEALS:
            sources[source, layout.WATERMARK] = max(sources[source, layout.WATERMARK], time)
        if effects & SEALS:
            if not open_time <= time < open_time + window_ns:
                open_time = time - time % window_ns
            _seal_source(state, source, open_time)


@compile_inline
def _update_event_time(state: State, index: np.uint64, now: int) -> int:
    """Return the series' event time before any check for a jump, and update its AHEAD_STATE.

    Timestamps that were ahead of the clock count only until a call without one, and a single one only if the previous
    call had one too. So a source with a fast clock is sealed on time, and one wrong timestamp seals nothing.
    """
    series, history, cells = state[0], state[1], state[3]
    call_time, ahead_count = series[index, layout.CALL_TIME], history[index, layout.AHEAD_COUNT]
    series[index, layout.CALL_TIME] = history[index, layout.AHEAD_COUNT] = history[index, layout.IS_QUEUED] = 0
    event_time, ahead_state = max(history[index, layout.EVENT_TIME], call_time), history[index, layout.AHEAD_STATE]
    if not ahead_count and (call_time or ahead_state != layout.IS_AHEAD):
        history[index, layout.AHEAD_STATE] = layout.NOT_AHEAD
        return int(event_time)
    cell = np.uint64(series[index, layout.CURRENT_CELL])
    while cells[cell, layout.LATER_CELL] != NO_CELL:
        cell = np.uint64(cells[cell, layout.LATER_CELL])
    while cell != NO_CELL and not cells[cell, layout.COUNT]:
        cell = np.uint64(cells[cell, layout.EARLIER_CELL])
    lead = cells[cell, layout.LAST] - now
    is_stray = ahead_count == 1 and ahead_state == layout.NOT_AHEAD and lead > MIN_STRAY_LEAD_NS
    history[index, layout.AHEAD_STATE] = layout.WAS_AHEAD if is_stray or lead <= 0 else layout.IS_AHEAD
    while cell != NO_CELL and not is_stray:
        count = cells[cell, layout.COUNT]
        if cells[cell, layout.START] <= now and (count > 1 or 0 < cells[cell, layout.LAST] <= now):
            return int(max(event_time, min(cells[cell, layout.LAST], now)))
        cell = np.uint64(cells[cell, layout.EARLIER_CELL])
    return int(event_time)


@compile_kernel
def advance_event_times(state: State, changed: IntArray, now: int) -> int:
    """Seal the windows that all metrics of a source have passed. Return the first time at which the clock may seal one.

    `changed` lists series. A jump over a window's end leaves that window open.
    """
    series, history, sources, _, _, _, _, scalars, is_angle = state
    window_ns, lateness_ns, clock_seal_time = scalars[layout.WINDOW_NS], scalars[layout.LATENESS_NS], NEVER
    metric_count, end_ns = np.uint64(len(is_angle)), 0
    if not layout.has_widths(state):
        return NEVER
    for position in range(len(changed)):
        index = np.uint64(changed[position])
        source, event_time = index // metric_count, _update_event_time(state, index, now)
        threshold = sources[source, layout.SEALED_UNTIL] + window_ns + lateness_ns
        if event_time >= threshold:
            if not end_ns <= event_time - lateness_ns < end_ns + window_ns:
                end_ns = (event_time - lateness_ns) // window_ns * window_ns
            omitted_time = find_omitted_time(state, index, end_ns, event_time)
            if omitted_time:
                open_time = omitted_time // window_ns * window_ns + lateness_ns  # seals the earlier windows
                event_time = max(history[index, layout.EVENT_TIME], omitted_time, open_time)
        history[index, layout.EVENT_TIME], other = event_time, (source + np.uint64(1)) * metric_count
        while event_time >= threshold and other > source * metric_count:
            other -= np.uint64(1)
            if series[other, layout.OPEN_TIME] != NEVER:
                event_time = min(event_time, history[other, layout.EVENT_TIME])
        if event_time >= threshold:
            if not end_ns <= event_time - lateness_ns < end_ns + window_ns:
                end_ns = (event_time - lateness_ns) // window_ns * window_ns
            _seal_source(state, source, end_ns)
        if history[index, layout.AHEAD_STATE] == layout.IS_AHEAD:
            clock_seal_time = min(clock_seal_time, sources[source, layout.SEALED_UNTIL] + window_ns + lateness_ns)
    scalars[layout.QUEUE_LENGTH] = 0
    return clock_seal_time


@compile_kernel
def seal_expired(state: State, expiry_ns: int) -> None:
    """Seal the windows before `expiry_ns` of each source that has a cell of one, so that they are freed."""
    series, history, _, cells = state[:4]
    for index in range(np.uint64(len(series))):
        has_cells = series[index, layout.CURRENT_CELL] != NO_CELL
        if has_cells and cells[history[index, layout.EARLIEST_CELL], layout.START] < expiry_ns:
            _seal_source(state, np.uint64(index) // np.uint64(len(state[8])), expiry_ns)


@compile_kernel
def report_unsealed(state: State, is_reported: BoolArray, window: int, reports: IntArray) -> int:
    """List the sources that have not sealed `window`, if they are observed or `is_reported`. Return their number.

    The report of a source with a gap is final, because no reading can make that window whole.
    """
    series, history, sources, cells = state[:4]
    start_ns, report_count = window * state[7][layout.WINDOW_NS], 0
    for source in range(len(sources)):
        if sources[source, layout.NEXT_WINDOW] <= window:
            kind, is_observed = wire.SILENT, is_reported[source]
            for index in list_series(np.uint64(source), len(state[8])):
                is_observed |= series[index, layout.FIRST_TIME] != NEVER
                if series[index, layout.CURRENT_CELL] != NO_CELL:
                    cell = history[index, layout.EARLIEST_CELL]
                    while cell != NO_CELL and cells[cell, layout.START] < start_ns:
                        cell = cells[cell, layout.LATER_CELL]
                    kind = wire.INCOMPLETE if cells[cell, layout.START] == start_ns else kind
            kind |= wire.UNSEALED if sources[source, layout.GAP_END] <= start_ns else 0
            reports[report_count] = kind << wire.KIND_SHIFT | source
            report_count += is_observed
    return report_count
