"""The configuration that names the fields of a feed's JSON records."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

MESSAGE_KEY = "$key"
MAX_DEPTH = 8

FieldPath = Annotated[str, Meta(min_length=1, max_length=255)]  # a dot enters an object, or is part of a key


class FieldMapping(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """A record has either `metrics`, or one `value` with an optional `metric`."""

    source: FieldPath = "source"  # or MESSAGE_KEY
    timestamp: FieldPath = "timestamp_ns"
    timestamp_unit: Literal["s", "ms", "us", "ns", "iso8601"] = "ns"
    value: FieldPath = "value"
    metric: FieldPath = "metric"
    metrics: dict[str, FieldPath] = {}  # by metric
    quality: FieldPath | None = None
    good_quality: tuple[str | int | bool, ...] = ()  # compared as text; an absent or null field is ""

    def __post_init__(self) -> None:
        if self.metrics and (self.value, self.metric) != ("value", "metric"):
            raise ValueError("a mapping has either `metrics`, or `value` and `metric`")
        if (self.quality is None) == bool(self.good_quality):
            raise ValueError("a mapping needs both `quality` and `good_quality`, or neither")
        paths = [self.timestamp, self.value, self.metric, self.quality or "", *self.metrics.values()]
        if MESSAGE_KEY in paths:
            raise ValueError(f"only `source` can be {MESSAGE_KEY}")
        for path in (self.source, *paths):
            if path.count(".") >= MAX_DEPTH:
                raise ValueError(f"the field {path!r} has more than {MAX_DEPTH} levels")
