"""Reports C37.118.2 streams that deliver frames from which no result can come."""

import asyncio
import logging
import time
from collections.abc import Sequence

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.fields import find_refused_channels
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.input_health import InputHealth, Problem

logger = logging.getLogger(__name__)

_INTERVAL_S = 0.5


async def report_health(pipeline: PipelineInput, configs: Sequence[PmuConfig], health: InputHealth) -> None:
    """Update `pipeline.problems` until cancelled."""
    version, channel_problem = None, ""
    problem: Problem | None = None
    while True:
        if (schema := pipeline.get_schema()).version != version:
            version, channel_problem = schema.version, _check_channels(pipeline, configs)
        previous, problem = problem, health.describe_problem(time.monotonic())
        if problem and not previous:
            logger.error("the PMU streams are unusable", extra={"pipeline": pipeline.name, **problem._asdict()})
        pipeline.problems["C37.118.2"] = channel_problem or (problem.cause if problem else "")
        await asyncio.sleep(_INTERVAL_S)


def _check_channels(pipeline: PipelineInput, configs: Sequence[PmuConfig]) -> str:
    """Log the refused channels. Return the cause of one that the pipeline needs, or whose device has no other."""
    schema, causes, problem = pipeline.get_schema(), set[str](), ""
    for config in configs:
        refusals = find_refused_channels(config, schema)
        causes.update(refusals.values())
        for metric, cause in refusals.items():
            if metric in schema.metrics or len(refusals) == len(config.channels):
                problem = cause
    for cause in causes:
        logger.error("refused a PMU channel", extra={"pipeline": pipeline.name, "cause": cause})
    return problem
