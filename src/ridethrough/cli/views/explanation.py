"""Renders the answer of `explain` for a terminal."""

from rich.console import Group, RenderableType
from rich.text import Text

from ridethrough.cli.views.formatting import format_timestamp
from ridethrough.cli.views.terminal import create_table
from ridethrough.model.reports.explanation import REASON_DESCRIPTIONS, Explanation


def render_explanation(explanation: Explanation) -> RenderableType:
    verdict = "covered" if explanation.covered else "not covered"
    style = "bold green" if explanation.covered else "bold red"
    lines: list[RenderableType] = [
        Text(f"{explanation.source} is {verdict} in {explanation.pipeline}/{explanation.output}", style)
    ]
    if explanation.reason is not None:
        lines.append(f"Reason: {explanation.reason}. {REASON_DESCRIPTIONS[explanation.reason.partition(':')[0]]}")
    if explanation.below_rate:
        lines.append("It sent fewer readings than its declared rate.")
    if explanation.since_ms is not None:
        suffix = "" if explanation.is_since_exact else " or earlier, when the placer began to observe"
        state = "Covered" if explanation.covered else "Missing"
        lines.append(f"{state} since {format_timestamp(explanation.since_ms)}{suffix}")
    if explanation.window_start_ms is not None:
        suffix = "" if explanation.on_time else ", whose result missed its deadline"
        lines.append(f"Latest window: {format_timestamp(explanation.window_start_ms)}{suffix}")
    for number, path in enumerate(explanation.paths, 1):
        rows = ((step.operator, step.cluster or "shed", step.worker or "", step.standby or "") for step in path)
        title = f"\nPath {number} in epoch {explanation.epoch}, leaf first:"
        lines += [title, create_table("Operator", "Cluster", "Worker", "Standby", rows=rows)]
    if explanation.has_more_paths:
        lines.append(f"\nOnly the first {len(explanation.paths)} paths are listed.")
    return Group(*lines)
