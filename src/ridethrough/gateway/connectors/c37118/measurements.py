"""Extracts readings, gaps and watermarks from the data frames of many differently configured devices in one pass."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.connectors.c37118.fields import (
    DATA_ERROR_BITS,
    FIELD_DTYPE,
    POLAR_MAGNITUDE,
    RECTANGULAR_MAGNITUDE,
    SCALAR,
    SORTED_BY_ARRIVAL_BIT,
    SYNC_LOST_BIT,
)
from ridethrough.gateway.connectors.c37118.frames import Configuration
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.formats.readings import Readings
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.connectors import PmuStream
from ridethrough.solver.jit import compile_inline, compile_kernel

MAX_MISSING_SHARE = 0.1  # of a window; a longer run without readings is a gap, and `min_completeness` judges the rest
MAX_TRACKED_LEAD_NS = 50_000_000  # a jump to further ahead of the fleet's time may be a wrong timestamp
_MAX_OUTLIER_COUNT = 2  # consecutive frames; more may be the true end of a gap in a stream that leads the clock
# A slower carrier ends a series' windows once it has led the fastest one by that lag for this timeout.
_MAX_CARRIER_LAG_NS, _PERIOD_TIMEOUT_NS = 250_000_000, 750_000_000
_ROUNDING_NS = 1_000_000  # some concentrators round timestamps to milliseconds
_QUALITY_BITS = DATA_ERROR_BITS | SYNC_LOST_BIT | SORTED_BY_ARRIVAL_BIT | 7 << 6  # of STAT; the last are PMU_TQ
_ABSENT_INTEGER = 0x8000
_UNUSABLE_OUTCOMES = ("invalid", "time_quality", "late", "shed")
_INVALID, _TIME_QUALITY, _LATE, _SHED, _READING_COUNT, _GAP_COUNT, _WATERMARK_COUNT = range(7)

# Worst-case time error in seconds, by the code in FRACSEC and by the PMU_TQ code in STAT.
_FRAME_TIME_ERRORS = np.array([0.0, *(float(f"1e{exponent}") for exponent in range(-9, 2)), *[math.inf] * 4])
_STATION_TIME_ERRORS = np.array([0.0, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2, math.inf])

REFUSAL_COLUMNS = {reason: f"{reason}_count" for reason in ("invalid", "time_quality", "late", "future")}
DEVICE_DTYPE = np.dtype(
    [
        *((name, "i8") for name in ("time_base", "field_start", "field_end", "field_limit")),
        ("reading_count", "i8"),  # in each frame
        ("instants_per_second", "i8"),
        ("period_ns", "i8"),  # rounded up; 0 if DATA_RATE is 0
        ("previous_ns", "i8"),  # of the previous frame that was no outlier
        ("arrival_ns", "i8"),  # the fleet's time when that frame was decoded
        ("outlier_count", "i8"),  # since that frame
        ("is_interrupted", "i8"),  # frames before the next one may have been lost
        ("is_concentrator", "i8"),  # the time quality in FRACSEC then describes no station's clock
        ("max_time_error_s", "f8"),
        *((name, "i8") for name in ("frame_count", *REFUSAL_COLUMNS.values())),  # since the last health check
        ("refused_ns", "i8"),  # of the latest refused reading
        ("refused_status", "i8"),  # its STAT; 0 if its whole frame was late
    ]
)
# The progress of one source and metric, over all devices that carry it.
_SERIES_DTYPE = np.dtype(
    [
        ("latest_ns", "i8"),  # of a usable reading
        ("period_ns", "i8"),  # of the fastest carrier
        ("period_expiry_ns", "i8"),  # the fleet's time after which a slower carrier replaces `period_ns`, or 0
        ("fastest_ns", "i8"),  # the latest timestamp of a carrier with `period_ns`
        ("is_period_lost", "i8"),  # such a carrier has been interrupted since then
        ("is_interrupted", "i8"),  # a carrier has been lost since `latest_ns` last advanced
        ("resumed_ns", "i8"),  # the first instant after those that an interruption cost, until a backup has sent them
        ("bridged_ns", "i8"),  # the last instant before those that are still missing
        ("watermark_ns", "i8"),
        ("carrier_count", "i8"),
        ("boundary_ns", "i8"),  # the latest window end that a carrier has reached
        ("reached_count", "i8"),  # the carriers that have reached it
    ]
)
# The progress of one field. It is a carrier of its series from its first usable reading until an interruption.
_PROGRESS_DTYPE = np.dtype(
    [
        ("is_carrier", "i8"),
        ("latest_ns", "i8"),  # of a usable reading
        ("run_start_ns", "i8"),  # every instant from this one until `latest_ns` had a usable reading
        ("boundary_ns", "i8"),
    ]
)


class DecodedFrames(NamedTuple):
    readings: Readings
    unusable_counts: dict[str, int]  # readings, by outcome
    gaps: IntArray  # rows of a source, and the time before which it lacks frames
    watermarks: IntArray  # rows of a source, and a window boundary before which it will have no further frame


def compute_period_ns(data_rate: int) -> int:
    return -(-(10**9) // data_rate) if data_rate > 0 else -data_rate * 10**9


class FrameDecoder:
    def __init__(self, device_count: int) -> None:
        self.allowed_lateness_ms = 100.0  # of the producer that gets the readings
        self.devices: NDArray[Any] = np.zeros(device_count, DEVICE_DTYPE)
        self.fields: NDArray[Any] = np.zeros(0, FIELD_DTYPE)
        self.is_shed: BoolArray = np.zeros(0, np.bool_)  # as in `Schema`
        self._field_count = 0
        self._progress: NDArray[Any] = np.zeros(0, _PROGRESS_DTYPE)
        self._series: NDArray[Any] = np.zeros((0, 0), _SERIES_DTYPE)

    def reserve_devices(self, count: int) -> None:
        if count > len(self.devices):
            self.devices = np.append(self.devices, np.zeros(count - len(self.devices), DEVICE_DTYPE))

    def configure_device(self, index: int, config: PmuStream, configuration: Configuration, rows: NDArray[Any]) -> None:
        stations, rate = configuration.stations, configuration.data_rate
        is_concentrator = len(stations) != 1 or stations[0].id_code != config.id_code
        timing = configuration.time_base, max(rate, 1), compute_period_ns(rate), int(is_concentrator)
        self._replace_fields(index, rows, timing, float(config.max_time_error_s))

    def clear_device(self, index: int) -> None:
        """Make the device yield nothing, and forget its stream's time."""
        self._replace_fields(index, self.fields[:0].copy(), (0, 0, 0, 0), 0.0)
        self.devices[["previous_ns", "arrival_ns", "outlier_count"]][index] = 0

    def compute_loads(self) -> FloatArray:
        """Return each device's readings/s at its configured rate."""
        periods = self.devices["period_ns"]
        loads: FloatArray = self.devices["reading_count"] * 1e9 / np.where(periods > 0, periods, 1e9)
        return loads

    def _replace_fields(self, index: int, rows: NDArray[Any], timing: tuple[int, ...], max_time_error_s: float) -> None:
        if self._field_count + len(rows) > len(self.fields):
            added_count = self._field_count + len(rows)
            self.fields = np.concatenate([self.fields, np.zeros(added_count, FIELD_DTYPE)])
            self._progress = np.concatenate([self._progress, np.zeros(added_count, _PROGRESS_DTYPE)])
        tables = self.devices, index, self.fields, self._progress, self._series
        self._field_count = _configure_device(*tables, rows, self._field_count, timing, max_time_error_s)

    def interrupt_device(self, index: int) -> None:
        """Record that frames of a device may be lost. No watermark waits for it until its next usable reading."""
        _remove_carriers(self.devices, index, self.fields, self._progress, self._series, True)

    def list_sources(self, index: int) -> IndexArray:
        sources: IndexArray = self.fields["source"][
            self.devices[index]["field_start"] : self.devices[index]["field_end"]
        ]
        return sources[sources >= 0]

    def list_all_sources(self, indices: IntArray) -> tuple[IntArray, IntArray]:
        """Return the source of each mapped field of these devices, and its device's position in `indices`."""
        starts = self.devices["field_start"][indices]
        counts = self.devices["field_end"][indices] - starts
        positions = np.arange(len(indices)).repeat(counts)
        sources = self.fields["source"][np.arange(len(positions)) + (starts - counts.cumsum() + counts)[positions]]
        return sources[sources >= 0].astype(np.int64), positions[sources >= 0]

    def list_series(self, index: int) -> set[tuple[int, int]]:
        """Return the source and metric of each mapped field."""
        rows = self.fields[self.devices[index]["field_start"] : self.devices[index]["field_end"]]
        return set(rows[rows["source"] >= 0][["source", "metric"]].tolist())

    def list_exclusive_sources(self, index: int) -> IndexArray:
        """Return the sources that no other device carries."""
        starts, ends = self.devices["field_start"], self.devices["field_end"]
        size = len(self.fields) + 1
        is_other = (np.bincount(starts, minlength=size) - np.bincount(ends, minlength=size)).cumsum()[:-1] > 0
        is_other[starts[index] : ends[index]] = False
        sources = self.list_sources(index)
        return sources[~np.isin(sources, self.fields["source"][is_other])]

    def decode_frames(
        self,
        data: ByteArray,
        frames: IntArray,
        required_metrics: BoolArray,
        window_ns: int,
        times: tuple[int, int, int],
    ) -> DecodedFrames:
        """Decode verified data frames. Each row of `frames` is a device and the offset of a frame of its size.

        `times` are the earliest acceptable timestamp, the fleet's time and the latest acceptable timestamp.
        """
        if self._series.shape != required_metrics.shape:
            previous, self._series = self._series, np.zeros(required_metrics.shape, _SERIES_DTYPE)
            self._series[: previous.shape[0], : previous.shape[1]] = previous
        size = int((self.devices["field_end"][frames[:, 0]] - self.devices["field_start"][frames[:, 0]]).sum())
        columns = np.empty(size, np.int32), np.empty(size, np.int32), np.empty(size, np.int64), np.empty(size)
        output = _Output(*columns, np.empty((size, 2), np.int64), np.empty((size, 2), np.int64), np.zeros(7, np.int64))
        _decode_frames(
            data,
            frames,
            self.devices,
            self.fields,
            self._progress,
            self._series,
            self.is_shed,
            required_metrics,
            window_ns,
            round(self.allowed_lateness_ms * 10**6),
            times,
            output,
        )
        counts = output.counts.tolist()
        sources, metrics, timestamps, values = (column[: counts[_READING_COUNT]] for column in columns)
        return DecodedFrames(
            Readings(sources, metrics, timestamps, values),  # type: ignore[arg-type]
            dict(zip(_UNUSABLE_OUTCOMES, counts, strict=False)),
            output.gaps[: counts[_GAP_COUNT]],
            output.watermarks[: counts[_WATERMARK_COUNT]],
        )


class _Output(NamedTuple):
    sources: IndexArray
    metrics: IndexArray
    timestamps: IntArray
    values: FloatArray
    gaps: IntArray
    watermarks: IntArray
    counts: IntArray


@compile_inline
def read_uint16(data: ByteArray, offset: int) -> int:
    return int(np.int64(data[np.uint64(offset)]) << 8 | np.int64(data[np.uint64(offset + 1)]))


@compile_inline
def _read_uint32(data: ByteArray, offset: int) -> int:
    return read_uint16(data, offset) << 16 | read_uint16(data, offset + 2)


@compile_inline
def _read_number(data: ByteArray, offset: int, size: int) -> float:
    if size == 4:
        return float(np.float64(np.uint32(_read_uint32(data, offset)).view(np.float32)))
    word = read_uint16(data, offset)
    return math.nan if word == _ABSENT_INTEGER else float(word - 2 * (word & 0x8000))


@compile_inline
def _read_value(data: ByteArray, frame_offset: int, field: Any) -> float:
    offset, size = frame_offset + field["offset"], field["size"]
    value = _read_number(data, offset, size)
    if field["conversion"] != SCALAR:
        second = _read_number(data, offset + size, size)
        if field["conversion"] == RECTANGULAR_MAGNITUDE:
            value = math.sqrt(value * value + second * second)
        elif field["conversion"] != POLAR_MAGNITUDE:
            value = math.atan2(second, value)
        elif math.isnan(second):  # a polar integer magnitude is unsigned, so the angle marks it as absent
            value = math.nan
        elif size == 2:
            value = float(read_uint16(data, offset))
    return float(value * field["scale"] + field["bias"])


@compile_inline
def _convert_fraction(fraction: int, device: Any) -> tuple[int, bool]:
    """Return FRACSEC in nanoseconds, and whether it denotes a reporting instant.

    The same instant gives the same value under every TIME_BASE, so that two concentrators' copies are duplicates.
    """
    fraction_ns, rate = fraction * 10**9 // device["time_base"], device["instants_per_second"]
    instant_ns = (fraction_ns * rate + 10**9 // 2) // 10**9 * 10**9 // rate
    is_instant = abs(fraction_ns - instant_ns) <= min(
        _ROUNDING_NS + 10**9 // device["time_base"], device["period_ns"] // 3
    )
    return instant_ns if is_instant else fraction_ns, is_instant


@compile_inline
def _append_row(rows: IntArray, counts: IntArray, counter: int, source: int, timestamp: int) -> None:
    rows[counts[counter], 0], rows[counts[counter], 1] = source, timestamp
    counts[counter] += 1


@compile_inline
def _has_reached(all_series: NDArray[Any], required_metrics: BoolArray, source: int, boundary: int) -> bool:
    is_reached = True
    for metric in range(required_metrics.shape[1]):
        is_reached &= all_series[source, metric]["watermark_ns"] >= boundary or not required_metrics[source, metric]
    return is_reached


@compile_kernel
def _remove_carriers(
    devices: NDArray[Any],
    device_index: int,
    fields: NDArray[Any],
    all_progress: NDArray[Any],
    all_series: NDArray[Any],
    is_lost: bool,
) -> None:
    """`is_lost` is false if only the mapping of the device changes."""
    for index in range(devices[device_index]["field_start"], devices[device_index]["field_end"]):
        if all_progress[index]["is_carrier"]:
            all_progress[index]["is_carrier"] = 0
            series = all_series[fields[index]["source"], fields[index]["metric"]]
            series["carrier_count"] -= 1
            series["is_interrupted"] |= is_lost
            if is_lost and series["period_ns"] == devices[device_index]["period_ns"]:
                series["is_period_lost"] = 1


@compile_kernel
def _configure_device(
    devices: NDArray[Any],
    index: int,
    fields: NDArray[Any],
    all_progress: NDArray[Any],
    all_series: NDArray[Any],
    rows: NDArray[Any],
    field_count: int,
    timing: tuple[int, ...],
    max_time_error_s: float,
) -> int:
    """Return the count of the fields that are allocated afterwards. `fields` must have room for `rows` beyond them."""
    device, (time_base, instants_per_second, period_ns, is_concentrator) = devices[index], timing
    start, is_slower = device["field_start"], period_ns > device["period_ns"]
    has_same_series = len(rows) == device["field_end"] - start
    for row in range(len(rows) if has_same_series else 0):
        field = fields[start + row]
        has_same_series &= rows[row]["source"] == field["source"] and rows[row]["metric"] == field["metric"]
    if is_slower or not has_same_series:
        _remove_carriers(devices, index, fields, all_progress, all_series, is_slower)
    if start + len(rows) > device["field_limit"]:
        start, field_count = field_count, field_count + len(rows)
        device["field_start"], device["field_limit"] = start, field_count
    device["field_end"], device["reading_count"] = start + len(rows), 0
    for row in range(len(rows)):
        fields[start + row] = rows[row]
        device["reading_count"] += rows[row]["source"] >= 0
        if not has_same_series:  # the field's progress is that of another series
            progress = all_progress[start + row]
            progress["latest_ns"] = progress["run_start_ns"] = progress["boundary_ns"] = 0
    device["time_base"], device["instants_per_second"], device["period_ns"] = time_base, instants_per_second, period_ns
    device["is_concentrator"], device["max_time_error_s"] = is_concentrator, max_time_error_s
    return field_count


@compile_inline
def _is_outlier(device: Any, timestamp: int, now_ns: int) -> bool:
    """Whether a frame jumps ahead of both the fleet's time and its stream. A steady lead is a clock offset."""
    max_step = 2 * max(device["period_ns"], now_ns - device["arrival_ns"])
    return bool(timestamp > now_ns + MAX_TRACKED_LEAD_NS and timestamp - device["previous_ns"] > max_step)


@compile_inline
def _estimate_stream_time(device: Any, now_ns: int) -> int:
    """Return the timestamp that an outlier should have had. A gap up to its own would uncover later, whole windows."""
    estimate_ns = device["previous_ns"] + now_ns - device["arrival_ns"]
    return int(max(estimate_ns, now_ns) if device["outlier_count"] > _MAX_OUTLIER_COUNT else estimate_ns)


@compile_inline
def _record_interruption(series: Any, progress: Any, timestamp: int, period: int) -> None:
    """Track the instants that a lost or new carrier has skipped. Call this before `_record_reading`."""
    if timestamp > series["latest_ns"]:
        is_skip = timestamp - series["latest_ns"] > period + period // 2
        if is_skip and (series["is_interrupted"] or not progress["is_carrier"]):
            series["bridged_ns"] = series["bridged_ns"] if series["resumed_ns"] else series["latest_ns"]
            series["resumed_ns"] = timestamp
        series["is_interrupted"] = 0
    elif series["resumed_ns"] and 0 < timestamp - series["bridged_ns"] <= series["period_ns"] * 3 // 2:
        series["bridged_ns"] = timestamp
        if series["resumed_ns"] - timestamp <= series["period_ns"] * 3 // 2:
            series["resumed_ns"] = 0


@compile_inline
def _is_unbridged(series: Any, timestamp: int, window_ns: int, lateness_ns: int) -> bool:
    """Whether skipped instants can no longer be expected from a backup, or `timestamp` would seal their window."""
    if not series["resumed_ns"]:
        return False
    boundary = ((series["bridged_ns"] + series["period_ns"]) // window_ns + 1) * window_ns
    return bool(timestamp >= min(series["resumed_ns"] + max(lateness_ns, _MAX_CARRIER_LAG_NS), boundary + lateness_ns))


@compile_inline
def _record_reading(series: Any, progress: Any, timestamp: int, period: int, window_ns: int, is_tracked: bool) -> bool:
    """Record a usable reading, and return whether it ends a gap of its series."""
    max_missing_ns = int(MAX_MISSING_SHARE * window_ns) if series["carrier_count"] else 0
    if period > 1:  # whole frames; `period` is rounded up
        max_missing_ns = max_missing_ns // (period - 1) * period
    max_step = period + period // 2 + max_missing_ns
    ends_gap = (period > 0 or not progress["is_carrier"]) and timestamp - series["latest_ns"] > max_step
    series["carrier_count"] += 1 - progress["is_carrier"]
    progress["is_carrier"] = 1
    if is_tracked:
        if abs(timestamp - progress["latest_ns"] - period) >= period // 2:
            progress["run_start_ns"] = timestamp
        progress["latest_ns"], series["latest_ns"] = timestamp, max(series["latest_ns"], timestamp)
    return bool(ends_gap)


@compile_inline
def _record_period(series: Any, timestamp: int, period: int, now_ns: int) -> bool:
    """Keep the smallest period among the carriers that still deliver usable readings.

    Return whether it has grown. That ends a gap, because a slower carrier lacks frames of the faster one.
    """
    previous_period = series["period_ns"]
    if (
        period <= (previous_period or period)
        or (series["is_period_lost"] and series["carrier_count"] == 1)
        or 0 < series["period_expiry_ns"] < now_ns
    ):
        series["period_ns"], series["fastest_ns"] = period, timestamp
        series["period_expiry_ns"], series["is_period_lost"] = 0, 0
    elif not series["period_expiry_ns"] and timestamp - series["fastest_ns"] > previous_period + _MAX_CARRIER_LAG_NS:
        series["period_expiry_ns"] = now_ns + _PERIOD_TIMEOUT_NS  # after a pause, the faster backlog may follow
    return bool(0 < previous_period < series["period_ns"])


@compile_inline
def _record_window_end(series: Any, progress: Any, timestamp: int, boundary: int, window_ns: int) -> bool:
    """Record a carrier's last frame before `boundary`. Return whether no other carrier can add to that window."""
    if series["boundary_ns"] < boundary:
        series["boundary_ns"], series["reached_count"] = boundary, 0
    if progress["boundary_ns"] < boundary == series["boundary_ns"]:
        progress["boundary_ns"] = boundary
        series["reached_count"] += 1
    if series["resumed_ns"]:
        return False
    first_instant_limit = boundary - window_ns + series["period_ns"] - 1
    if progress["latest_ns"] == timestamp and progress["run_start_ns"] < first_instant_limit:
        return True
    is_reached = series["boundary_ns"] == boundary and series["reached_count"] >= series["carrier_count"]
    # A longer run without readings is a gap, which only the next reading declares.
    max_missing_ns = 0 if series["is_interrupted"] else MAX_MISSING_SHARE * window_ns
    return bool(is_reached and timestamp - series["latest_ns"] <= max_missing_ns)


@compile_inline
def _decode_regular_fields(
    data: ByteArray,
    offset: int,
    start: int,
    end: int,
    fields: NDArray[Any],
    all_progress: NDArray[Any],
    all_series: NDArray[Any],
    is_shed: BoolArray,
    times_ns: tuple[int, int, int],
    output: _Output,
) -> int:
    """Decode fields for as long as each merely continues its series, and return the first that does not.

    The frame must follow its predecessor, and must not be its window's last. The result is that of `_decode_frames`.
    """
    (previous_ns, timestamp, period), position, index = times_ns, np.uint64(output.counts[_READING_COUNT]), start
    sources, metrics, timestamps, values = output.sources, output.metrics, output.timestamps, output.values
    while index < end:
        field, progress = fields[np.uint64(index)], all_progress[np.uint64(index)]
        source, metric = field["source"], field["metric"]
        if source < 0 or (source < len(is_shed) and is_shed[np.uint64(source)]):
            break
        series, value = all_series[np.uint64(source), np.uint64(metric)], _read_value(data, offset, field)
        differences = (progress["latest_ns"] ^ previous_ns) | (series["latest_ns"] ^ previous_ns)
        differences |= (series["period_ns"] ^ period) | (progress["is_carrier"] ^ 1) | series["resumed_ns"]
        differences |= series["period_expiry_ns"] | series["is_period_lost"] | series["is_interrupted"]
        if differences | (read_uint16(data, offset + field["status_offset"]) & _QUALITY_BITS) or value - value != 0:
            break
        progress["latest_ns"] = series["latest_ns"] = series["fastest_ns"] = timestamp
        sources[position], metrics[position], timestamps[position], values[position] = source, metric, timestamp, value
        position, index = position + np.uint64(1), index + 1
    output.counts[_READING_COUNT] = position
    return index


@compile_kernel
def _decode_frames(
    data: ByteArray,
    frames: IntArray,
    devices: NDArray[Any],
    fields: NDArray[Any],
    all_progress: NDArray[Any],
    all_series: NDArray[Any],
    is_shed: BoolArray,
    required_metrics: BoolArray,
    window_ns: int,
    lateness_ns: int,
    times: tuple[int, int, int],
    output: _Output,
) -> None:
    (earliest_ns, now_ns, latest_ns), counts = times, output.counts
    for row in range(len(frames)):
        device, offset = devices[frames[row, 0]], frames[row, 1]
        if not device["time_base"]:  # it does not feed this pipeline
            continue
        fraction, period = _read_uint32(data, offset + 10) & 0xFFFFFF, device["period_ns"]
        fraction_ns, is_instant = _convert_fraction(fraction, device)
        timestamp = _read_uint32(data, offset + 6) * 10**9 + fraction_ns
        quality = 0 if device["is_concentrator"] else data[offset + 10] & 15
        frame_error = _FRAME_TIME_ERRORS[quality] if fraction < device["time_base"] else math.inf
        is_tracked = timestamp <= latest_ns and period > 0 and not _is_outlier(device, timestamp, now_ns)
        previous_ns = device["previous_ns"]
        is_consecutive = is_tracked and abs(timestamp - previous_ns - period) < period // 2
        boundary = (timestamp // window_ns + 1) * window_ns
        device["outlier_count"] += 1
        device["frame_count"] += 1
        if is_tracked:
            device["previous_ns"], device["arrival_ns"], device["outlier_count"] = timestamp, now_ns, 0
        stream_ns = timestamp if is_tracked or period == 0 else _estimate_stream_time(device, now_ns)
        if device["is_interrupted"]:
            device["is_interrupted"] = 0
            _remove_carriers(devices, frames[row, 0], fields, all_progress, all_series, True)
        if timestamp + period + period // 2 + int(MAX_MISSING_SHARE * window_ns) < earliest_ns:
            counts[_LATE] += device["reading_count"]  # the next frame declares a gap, which ends before any open window
            device["late_count"] += device["reading_count"]
            device["refused_ns"], device["refused_status"] = timestamp, 0
            continue
        is_regular = is_consecutive and earliest_ns <= timestamp and timestamp + period < boundary
        is_regular &= frame_error <= device["max_time_error_s"]
        index, end = device["field_start"] - 1, device["field_end"]
        while (index := index + 1) < end:
            if is_regular:
                times_ns = previous_ns, timestamp, period
                index = _decode_regular_fields(
                    data, offset, index, end, fields, all_progress, all_series, is_shed, times_ns, output
                )
                if index == end:
                    break
            field = fields[index]
            source = field["source"]
            if source < 0:
                continue
            if source < len(is_shed) and is_shed[source]:
                counts[_SHED] += 1
                continue
            series, progress = all_series[source, field["metric"]], all_progress[index]
            status, value = read_uint16(data, offset + field["status_offset"]), _read_value(data, offset, field)
            is_valid = status & DATA_ERROR_BITS == 0 and math.isfinite(value)
            station_error = _STATION_TIME_ERRORS[status >> 6 & 7]
            has_estimate = station_error > 0 or frame_error > 0
            is_usable = (
                is_valid
                and status & field["refused_bits"] == 0
                and (has_estimate or status & SYNC_LOST_BIT == 0)
                and max(frame_error, station_error) <= device["max_time_error_s"]
            )
            is_recorded = is_usable and timestamp <= latest_ns
            if is_recorded and is_tracked:
                _record_interruption(series, progress, timestamp, period)
            ends_gap = is_recorded and _record_reading(series, progress, stream_ns, period, window_ns, is_tracked)
            if (is_recorded and is_tracked and _record_period(series, timestamp, period, now_ns)) or ends_gap:
                _append_row(output.gaps, counts, _GAP_COUNT, source, max(stream_ns, series["resumed_ns"]))
                series["resumed_ns"] = 0
            elif is_recorded and _is_unbridged(series, timestamp, window_ns, lateness_ns):
                _append_row(output.gaps, counts, _GAP_COUNT, source, series["resumed_ns"])
                series["resumed_ns"] = 0
            if not is_recorded or timestamp < earliest_ns:
                device["refused_ns"], device["refused_status"] = timestamp, status
                device["invalid_count"] += not is_valid
                device["time_quality_count"] += is_valid and not is_usable
                device["late_count"] += is_usable and timestamp < earliest_ns
                device["future_count"] += is_usable and timestamp > latest_ns
            if timestamp < earliest_ns:
                counts[_LATE] += 1
                continue
            if is_usable:
                position = counts[_READING_COUNT]
                output.sources[position], output.metrics[position] = source, field["metric"]
                output.timestamps[position], output.values[position] = timestamp, value
            counts[_READING_COUNT if is_usable else _TIME_QUALITY if is_valid else _INVALID] += 1
            next_ns = timestamp + (series["period_ns"] if is_instant else series["period_ns"] * 3 // 4)
            is_last = is_consecutive and series["watermark_ns"] < boundary <= next_ns
            if not (is_last and progress["is_carrier"] and frame_error <= device["max_time_error_s"]):
                continue
            if _record_window_end(series, progress, timestamp, boundary, window_ns):
                series["watermark_ns"] = boundary
                if _has_reached(all_series, required_metrics, source, boundary):
                    _append_row(output.watermarks, counts, _WATERMARK_COUNT, source, boundary)
