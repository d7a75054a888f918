"""Compiles a device's configuration and its channel mapping to a table of offsets and scales."""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from ridethrough.gateway.connectors.c37118.claims import Series
from ridethrough.gateway.connectors.c37118.frames import Configuration, Station
from ridethrough.gateway.formats.readings import UNKNOWN, Schema
from ridethrough.model.connectors import PmuChannel, PmuStream, StationChannel
from ridethrough.model.documents.messages import quote_value

ValueT = TypeVar("ValueT")
_Field = tuple[int, int, int, float, float]  # the conversion, size, offset, scale and bias

DATA_ERROR_BITS = 0xC000
SYNC_LOST_BIT = 0x2000
SORTED_BY_ARRIVAL_BIT = 0x1000

SCALAR, POLAR_MAGNITUDE, RECTANGULAR_MAGNITUDE, RECTANGULAR_ANGLE = range(4)

# One row describes how to compute one reading from a data frame. A station without readings has one row, whose source
# is UNKNOWN, so that its STAT is checked too.
FIELD_DTYPE = np.dtype(
    [
        ("source", "i4"),
        ("metric", "i4"),
        ("status_offset", "i4"),
        ("refused_bits", "u2"),
        ("conversion", "u1"),
        ("size", "u1"),
        ("offset", "i8"),
        ("scale", "f8"),
        ("bias", "f8"),
    ]
)


class _ChannelError(Exception):
    """A station lacks a channel. The message continues a sentence whose subject is that station."""


class FieldTable(NamedTuple):
    rows: NDArray[Any]  # of FIELD_DTYPE
    problems: list[str]  # stations and channels that yield no readings


def find_refused_channels(config: PmuStream, schema: Schema) -> dict[str, str]:
    """Return, by metric, why the pipeline cannot take a channel."""
    refusals = {}
    for name, channel in config.channels.items():
        if name not in schema.metrics:
            refusals[name] = f"the pipeline has no metric {quote_value(name)}"
        elif channel.quantity == "angle" and name not in schema.angle_metrics:
            refusals[name] = (
                f"metric {quote_value(name)} has an angle channel, whose mean would be wrong near ±π; "
                "add the metric to the pipeline's angle_metrics"
            )
    return refusals


def _format_station(station: Station) -> str:
    return f"station {station.id_code} {quote_value(station.name)}"


def _look_up_stations(stations: list[Station], table: Mapping[str, ValueT]) -> list[set[ValueT] | None]:
    """Return each station's value, if any; or None where reading the keys as IDCODEs and as names gives two."""
    mismatched = [station for station in stations if station.name != str(station.id_code)]
    ambiguous_keys = {station.name for station in mismatched} & {str(station.id_code) for station in stations}
    ambiguous_keys |= {station.name for station in stations} & {str(station.id_code) for station in mismatched}
    values: list[set[ValueT] | None] = []
    for station in stations:
        keys = table.keys() & {f"id:{station.id_code}", f"name:{station.name}"}
        keys = keys or table.keys() & {str(station.id_code), station.name}
        if station.name.isdecimal():
            candidates = {table[key] for key in keys}
        else:  # the key of such a name is no IDCODE, and the station's IDCODE takes precedence over it
            candidates = {table[key] for key in keys - {station.name} or keys}
        values.append(None if keys & ambiguous_keys or len(candidates) > 1 else candidates)
    return values


def _map_stations(stations: list[Station], sources: dict[str, str]) -> list[str | None]:
    """Return each station's source, or None if its key is ambiguous."""
    if not sources:
        return [station.name for station in stations]
    pairs = zip(stations, _look_up_stations(stations, sources), strict=True)
    return [None if names is None else min(names or [station.name]) for station, names in pairs]


def _specialize_channel(channel: PmuChannel, overrides: set[StationChannel] | None) -> PmuChannel:
    """Return the channel of a station whose entry in `channel.stations` is `overrides`."""
    if overrides is None:
        raise _ChannelError('has an ambiguous key in stations; write it as "id:IDCODE" or "name:NAME"')
    for item in overrides:
        selection = channel if item.name is None and item.position is None else item
        scale = channel.scale if item.scale is None else item.scale
        return replace(channel, name=selection.name, position=selection.position, scale=scale)
    return channel


def _locate_field(station: Station, channel: PmuChannel) -> _Field:
    names, index = station.analog_names if channel.quantity == "analog" else station.phasor_names, 0
    if (position := channel.position) is not None:
        if (index := position - 1) >= len(names):
            raise _ChannelError(f"has {len(names)} {channel.quantity} channels, and so none at position {position}")
        if channel.name not in (None, names[index]):
            actual = quote_value(names[index])
            raise _ChannelError(f"has {actual} at position {position}, not {quote_value(channel.name)}")
    elif channel.name is not None:
        if (count := names.count(channel.name)) != 1:
            remedy = "; select one by position" * (count > 1)
            raise _ChannelError(f"has {count} {channel.quantity} channels named {quote_value(channel.name)}{remedy}")
        index = names.index(channel.name)
    elif channel.needs_selection:
        raise _ChannelError(f"has no entry in the stations of a {channel.quantity} channel without a name or position")
    *_, scale, bias = field = _describe_field(station, channel, index)
    if not (scale and math.isfinite(scale + bias)):
        raise _ChannelError(f"declares the scale {scale:g} and the offset {bias:g} for {quote_value(names[index])}")
    return field


def build_field_table(
    configuration: Configuration,
    config: PmuStream,
    schema: Schema,
    claim_series: Callable[[Series, int], bool] = lambda *_: True,
    is_shared: bool = False,
) -> FieldTable:
    """`claim_series(series, id_code)` returns False if a station with another IDCODE supplies that series.

    `is_shared` means that the device also feeds other pipelines, so this one may lack its sources and metrics.
    """
    rows: list[tuple[float, ...]] = []
    refusals = find_refused_channels(config, schema)
    problems = [cause for metric, cause in refusals.items() if metric in schema.metrics or not is_shared]
    source_names = _map_stations(configuration.stations, config.sources)
    station_counts = Counter(map(schema.sources.get, source_names))  # by source, which may have several names
    overrides = {
        metric: _look_up_stations(configuration.stations, channel.stations)
        for metric, channel in config.channels.items()
        if channel.stations
    }
    for station_index, (station, source_name) in enumerate(zip(configuration.stations, source_names, strict=True)):
        rows.append((UNKNOWN, 0, station.status_offset, 0, 0, 0, 0, 0.0, 0.0))
        if source_name is None:
            problems.append(
                f'{_format_station(station)}: its key in sources is ambiguous; write it as "id:IDCODE" or "name:NAME"'
            )
            continue
        if source_name not in schema.sources:
            if not is_shared:
                problems.append(f"{_format_station(station)}: the pipeline has no source {quote_value(source_name)}")
            continue
        if station_counts[schema.sources[source_name]] > 1:
            problems.append(
                f"{_format_station(station)}: another station also maps to source {quote_value(source_name)}"
            )
            continue
        for metric_name in config.channels.keys() - refusals:
            channel = config.channels[metric_name]
            try:
                if channel.stations:
                    channel = _specialize_channel(channel, overrides[metric_name][station_index])
                *location, scale, bias = _locate_field(station, channel)
            except _ChannelError as error:
                problems.append(f"{_format_station(station)} {error}")
                continue
            # An angle is meaningless without synchronization: 26 microseconds are already a 1% error.
            refused_bits = DATA_ERROR_BITS | SORTED_BY_ARRIVAL_BIT | (channel.quantity == "angle") * SYNC_LOST_BIT
            indices = schema.sources[source_name], schema.metrics[metric_name]
            has_id_key = str(station.id_code) in config.sources or f"id:{station.id_code}" in config.sources
            if not (claim_series(indices, station.id_code) or has_id_key):
                problems.append(
                    f"{_format_station(station)}: an earlier device's station with another IDCODE maps to source "
                    f'{quote_value(source_name)}; if this is its copy, add the key "id:{station.id_code}" to sources'
                )
                continue
            factors = scale * channel.scale, bias * channel.scale
            if rows[-1][0] == UNKNOWN:
                rows.pop()
            rows.append((*indices, station.status_offset, refused_bits, *location, *factors))
    return FieldTable(np.array(rows, dtype=FIELD_DTYPE), problems)


def _describe_field(station: Station, channel: PmuChannel, index: int) -> _Field:
    """Return the field that gives `channel` in SI units."""
    if channel.quantity == "analog":
        scale, bias = station.analog_factors[2 * index : 2 * index + 2] or (1.0, 0.0)
        return SCALAR, station.analog_field_size, station.get_analog_offset(index), scale, bias
    size = station.frequency_field_size
    if channel.quantity == "frequency":
        scale, bias = (1e-3, station.nominal_frequency) if size == 2 else (1.0, 0.0)
        return SCALAR, size, station.frequency_offset, scale, bias
    if channel.quantity == "rocof":
        return SCALAR, size, station.frequency_offset + size, 0.01 if size == 2 else 1.0, 0.0
    size, offset = station.phasor_field_size, station.get_phasor_offset(index)
    if channel.quantity == "magnitude":
        conversion = POLAR_MAGNITUDE if station.is_polar else RECTANGULAR_MAGNITUDE
        return conversion, size, offset, station.phasor_scales[index], 0.0
    bias = -station.angle_offsets[index] if station.angle_offsets else 0.0
    if station.is_polar:
        return SCALAR, size, offset + size, 1e-4 if size == 2 else 1.0, bias
    return RECTANGULAR_ANGLE, size, offset, 1.0, bias
