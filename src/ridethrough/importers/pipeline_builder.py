"""Builds an aggregation tree that follows a substation hierarchy.

Each group becomes an aggregate named after its level and its path, such as `district-north.harbor`, so editing one
group leaves the operators of the others unchanged. A group that is too large for one operator is split into
`NAME_leaf-N` and `NAME_merge-DEPTH-N` operators. A group that is its parent's only child shares the parent's operator,
because an additional hop would add latency and risk.
"""

import dataclasses
import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from ridethrough.importers.cost_model import CostModel
from ridethrough.importers.substations import SubstationTable, convert_to_name
from ridethrough.importers.table import normalize_header
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.documents.validation import validate_pipeline
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND, MAX_RATE, Operator, Output, Pipeline
from ridethrough.model.resources import CPU, SCALE, UNITS, Resources

ItemT = TypeVar("ItemT")

_ROOT_WEIGHT = 0.8  # if there are other outputs; they share the remainder equally


@dataclasses.dataclass(frozen=True, kw_only=True)
class BuildOptions:
    name: str
    window_ms: int
    deadline_ms: int
    metrics: tuple[str, ...]  # if empty, those that the table names, or else `value`
    max_leaf_sources: int
    max_leaf_rate: float  # readings per second per metric; a single faster source gets its own leaf
    max_fan_in: int
    assumed_rate: float  # for the demand of a source without a rate
    units_per_core: int  # the demand of an operator that keeps one core busy
    output_level: str | None  # the level whose aggregates are outputs too
    anomaly_level: str | None  # the level whose aggregates feed a classifier
    angle_metrics: tuple[str, ...] = ()  # each is a metric too
    restrict_level: str | None = None  # the level whose groups run only in the cluster or domain of their name
    location_names: tuple[str, ...] = ()  # of the inventory's clusters and domains, if it is known
    resources: tuple[str, ...] = (UNITS,)  # in which the demands are written


def build_pipeline(table: SubstationTable, costs: CostModel, options: BuildOptions) -> Pipeline:
    """Return a validated pipeline whose output `root` covers every substation of `table`."""
    if not 0 <= options.assumed_rate <= MAX_RATE or not options.max_leaf_rate > 0:
        raise InvalidInputError(
            f"assumed_rate {options.assumed_rate} must be from 0 to {MAX_RATE:g}, "
            f"and max_leaf_rate {options.max_leaf_rate} must be positive"
        )
    if options.max_leaf_sources < 1 or options.max_fan_in < 2:
        raise InvalidInputError(
            f"max_leaf_sources {options.max_leaf_sources} must be at least 1, "
            f"and max_fan_in {options.max_fan_in} at least 2"
        )
    if not options.resources or not {UNITS, CPU}.issuperset(options.resources):
        names = ", ".join(map(quote_value, options.resources)) or "neither in the inventory"
        raise InvalidInputError(f"resources: expected {UNITS} or {CPU}, got {names}")
    table_metrics = dict.fromkeys(metric for source in table.sources for metric in source.metrics or ())
    metrics = options.metrics or tuple(table_metrics)
    metrics += tuple(name for name in dict.fromkeys(options.angle_metrics) if name not in metrics)
    options = dataclasses.replace(options, metrics=metrics or ("value",))
    builder = _TreeBuilder(table, costs, options)
    builder.add_group("root", (), list(range(len(table.sources))))
    if options.restrict_level:
        builder.get_level_operators(options.restrict_level)  # rejects an unknown level
    output_names = list(builder.get_level_operators(options.output_level)) if options.output_level else []
    if options.anomaly_level:
        output_names.append(builder.add_classifier(builder.get_level_operators(options.anomaly_level)))
    output_names = [name for name in output_names if name != "root"]
    outputs = [Output(name, float(f"{(1 - _ROOT_WEIGHT) / len(output_names):.4g}")) for name in output_names]
    pipeline = Pipeline(
        name=options.name,
        window_ms=options.window_ms,
        deadline_ms=options.deadline_ms,
        metrics=options.metrics,
        angle_metrics=tuple(dict.fromkeys(options.angle_metrics)),
        units_per_core=options.units_per_core if UNITS in options.resources else UNSET,
        sources=tuple(table.sources),
        operators=tuple(builder.operators),
        outputs=(Output("root", _ROOT_WEIGHT if outputs else 1.0), *outputs),
    )
    validate_pipeline(pipeline)
    return pipeline


def _split_evenly(items: list[ItemT], part_count: int) -> list[list[ItemT]]:
    offsets = [len(items) * index // part_count for index in range(part_count + 1)]
    return [items[start:end] for start, end in pairwise(offsets)]


class _TreeBuilder:
    def __init__(self, table: SubstationTable, costs: CostModel, options: BuildOptions) -> None:
        self.operators: list[Operator] = []
        self._source_names = [source.name for source in table.sources]
        self._rates = [options.assumed_rate if source.rate is None else source.rate for source in table.sources]
        self._levels = list(table.labels_by_level.items())
        self._operators_by_level: dict[str, list[str]] = {level: [] for level in table.labels_by_level}
        self._cells_by_level = table.cells_by_level
        self._costs = costs
        self._options = options

    def get_level_operators(self, level: str) -> list[str]:
        operators = self._operators_by_level.get(normalize_header(level))
        if operators is None:
            known = ", ".join(self._operators_by_level) or "none; name their columns with --levels"
            raise InvalidInputError(f"unknown level {quote_value(level)}; the table's levels are {known}")
        return operators

    def add_group(self, name: str, path: tuple[str, ...], members: list[int]) -> None:
        """Add the operator `name` over the source indices `members`, after the operators below it."""
        if len(path) == len(self._levels):
            self._add_leaves(name, members)
            return
        level, labels = self._levels[len(path)]
        subgroups = defaultdict(list)
        for member in members:
            subgroups[labels[member]].append(member)
        child_names = []
        for label, subgroup in sorted(subgroups.items()):
            child_path = (*path, label)
            child_names.append(name if len(subgroups) == 1 else f"{convert_to_name(level)}-{'.'.join(child_path)}")
            first_index = len(self.operators)
            self.add_group(child_names[-1], child_path, subgroup)
            if level == normalize_header(self._options.restrict_level or ""):
                allowed = (self._find_location(self._cells_by_level[level][subgroup[0]]),)
                self.operators[first_index:] = [replace(item, allowed=allowed) for item in self.operators[first_index:]]
        self._operators_by_level[level] += child_names
        if len(subgroups) > 1:
            self._add_merge_tree(name, child_names)

    def add_classifier(self, inputs: Sequence[str]) -> str:
        cost_us = self._costs.anomaly_us + self._costs.anomaly_input_us * len(inputs)
        demand = self._compute_demand(cost_us + self._costs.anomaly_source_us * len(self._source_names))
        self.operators.append(Operator("classifier", ANOMALY_KIND, demand, inputs=tuple(inputs)))
        return "classifier"

    def _find_location(self, group: str) -> str:
        """Return the name of the cluster or domain to which `group` is restricted."""
        name, names = convert_to_name(group).lower(), self._options.location_names
        matches = [item for item in names or (name,) if normalize_header(item) == normalize_header(name)]
        if len(matches) != 1:
            raise InvalidInputError(
                f"restrict_level: the group {quote_value(group)} matches {len(matches)} clusters or domains; "
                "give exactly one of them the group's name"
            )
        return matches[0]

    def _add_leaves(self, name: str, members: list[int]) -> None:
        members = sorted(members, key=self._source_names.__getitem__)
        chunks = _split_evenly(members, math.ceil(len(members) / self._options.max_leaf_sources))
        parts = [part for chunk in chunks for part in self._split_by_rate(chunk)]
        if len(parts) == 1:
            self._add_leaf(name, members)
        else:
            leaves = [self._add_leaf(f"{name}_leaf-{number}", part) for number, part in enumerate(parts, 1)]
            self._add_merge_tree(name, leaves)

    def _split_by_rate(self, members: list[int]) -> list[list[int]]:
        if len(members) == 1 or self._sum_rates(members) <= self._options.max_leaf_rate:
            return [members]
        return [part for half in _split_evenly(members, 2) for part in self._split_by_rate(half)]

    def _sum_rates(self, members: list[int]) -> float:
        return sum(map(self._rates.__getitem__, members))

    def _add_leaf(self, name: str, members: list[int]) -> str:
        reading_count = self._sum_rates(members) * self._options.window_ms / 1000
        cost_us = self._costs.leaf_us + self._costs.source_us * len(members) + self._costs.reading_us * reading_count
        sources = tuple(map(self._source_names.__getitem__, members))
        self.operators.append(Operator(name, AGGREGATE_KIND, self._compute_demand(cost_us), sources=sources))
        return name

    def _add_merge_tree(self, name: str, inputs: list[str]) -> None:
        depth = 0
        while len(inputs) > self._options.max_fan_in:
            depth += 1
            parts = _split_evenly(inputs, math.ceil(len(inputs) / self._options.max_fan_in))
            inputs = [
                self._add_aggregate(f"{name}_merge-{depth}-{number}", part) for number, part in enumerate(parts, 1)
            ]
        self._add_aggregate(name, inputs)

    def _add_aggregate(self, name: str, inputs: list[str]) -> str:
        demand = self._compute_demand(self._costs.aggregate_us + self._costs.aggregate_input_us * len(inputs))
        self.operators.append(Operator(name, AGGREGATE_KIND, demand, inputs=tuple(inputs)))
        return name

    def _compute_demand(self, cost_us: float) -> Resources:
        """Convert the cost of one window and metric to demand. Charging every metric in full is an upper bound."""
        options, window_us = self._options, self._options.window_ms * 1000
        units, scaled_cores = (
            max(1, math.ceil(cost_us * len(options.metrics) * scale / window_us))
            for scale in (options.units_per_core, SCALE)
        )
        if CPU not in options.resources:
            return units
        return {UNITS: units, CPU: scaled_cores / SCALE} if UNITS in options.resources else {CPU: scaled_cores / SCALE}
