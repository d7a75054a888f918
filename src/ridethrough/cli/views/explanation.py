"""Renders the explanation of a source for a terminal."""

from ridethrough.cli.views.formatting import format_timestamp
from ridethrough.model.reports.explanation import REASON_DESCRIPTIONS, Explanation, PathStep

MAX_LISTED_PATHS = 10


def _format_step(step: PathStep) -> str:
    if step.worker is None:
        return f"{step.operator} is shed. {step.shed_reason or ''}".rstrip()
    workers = {"": step.worker, ", standby": step.standby, ", in the standby epoch": step.standby_epoch_worker}
    return step.operator + "".join(f"{role} on {worker}" for role, worker in workers.items() if worker)


def _format_input(explanation: Explanation) -> str:
    owners = ", ".join(item.name + (f" in {item.cluster}" if item.cluster else "") for item in explanation.owners)
    if explanation.input is None:
        return "Input: none has claimed it" + (f"; HTTP readings would go to {owners}" if owners else "")
    return f"Input: {explanation.input} {explanation.input_name}".rstrip() + f", owned by {owners or 'no live gateway'}"


def format_explanation(explanation: Explanation) -> str:
    state = "covered" if explanation.covered else f"not covered ({explanation.reason})"
    lines = [f"{explanation.source} (value {explanation.value:g}) is {state} in {explanation.output}"]
    if explanation.since_ms is not None:
        lines[0] += (
            f" since {'' if explanation.is_since_exact else 'at least '}{format_timestamp(explanation.since_ms)}"
        )
    if description := REASON_DESCRIPTIONS.get((explanation.reason or "").partition(":")[0]):
        lines.append(description)
    if explanation.below_rate:
        lines.append("It sends fewer readings than its declared rate.")
    lines.append(_format_input(explanation))
    for path in explanation.paths[:MAX_LISTED_PATHS]:
        lines += [f"Path in epoch {explanation.epoch}:", *(f"  {_format_step(step)}" for step in path)]
    if len(explanation.paths) > MAX_LISTED_PATHS:
        lines.append("There are more paths; see --json.")
    return "\n".join(lines)
