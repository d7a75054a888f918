"""The rules of `analytics`. Each check raises `InvalidInputError`."""

from ridethrough.model.analytics import ANALYTIC_KINDS, OperatorTree, get_metric
from ridethrough.model.documents.messages import format_entry, prefix_errors, quote_value, suggest_name
from ridethrough.model.documents.resource_rules import check_amounts
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import ANOMALY_KIND, MAX_DIVISOR, Analytic, Pipeline
from ridethrough.model.resources import MEASURED_RESOURCES, UNITS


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
            check_choice("over", analytic.over, "operator", list(tree.operators))
            _check_angle(pipeline, analytic, check_metric(pipeline, analytic.metric))
            _check_sources(tree, analytic)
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


def check_metric_sources(tree: OperatorTree, root: str, metric: str) -> list[int]:
    """Return the sources of `root` that have `metric`."""
    if not (sources := tree.select_sources(tree.list_sources(root), metric)):
        raise InvalidInputError(
            f"metric: no source of {quote_value(root)} has {quote_value(metric)}; use another metric"
        )
    return sources


def _check_angle(pipeline: Pipeline, analytic: Analytic, metric: str) -> None:
    if metric in pipeline.angle_metrics and not ANALYTIC_KINDS[analytic.kind].accepts_angles:
        raise InvalidInputError(
            f"metric: {quote_value(metric)} is an angle, for which the kind {quote_value(analytic.kind)} "
            "is not defined; use another metric"
        )


def _check_sources(tree: OperatorTree, analytic: Analytic) -> None:
    pipeline, over, metric = tree.pipeline, quote_value(analytic.over), get_metric(tree.pipeline, analytic)
    for operator in tree.list_upstream(analytic.over):
        if operator.kind == ANOMALY_KIND:
            raise InvalidInputError(
                f"over: the tree of {over} has the anomaly operator {quote_value(operator.name)}; name an aggregate"
            )
    upstream = tree.list_sources(analytic.over)
    if not any(pipeline.sources[index].value for index in upstream):
        raise InvalidInputError(f"over: every source of {over} has value 0; give at least one a positive value")
    sources = check_metric_sources(tree, analytic.over, metric)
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
