"""The rules that relate a document's entries to each other. Each check raises `InvalidInputError`."""

import math
import re
from collections.abc import Collection, Mapping, Sequence
from graphlib import CycleError, TopologicalSorter
from typing import NoReturn

import msgspec
from pyroaring import BitMap

from ridethrough.model.analytics import remove_generated
from ridethrough.model.documents.alarm_rules import check_alarms
from ridethrough.model.documents.analytics_rules import check_analytics
from ridethrough.model.documents.conversion import convert_document
from ridethrough.model.documents.messages import format_entry, prefix_errors, quote_value, suggest_name
from ridethrough.model.documents.resource_rules import check_amounts, check_capacities, check_demands
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NAME_LENGTH, MAX_NESTING_DEPTH, NAME_PATTERN
from ridethrough.model.inventory import MAX_MACHINE_COUNT, Inventory
from ridethrough.model.pipeline import (
    AGGREGATE_KIND,
    ANOMALY_KIND,
    MAX_BUFFERED_READINGS,
    MAX_RAW_WINDOW_READINGS,
    MAX_WINDOW_READINGS,
    OPERATOR_ENTRY_POINT_GROUP,
    REORDER_LIMIT_NS,
    AnomalyParameters,
    Operator,
    Pipeline,
)
from ridethrough.model.scenario import (
    GroupTarget,
    PlacementTarget,
    RelaysTarget,
    Scenario,
    Target,
    WorkerTarget,
    parse_target,
    validate_event,
)

_NAME_REGEX = re.compile(f"(?!.{{{MAX_NAME_LENGTH + 1}}}){NAME_PATTERN}")
_MAX_LISTED_NAMES = 8
_PARAMETERS_DEPTH = 4  # pipeline, operators, operator, parameters


def validate_pipeline(pipeline: Pipeline) -> None:
    """Check every rule of a pipeline, including the field ranges that a struct's constructor does not enforce."""
    _check_fields(pipeline)
    validate_pipeline_structure(pipeline)


def validate_pipeline_structure(pipeline: Pipeline) -> None:
    """Check the names and the graph of a pipeline whose field types and ranges were checked during decoding."""
    pipeline = remove_generated(pipeline)
    _check_name("name", pipeline.name)
    metric_indices = index_names("metrics", pipeline.metrics)
    _check_references("angle_metrics", pipeline.angle_metrics, metric_indices, "metric", "metrics")
    source_indices = index_names("sources", [source.name for source in pipeline.sources])
    operator_indices = index_names("operators", [operator.name for operator in pipeline.operators])
    _check_kinds(pipeline)
    for index, operator in enumerate(pipeline.operators):
        try:
            _check_operator(operator, operator_indices)
        except InvalidInputError as error:
            _reject_operator(pipeline, index, str(error))
    shared_sources = _check_leaves(pipeline, source_indices)
    _check_sources(pipeline)
    _check_aliases(pipeline, source_indices)
    inputs = [[operator_indices[name] for name in operator.inputs] for operator in pipeline.operators]
    order = _sort_operators(pipeline, inputs)
    _check_anomaly_consumers(pipeline, inputs)
    _check_disjoint_inputs(pipeline, inputs, order, shared_sources)
    _check_outputs(pipeline, operator_indices)
    _check_output_paths(pipeline, [operator_indices[output.operator] for output in pipeline.outputs], inputs, order)
    index_names("analytics", [analytic.name for analytic in pipeline.analytics or ()])
    check_analytics(pipeline)
    index_names("alarms", [alarm.name for alarm in pipeline.alarms or ()])
    check_alarms(pipeline)


def validate_inventory(inventory: Inventory) -> None:
    """Check every rule of an inventory."""
    _check_fields(inventory)
    if (machine_count := sum(cluster.machines for cluster in inventory.clusters)) > MAX_MACHINE_COUNT:
        raise InvalidInputError(
            f"clusters: machines add up to {machine_count:,}, and the limit is {MAX_MACHINE_COUNT:,}; "
            "count only the machines that run a worker"
        )
    domain_indices = index_names("failure_domains", [domain.name for domain in inventory.failure_domains])
    index_names("clusters", [cluster.name for cluster in inventory.clusters])
    for index, domain in enumerate(inventory.failure_domains):
        _check_json_value(f"{format_entry('failure_domains', index, domain.name)}: kind", domain.kind, 0)
    for index, cluster in enumerate(inventory.clusters):
        with prefix_errors(format_entry("clusters", index, cluster.name)):
            if cluster.name in domain_indices:
                raise InvalidInputError(
                    f"failure_domains[{domain_indices[cluster.name]}] has the same name; "
                    "rename one, because clusters and domains share a namespace"
                )
            _check_references("domains", cluster.domains, domain_indices, "domain", "failure_domains")
    check_capacities(inventory)


def validate_deployment(pipeline: Pipeline, inventory: Inventory) -> None:
    """Check that the inventory has every resource, cluster and domain named. Feasibility is the solver's decision."""
    check_demands(pipeline, inventory)
    group_names = collect_group_names(inventory)
    for index, operator in enumerate(pipeline.operators):
        for name in operator.allowed or ():
            if name not in group_names:
                _reject_operator(pipeline, index, f"allowed: {describe_unknown_group(name, group_names)}")


def validate_timeline(scenario: Scenario) -> None:
    """Check the rules of a scenario that need no inventory."""
    _check_fields(scenario)
    for index, event in enumerate(scenario.timeline):
        with prefix_errors(f"timeline[{index}]"):
            validate_event(event)
            if event.at_s > scenario.duration_s:
                raise InvalidInputError(
                    f"at_s {event.at_s:g} exceeds duration_s {scenario.duration_s:g}; "
                    "move the event or increase the duration"
                )


def validate_scenario(scenario: Scenario, inventory: Inventory, workers_per_cluster: int | None = None) -> None:
    """Check every rule of a scenario, and that its targets exist in `inventory`."""
    validate_timeline(scenario)
    for index, event in enumerate(scenario.timeline):
        with prefix_errors(f"timeline[{index}]: target"):
            for text in (*event.all_targets, *event.peers):
                validate_target(parse_target(text), inventory, workers_per_cluster)


def validate_target(target: Target, inventory: Inventory, workers_per_cluster: int | None = None) -> None:
    """Check that the cluster, domain or machine that `target` names exists in `inventory`."""
    if isinstance(target, GroupTarget):
        group_names = collect_group_names(inventory)
        if target.name not in group_names:
            raise InvalidInputError(describe_unknown_group(target.name, group_names))
    elif isinstance(target, RelaysTarget):
        validate_target(target.group, inventory)
    elif isinstance(target, PlacementTarget):
        scopes = ["machine", "cluster", *sorted({domain.kind for domain in inventory.failure_domains})]
        if target.scope not in scopes:
            remedy = suggest_name(target.scope, scopes, "use machine, cluster or the kind of a failure domain")
            raise InvalidInputError(f"unknown scope {quote_value(target.scope)}; {remedy}")
    elif isinstance(target, WorkerTarget):
        machine_counts = {cluster.name: workers_per_cluster or cluster.machines for cluster in inventory.clusters}
        if target.cluster not in machine_counts:
            remedy = suggest_name(target.cluster, machine_counts, "use a cluster of the inventory")
            raise InvalidInputError(f"unknown cluster {quote_value(target.cluster)}; {remedy}")
        if target.index >= machine_counts[target.cluster]:
            raise InvalidInputError(
                f"cluster {quote_value(target.cluster)} has no worker {target.index}; "
                f"use an index from 0 to {machine_counts[target.cluster] - 1}"
            )


def _check_fields(document: msgspec.Struct) -> None:
    try:
        content = msgspec.to_builtins(document)
    except (TypeError, RecursionError) as error:
        raise InvalidInputError(f"a field is not JSON-compatible: {error}") from None
    convert_document(content, type(document))


def collect_group_names(inventory: Inventory) -> set[str]:
    return {cluster.name for cluster in inventory.clusters} | {domain.name for domain in inventory.failure_domains}


def describe_unknown_group(name: str, group_names: Collection[str]) -> str:
    remedy = suggest_name(name, sorted(group_names), "use a name from the inventory")
    return f"unknown cluster or domain {quote_value(name)}; {remedy}"


def _reject_operator(pipeline: Pipeline, index: int, cause: str) -> NoReturn:
    raise InvalidInputError(f"{format_entry('operators', index, pipeline.operators[index].name)}: {cause}") from None


def _check_name(location: str, name: str) -> None:
    if not _NAME_REGEX.fullmatch(name):
        raise InvalidInputError(
            f"{location}: invalid name {quote_value(name)}; "
            f"a name matches {NAME_PATTERN} and has at most {MAX_NAME_LENGTH} characters"
        )


def index_names(collection: str, names: Sequence[str]) -> dict[str, int]:
    """Return the index of each name, after checking that the names are well formed and distinct."""
    indices = dict(zip(names, range(len(names)), strict=True))
    if len(indices) == len(names) and all(map(_NAME_REGEX.fullmatch, names)):
        return indices
    indices.clear()
    for index, name in enumerate(names):
        _check_name(f"{collection}[{index}]", name)
        if indices.setdefault(name, index) != index:
            raise InvalidInputError(
                f"{format_entry(collection, index, name)}: duplicate name, also used by "
                f"{collection}[{indices[name]}]; rename or remove one of the two"
            )
    return indices


def _check_references(field: str, names: Sequence[str], known: Collection[str], noun: str, collection: str) -> None:
    seen: set[str] = set()
    for name in names:
        if name not in known:
            remedy = suggest_name(name, known, f'declare it in the top-level "{collection}"')
            raise InvalidInputError(f"{field}: unknown {noun} {quote_value(name)}; {remedy}")
        if name in seen:
            raise InvalidInputError(f"{field}: duplicate {noun} {quote_value(name)}; list it once")
        seen.add(name)


def _check_kinds(pipeline: Pipeline) -> None:
    kinds = {AGGREGATE_KIND, ANOMALY_KIND}
    if all(operator.kind in kinds for operator in pipeline.operators):
        return
    from importlib.metadata import entry_points  # deferred: importing it and scanning take tens of milliseconds

    kinds |= entry_points(group=OPERATOR_ENTRY_POINT_GROUP).names
    for index, operator in enumerate(pipeline.operators):
        if operator.kind not in kinds:
            fallback = (
                f"use one of {', '.join(sorted(kinds))}, or install the package that registers it "
                f'in the entry-point group "{OPERATOR_ENTRY_POINT_GROUP}"'
            )
            remedy = suggest_name(operator.kind, sorted(kinds), fallback)
            _reject_operator(pipeline, index, f"unknown kind {quote_value(operator.kind)}; {remedy}")


def _check_operator(operator: Operator, operator_names: Collection[str]) -> None:
    if bool(operator.sources) == bool(operator.inputs):
        found = 'both "sources" and "inputs"' if operator.sources else 'neither "sources" nor "inputs"'
        raise InvalidInputError(f"has {found}; exactly one of them must be a non-empty list")
    _check_references("inputs", operator.inputs, operator_names, "operator", "operators")
    check_amounts("demand", operator.demand)
    if operator.allowed is not None and not operator.allowed:
        raise InvalidInputError("allowed: the list is empty; name a cluster or domain, or omit the key to allow all")
    if not operator.parameters:
        return
    if operator.kind == AGGREGATE_KIND:
        raise InvalidInputError('parameters: the kind "aggregate" takes none; remove them')
    if operator.kind == ANOMALY_KIND:
        with prefix_errors("parameters"):
            convert_document(operator.parameters, AnomalyParameters)
    _check_json_value("parameters", operator.parameters, _PARAMETERS_DEPTH)


def _check_json_value(location: str, value: object, depth: int) -> None:
    """Check that `value` is unchanged by a round trip through JSON or MessagePack."""
    match value:
        case dict() | list() | tuple() if depth > MAX_NESTING_DEPTH:
            raise InvalidInputError(f"{location}: nesting exceeds the limit of {MAX_NESTING_DEPTH} levels")
        case dict() if all(isinstance(key, str) for key in value):
            for key, item in value.items():
                _check_json_value(location, key, depth)
                _check_json_value(f"{location}[{quote_value(key)}]", item, depth + 1)
        case list() | tuple():
            for index, item in enumerate(value):
                _check_json_value(f"{location}[{index}]", item, depth + 1)
        case _ if not _is_json_scalar(value):
            raise InvalidInputError(
                f"{location}: {quote_value(value)} is not JSON-compatible; use Unicode strings, finite numbers, "
                "64-bit integers, booleans, null, lists, and mappings with string keys"
            )


def _is_json_scalar(value: object) -> bool:
    if isinstance(value, str):
        return not re.search("[\ud800-\udfff]", value)
    if isinstance(value, int):
        return -(2**63) <= value < 2**63
    return value is None or (isinstance(value, float) and math.isfinite(value))


def _check_leaves(pipeline: Pipeline, source_indices: dict[str, int]) -> dict[int, BitMap]:
    """Check that every source feeds a leaf. Return, by leaf, its sources that also feed another leaf."""
    references = [name for operator in pipeline.operators for name in operator.sources]
    if len(references) == len(source_indices) and set(references).issuperset(source_indices):
        return {}
    leaf_sources: dict[int, BitMap] = {}
    used, shared = BitMap(), BitMap()
    for index, operator in enumerate(pipeline.operators):
        with prefix_errors(format_entry("operators", index, operator.name)):
            _check_references("sources", operator.sources, source_indices, "source", "sources")
        sources = leaf_sources[index] = BitMap(map(source_indices.__getitem__, operator.sources))
        shared |= used & sources
        used |= sources
    if unused := used.flip(0, len(source_indices)):
        raise InvalidInputError(
            f"{format_entry('sources', unused.min(), pipeline.sources[unused.min()].name)}: feeds no leaf; "
            'add it to the "sources" of an operator, or remove it'
        )
    return {leaf: sources & shared for leaf, sources in leaf_sources.items()}


def _check_sources(pipeline: Pipeline) -> None:
    """Check each source's metrics, and that a window at its declared rate can be covered."""
    custom = [operator for operator in pipeline.operators if operator.kind not in (AGGREGATE_KIND, ANOMALY_KIND)]
    raw_sources = {name for operator in custom for name in operator.sources}
    buffered_seconds = min(pipeline.window_ms / 1000, REORDER_LIMIT_NS / 1e9)
    attribute_names: set[str] = set()
    for index, source in enumerate(pipeline.sources):
        count, limit, scope = (source.rate or 0) * pipeline.window_ms / 1000, MAX_WINDOW_READINGS, "for each metric"
        if source.name in raw_sources:
            count *= len(source.metrics or pipeline.metrics)
            limit, scope = MAX_RAW_WINDOW_READINGS, "for a source of a user-defined leaf"
        try:
            if source.metrics:
                _check_references("metrics", source.metrics, pipeline.metrics, "metric", "metrics")
            if source.attributes:
                _check_attributes(source.attributes, attribute_names)
            if count > limit:
                raise InvalidInputError(
                    f"rate {source.rate:g} and window_ms {pipeline.window_ms} give {count:,.0f} readings per window, "
                    f"and the limit is {limit:,} {scope}; lower the rate, shorten the window or split the source"
                )
            if (source.rate or 0) * len(source.metrics or pipeline.metrics) * buffered_seconds > MAX_BUFFERED_READINGS:
                raise InvalidInputError(
                    f"rate {source.rate:g} needs a producer to hold over {MAX_BUFFERED_READINGS:,} readings of "
                    f"{buffered_seconds:g} s; lower the rate or split the source"
                )
        except InvalidInputError as error:
            raise InvalidInputError(f"{format_entry('sources', index, source.name)}: {error}") from None


def _check_aliases(pipeline: Pipeline, source_indices: Mapping[str, int]) -> None:
    alias_indices: dict[str, int] = {}
    for index, source in enumerate(pipeline.sources):
        for alias in source.aliases:
            if not is_valid_alias(alias):
                cause = f"must be text of 1 to {MAX_NAME_LENGTH} bytes in UTF-8"
            elif (other := source_indices.get(alias, alias_indices.get(alias))) is not None:
                cause = f"already names {format_entry('sources', other, pipeline.sources[other].name)}; remove it"
            else:
                alias_indices[alias] = index
                continue
            entry = format_entry("sources", index, source.name)
            raise InvalidInputError(f"{entry}: aliases: {quote_value(alias)} {cause}")


def is_valid_alias(text: str) -> bool:
    try:
        return 0 < len(text.encode()) <= MAX_NAME_LENGTH
    except UnicodeEncodeError:  # a lone surrogate
        return False


def _check_attributes(attributes: Mapping[str, object], valid_names: set[str]) -> None:
    for name, value in attributes.items():
        if name not in valid_names:
            _check_name("attributes", name)
            valid_names.add(name)
        if not _is_json_scalar(value):
            raise InvalidInputError(f"attributes: {name}: expected a finite number or text, got {quote_value(value)}")


def _sort_operators(pipeline: Pipeline, inputs: list[list[int]]) -> list[int]:
    try:
        return list(TopologicalSorter(dict(enumerate(inputs))).static_order())
    except CycleError as error:
        cycle = error.args[1][:0:-1]
        start = cycle.index(min(cycle))
        cycle = cycle[start:] + cycle[:start]
        names = [quote_value(pipeline.operators[index].name) for index in cycle[:_MAX_LISTED_NAMES]]
        if len(cycle) > _MAX_LISTED_NAMES:
            names.append(f"{len(cycle) - _MAX_LISTED_NAMES:,} more")
        path = " <- ".join([*names, names[0]])
        _reject_operator(pipeline, cycle[0], f"inputs form the cycle {path}; remove one of these inputs")


def _check_anomaly_consumers(pipeline: Pipeline, inputs: list[list[int]]) -> None:
    for index, operator in enumerate(pipeline.operators):
        if operator.kind != AGGREGATE_KIND:
            continue
        for name, input_index in zip(operator.inputs, inputs[index], strict=True):
            if pipeline.operators[input_index].kind == ANOMALY_KIND:
                cause = f"input {quote_value(name)} is an anomaly operator, which may feed any kind except aggregate"
                _reject_operator(pipeline, index, cause)


def _check_disjoint_inputs(
    pipeline: Pipeline, inputs: list[list[int]], order: list[int], shared_sources: dict[int, BitMap]
) -> None:
    """Check that no operator other than an anomaly operator has two inputs that cover one source.

    Two paths to a source meet at a source with several leaves or at an operator with several consumers. It suffices to
    track those: a tree has none, and a DAG costs one bitmap union per edge, whatever its path count.
    """
    consumer_counts = [0] * len(inputs)
    example_sources = [""] * len(inputs)
    for index in order:
        sources = pipeline.operators[index].sources
        example_sources[index] = sources[0] if sources else example_sources[inputs[index][0]]
        for input_index in inputs[index]:
            consumer_counts[input_index] += 1
    source_count = len(pipeline.sources)
    shared_upstream: dict[int, BitMap] = {}  # source indices, and `source_count` plus operator indices
    for index in order:
        union = shared_sources.get(index) or BitMap()
        if consumer_counts[index] > 1:
            union.add(source_count + index)
        tracked_inputs = [input_index for input_index in inputs[index] if input_index in shared_upstream]
        for second in tracked_inputs:
            if pipeline.operators[index].kind != ANOMALY_KIND and union.intersect(shared_upstream[second]):
                shared = (union & shared_upstream[second]).min()
                first = next(other for other in tracked_inputs if shared in shared_upstream[other])
                is_source = shared < source_count
                name = pipeline.sources[shared].name if is_source else example_sources[shared - source_count]
                _reject_overlap(pipeline, index, (first, second), name)
            union |= shared_upstream[second]
        for input_index in tracked_inputs:
            consumer_counts[input_index] -= 1
            if not consumer_counts[input_index]:
                del shared_upstream[input_index]
        if union and consumer_counts[index]:
            shared_upstream[index] = union


def _reject_overlap(pipeline: Pipeline, index: int, input_indices: tuple[int, int], source: str) -> NoReturn:
    names = " and ".join(quote_value(pipeline.operators[input_index].name) for input_index in input_indices)
    kind = pipeline.operators[index].kind
    subject = "an aggregate" if kind == AGGREGATE_KIND else f"the kind {quote_value(kind)}"
    cause = f"inputs {names} both cover source {quote_value(source)}; the inputs of {subject} must be disjoint"
    _reject_operator(pipeline, index, cause)


def _check_outputs(pipeline: Pipeline, operator_names: Collection[str]) -> None:
    names = [output.operator for output in pipeline.outputs]
    for analytic in pipeline.analytics or ():
        if analytic.name in names and analytic.name not in operator_names:
            raise InvalidInputError(
                f'outputs: {quote_value(analytic.name)} is an output already; set its weight in "analytics" instead'
            )
    _check_references("outputs", names, operator_names, "operator", "operators")
    if not any(output.weight for output in pipeline.outputs) and not any(
        analytic.weight for analytic in pipeline.analytics or ()
    ):
        raise InvalidInputError("outputs: every weight is 0; give at least one output a positive weight")


def _check_output_paths(pipeline: Pipeline, outputs: list[int], inputs: list[list[int]], order: list[int]) -> None:
    """Check that every operator reaches an output, and that every output's coverage has a positive denominator."""
    reaching = set(outputs)
    for index in reversed(order):
        if index not in reaching:
            cause = 'reaches no output; add it to "outputs" or to the "inputs" of another operator, or remove it'
            _reject_operator(pipeline, index, cause)
        reaching.update(inputs[index])
    zero_sources = {source.name for source in pipeline.sources if not source.value}
    zero_operators: set[int] = set()
    for index in order if zero_sources else ():
        if zero_sources.issuperset(pipeline.operators[index].sources) and zero_operators.issuperset(inputs[index]):
            zero_operators.add(index)
    for output_index, index in enumerate(outputs):
        if index in zero_operators:
            raise InvalidInputError(
                f"{format_entry('outputs', output_index, pipeline.operators[index].name)}: every source that it "
                "covers has value 0, so its coverage is undefined; give at least one a positive value"
            )
