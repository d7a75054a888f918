"""The rules of `alarms`. Each check raises `InvalidInputError`."""

from typing import get_args

from ridethrough.model.analytics import OperatorTree
from ridethrough.model.documents.analytics_rules import check_choice, check_metric, check_metric_sources
from ridethrough.model.documents.messages import format_entry, prefix_errors, quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Alarm, Pipeline, StatisticName


def check_alarms(pipeline: Pipeline) -> None:
    """The names of the alarms, and everything else in `pipeline`, have been checked."""
    if not pipeline.alarms:
        return
    tree, checked = OperatorTree(pipeline), set()
    roots: dict[str, tuple[str, ...]] = {output.operator: (output.operator,) for output in pipeline.outputs}
    roots |= {analytic.name: analytic.roots for analytic in pipeline.analytics or ()}
    for index, alarm in enumerate(pipeline.alarms):
        with prefix_errors(format_entry("alarms", index, alarm.name)):
            if alarm.output in tree.operators and alarm.output not in roots:
                raise InvalidInputError(f'output: {quote_value(alarm.output)} is not an output; add it to "outputs"')
            check_choice("output", alarm.output, "output", list(roots))
            metric = check_metric(pipeline, alarm.metric)
            if (alarm.output, metric) not in checked:
                check_metric_sources(tree, roots[alarm.output], metric)
                checked.add((alarm.output, metric))
            check_choice("statistic", alarm.statistic, "statistic", list(get_args(StatisticName)))
            _check_limits(alarm)


def _check_limits(alarm: Alarm) -> None:
    if alarm.below is None and alarm.above is None:
        raise InvalidInputError('missing key "below" or "above"; set at least one to the limit')
    if alarm.below is not None and alarm.above is not None and alarm.below > alarm.above:
        raise InvalidInputError(
            f"every value is below {alarm.below:g} or above {alarm.above:g}; swap them to alarm outside that range"
        )
