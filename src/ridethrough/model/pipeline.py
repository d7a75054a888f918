"""The pipeline file schema."""

from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta

from ridethrough.model.fields import MAX_MAGNITUDE, Name, NonNegativeFloat, PositiveFloat, Probability, ResourceUnits
from ridethrough.model.resources import Resources, get_units

AGGREGATE_KIND = "aggregate"
ANOMALY_KIND = "anomaly"
OPERATOR_ENTRY_POINT_GROUP = "ridethrough.operators"
# The kinds of the operators that `analytics` expand into. The prefix keeps them apart from users' kinds.
ANALYTIC_KIND_PREFIX, MERGE_KIND_SUFFIX = "analytics:", ":merge"
# The operator that `alarms` expand into, which is also an output. No declared name has a colon.
ALARM_KIND, ALARM_OUTPUT = ANALYTIC_KIND_PREFIX + "alarms", "alarms:state"

MAX_SOURCE_COUNT = 4_000_000
MAX_OPERATOR_COUNT = 1_000_000
MAX_METRIC_COUNT = 64
MAX_ATTRIBUTE_COUNT = 64  # of one source
MAX_ALIAS_COUNT = 16  # of one source
MAX_ANALYTIC_COUNT = 1000
MAX_RANKING_LENGTH = 1000
MAX_QUANTILE_COUNT = 1001
MAX_SPAN_WINDOWS = 3600
MAX_ALARM_COUNT = 1000
MAX_DIVISOR = 1e15
MAX_RATE = 1e9
MAX_WINDOW_READINGS = 2_000_000_000  # of one source and metric; a batch counts them in 32 bits
MAX_RAW_WINDOW_READINGS = 2_000_000  # of one source over all its metrics, if they are sent raw; they fill one frame
MAX_BUFFERED_READINGS = 200_000_000  # in one producer
REORDER_LIMIT_NS = 10 * 10**9  # a producer keeps a series' readings for this long, to recognize a repeat
MIN_DEADLINE_MS_FOR_REPAIR = 500  # a repair across regions fits no shorter deadline; see journal/standby-epoch.md

Milliseconds = Annotated[int, Meta(ge=20, le=86_400_000)]
Limit = Annotated[float, Meta(ge=-MAX_MAGNITUDE, le=MAX_MAGNITUDE)]
StatisticName = Literal["count", "sum", "min", "max", "mean", "stddev", "total"]


def reads_source_means(kind: str) -> bool:
    """Whether an operator of `kind` receives the mean of each upstream source."""
    is_scan = kind.startswith(ANALYTIC_KIND_PREFIX) and not kind.endswith(MERGE_KIND_SUFFIX) and kind != ALARM_KIND
    return is_scan or kind == ANOMALY_KIND


class Source(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """An origin of readings. `value` is its weight in coverage; `rate` is in readings per second per metric."""

    name: Name
    value: NonNegativeFloat = 1.0
    rate: Annotated[float, Meta(ge=0, le=MAX_RATE)] | None = None
    metrics: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None  # None for all of the pipeline's
    attributes: Annotated[dict[str, int | float | str], Meta(max_length=MAX_ATTRIBUTE_COUNT)] | None = None
    hold_ms: Milliseconds | None = None  # the greatest age at which its last reading stands in for a missing one
    aliases: Annotated[tuple[str, ...], Meta(max_length=MAX_ALIAS_COUNT)] = ()  # that senders may use for `name`


class Operator(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A computation over either `sources` or `inputs`. `allowed` lists the clusters or domains where it may run."""

    name: Name
    kind: str
    demand: Resources
    sources: tuple[str, ...] = ()
    inputs: tuple[str, ...] = ()
    allowed: tuple[str, ...] | None = None
    parameters: dict[str, Any] = {}

    @property
    def units(self) -> int:
        return get_units(self.demand)


class AnomalyParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The schema of an anomaly operator's `parameters`. The operator supplies the defaults."""

    threshold: PositiveFloat | msgspec.UnsetType = msgspec.UNSET
    warmup_windows: Annotated[int, Meta(ge=2, le=1_000_000)] | msgspec.UnsetType = msgspec.UNSET


class Output(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An operator whose results are published. `weight` is its share of the expected loss."""

    operator: str
    weight: NonNegativeFloat = 1.0


class Analytic(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A built-in computation on the sources of the operator `over`. It becomes the output `name`."""

    name: Name
    kind: str
    over: str | tuple[str, ...]  # two operators for a `difference`
    metric: str | None = None  # None if the pipeline has only one
    divide_by: str | None = None  # an attribute of the sources
    weight: NonNegativeFloat = 1.0
    demand: Resources | None = None  # of each of its operators; None for the measured one
    # `model.analytics.ANALYTIC_KINDS` says which kind takes which of these.
    k: Annotated[int, Meta(ge=1, le=MAX_RANKING_LENGTH)] | None = None
    min: Limit | None = None
    max: Limit | None = None
    quantiles: Annotated[tuple[Probability, ...], Meta(min_length=1, max_length=MAX_QUANTILE_COUNT)] | None = None
    span_ms: Milliseconds | None = None

    @property
    def roots(self) -> tuple[str, ...]:
        return (self.over,) if isinstance(self.over, str) else self.over


class Alarm(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """A condition on a statistic of an output: it is under `below` or over `above` for `for_ms`."""

    name: Name
    output: str
    metric: str | None = None  # None if the pipeline has only one
    statistic: Annotated[str, Meta(extra_json_schema={"enum": list(get_args(StatisticName))})]
    below: Limit | None = None
    above: Limit | None = None
    for_ms: Annotated[int, Meta(ge=0, le=30 * 86_400_000)] = 0
    min_coverage: Probability = 0.5


class Pipeline(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A directed acyclic graph of operators over tumbling event-time windows."""

    name: Name
    window_ms: Milliseconds
    deadline_ms: Milliseconds
    weight: PositiveFloat = 1.0
    metrics: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_METRIC_COUNT)] = ("value",)
    angle_metrics: tuple[str, ...] = ()
    min_completeness: Probability = 0.9
    target_coverage: Annotated[float, Meta(gt=0, le=1)] | None = None  # of the first output
    # An unset key is not encoded, so a document without it keeps the digest that earlier versions stored.
    units_per_core: ResourceUnits | msgspec.UnsetType = msgspec.UNSET
    standby_epoch: Literal["auto", "always", "never"] | msgspec.UnsetType = msgspec.UNSET  # unset means `auto`
    sources: Annotated[tuple[Source, ...], Meta(min_length=1, max_length=MAX_SOURCE_COUNT)]
    operators: Annotated[tuple[Operator, ...], Meta(min_length=1, max_length=MAX_OPERATOR_COUNT)]
    outputs: Annotated[tuple[Output, ...], Meta(min_length=1)]
    analytics: Annotated[tuple[Analytic, ...], Meta(max_length=MAX_ANALYTIC_COUNT)] | msgspec.UnsetType = msgspec.UNSET
    alarms: Annotated[tuple[Alarm, ...], Meta(max_length=MAX_ALARM_COUNT)] | msgspec.UnsetType = msgspec.UNSET

    @property
    def allows_standby_epoch(self) -> bool:
        """Whether the spare capacity should run a second placement."""
        is_needed = self.standby_epoch != "never" and self.deadline_ms < MIN_DEADLINE_MS_FOR_REPAIR
        return is_needed or self.standby_epoch == "always"
