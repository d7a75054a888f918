"""The rules of `analytics`. Each check raises `InvalidInputError`."""

import math

from ridethrough.model.analytics import ANALYTIC_KINDS, KIND_SPECIFIC_KEYS, OperatorTree, get_metric
from ridethrough.model.documents.messages import format_entry, prefix_errors, quote_value, suggest_name
from ridethrough.model.documents.resource_rules import check_amounts
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import ANOMALY_KIND, MAX_DIVISOR, MAX_SPAN_WINDOWS, Analytic, Pipeline
from ridethrough.model.resources import MEASURED_RESOURCES, UNITS
from ridethrough.model.window_schedule import WindowSchedule


def check_analytics(pipeline: Pipeline) -> None:
    """The names of the analytics, and everything else in `pipeline`, have been checked."""
    if not pipeline.analytics:
        return
    tree = OperatorTree(pipeline)
    for index, analytic in enumerate(pipeline.analytics):
        with prefix_errors(format_entry("analytics", index, analytic.name)):
            if analytic.name in tree.operators:
                raise InvalidInputError("an operator has the same name; rename one, because both name an output")
            check_choice("kind", analytic.kind, "kind", list(ANALYTIC_KINDS))
            _check_keys(analytic)
            _check_roots(tree, analytic)
            _check_angle(pipeline, analytic, check_metric(pipeline, analytic.metric))
            for root in analytic.roots:
                _check_sources(tree, analytic, root)
            if analytic.span_ms is not None:
                _check_span(pipeline, analytic.span_ms, ANALYTIC_KINDS[analytic.kind].min_span_windows)
            if analytic.demand is not None:
                check_amounts("demand", analytic.demand)
            elif not (tree.max_units or tree.resources.intersection(MEASURED_RESOURCES)):
                resources = ", ".join((UNITS, *MEASURED_RESOURCES))
                raise InvalidInputError(f'missing key "demand"; it is required if no operator demands {resources}')


def check_choice(key: str, name: str, noun: str, choices: list[str]) -> None:
    if name not in choices:
        listed = ", ".join(map(quote_value, choices[:8])) + (", ..." if choices[8:] else "")
        remedy = suggest_name(name, choices, f"use one of {listed}" if choices else f"no source has any {noun}")
        raise InvalidInputError(f"{key}: unknown {noun} {quote_value(name)}; {remedy}")


def check_metric(pipeline: Pipeline, metric: str | None) -> str:
    """Return `metric`, or the pipeline's only one if it is None."""
    if metric is not None:
        check_choice("metric", metric, "metric", list(pipeline.metrics))
    elif len(pipeline.metrics) > 1:
        raise InvalidInputError(f'missing key "metric"; set it to one of {", ".join(pipeline.metrics)}')
    return metric or pipeline.metrics[0]


def check_metric_sources(tree: OperatorTree, roots: tuple[str, ...], metric: str) -> list[int]:
    """Return the sources of `roots` that have `metric`."""
    if not (sources := tree.select_sources(tree.list_sources(*roots), metric)):
        names = " or ".join(map(quote_value, roots))
        raise InvalidInputError(f"metric: no source of {names} has {quote_value(metric)}; use another metric")
    return sources


def _check_keys(analytic: Analytic) -> None:
    kind, name = ANALYTIC_KINDS[analytic.kind], quote_value(analytic.kind)
    for key in KIND_SPECIFIC_KEYS:
        if getattr(analytic, key) is None and key in kind.required_keys:
            raise InvalidInputError(f'missing key "{key}"; the kind {name} requires it')
        if getattr(analytic, key) is not None and key not in kind.keys:
            others = ", ".join(quote_value(other) for other, item in ANALYTIC_KINDS.items() if key in item.keys)
            raise InvalidInputError(f"{key}: the kind {name} has no such key; remove it, or use one of {others}")
    if "min" in kind.keys and analytic.min is None and analytic.max is None:
        raise InvalidInputError('missing key "min" or "max"; set at least one to the limit')
    if analytic.min is not None and analytic.max is not None and analytic.min > analytic.max:
        raise InvalidInputError(f"min {analytic.min:g} exceeds max {analytic.max:g}; swap them")


def _check_roots(tree: OperatorTree, analytic: Analytic) -> None:
    roots, name = analytic.roots, quote_value(analytic.kind)
    if not ANALYTIC_KINDS[analytic.kind].compares_operators:
        if len(roots) != 1:
            raise InvalidInputError(f"over: the kind {name} reads one operator; give its name instead of a list")
    elif len(roots) != 2 or roots[0] == roots[1]:
        raise InvalidInputError(f"over: the kind {name} compares two different operators; list them as [A, B]")
    for root in roots:
        check_choice("over", root, "operator", list(tree.operators))


def _check_span(pipeline: Pipeline, span_ms: int, min_window_count: int) -> None:
    window_ms = pipeline.window_ms
    if min_window_count > 1 and span_ms < min_window_count * window_ms:
        raise InvalidInputError(
            f"span_ms: this kind needs {min_window_count} windows; use at least {min_window_count * window_ms}, "
            "or lower window_ms"
        )
    # A window enters an operator's state at its release time, so no evaluation can read a more recent one.
    release_ms = round(1000 * WindowSchedule(window_ms, pipeline.deadline_ms).release_delay, 3)
    min_span_ms, max_span_ms = math.ceil(release_ms / window_ms) * window_ms, MAX_SPAN_WINDOWS * window_ms
    if span_ms < min_span_ms:
        raise InvalidInputError(
            f"span_ms: with deadline_ms {pipeline.deadline_ms}, the window {span_ms} ms earlier is not final yet; "
            f"use at least {min_span_ms}, or lower deadline_ms"
        )
    if span_ms > max_span_ms:
        raise InvalidInputError(
            f"span_ms: the limit is {MAX_SPAN_WINDOWS:,} windows; use at most {max_span_ms}, or raise window_ms"
        )
    if excess_ms := span_ms % window_ms:
        raise InvalidInputError(
            f"span_ms: {span_ms} is not a multiple of window_ms {window_ms}; "
            f"use {span_ms - excess_ms} or {span_ms - excess_ms + window_ms}"
        )


def _check_angle(pipeline: Pipeline, analytic: Analytic, metric: str) -> None:
    if metric in pipeline.angle_metrics and not ANALYTIC_KINDS[analytic.kind].accepts_angles:
        raise InvalidInputError(
            f"metric: {quote_value(metric)} is an angle, for which the kind {quote_value(analytic.kind)} "
            "is not defined; use another metric"
        )


def _check_sources(tree: OperatorTree, analytic: Analytic, root: str) -> None:
    pipeline, over, metric = tree.pipeline, quote_value(root), get_metric(tree.pipeline, analytic)
    for operator in tree.list_upstream(root):
        if operator.kind == ANOMALY_KIND:
            raise InvalidInputError(
                f"over: the tree of {over} has the anomaly operator {quote_value(operator.name)}; name an aggregate"
            )
    upstream = tree.list_sources(root)
    if not any(pipeline.sources[index].value for index in upstream):
        raise InvalidInputError(f"over: every source of {over} has value 0; give at least one a positive value")
    sources = check_metric_sources(tree, (root,), metric)
    if analytic.divide_by is not None:
        _check_divisors(pipeline, sources, analytic.divide_by)


def _check_divisors(pipeline: Pipeline, sources: list[int], attribute: str) -> None:
    for index in sources:
        value = (pipeline.sources[index].attributes or {}).get(attribute)
        if isinstance(value, int | float) and 1 / MAX_DIVISOR <= abs(value) <= MAX_DIVISOR:
            continue
        names = sorted({name for source in pipeline.sources for name in source.attributes or ()})
        check_choice("divide_by", attribute, "attribute", names)
        found = "no attribute" if value is None else f"{quote_value(value)} as its attribute"
        raise InvalidInputError(
            f"divide_by: {format_entry('sources', index, pipeline.sources[index].name)} has {found} "
            f"{quote_value(attribute)}; set it to a number of a magnitude from {1 / MAX_DIVISOR:g} to {MAX_DIVISOR:g}"
        )
