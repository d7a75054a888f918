"""Converts what a client sent or received into history records."""

import time
from collections.abc import Awaitable, Callable

import msgspec
from pyroaring import BitMap

from ridethrough.model.data.result import Result
from ridethrough.model.encoding import ENCODER, compress, compute_digest
from ridethrough.model.errors import RidethroughError, VersionConflictError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.reports.status import ChangeReport
from ridethrough.testbed.history.records import (
    ChangeAcknowledged,
    ChangeRequested,
    InventoryDefined,
    PipelineDefined,
    Record,
    ResultReceived,
)

_MAX_CACHED_SOURCE_LISTS = 16
# Keyed by identity, because hashing 400,000 names for each result would delay the next. An entry keeps its key alive.
_source_list_digests: dict[int, tuple[tuple[str, ...], bytes]] = {}


def hash_source_list(names: tuple[str, ...]) -> bytes:
    if id(names) not in _source_list_digests:
        if len(_source_list_digests) == _MAX_CACHED_SOURCE_LISTS:
            del _source_list_digests[next(iter(_source_list_digests))]
        _source_list_digests[id(names)] = names, compute_digest(ENCODER.encode(names))
    return _source_list_digests[id(names)][1]


def _hash_document(document: Pipeline | Inventory) -> bytes:
    """Return the digest by which an epoch names `document`."""
    return compute_digest(compress(msgspec.json.encode(document)))


def describe_pipeline(pipeline: Pipeline) -> PipelineDefined:
    return PipelineDefined(_hash_document(pipeline), pipeline)


def describe_inventory(inventory: Inventory) -> InventoryDefined:
    return InventoryDefined(_hash_document(inventory), inventory)


def describe_change(
    time: float, action: str, report: ChangeReport, document: Pipeline | Inventory | None = None
) -> list[Record]:
    if document is None:
        return [ChangeAcknowledged(time, action, report.epoch, report.committed, None)]
    definition = describe_pipeline(document) if isinstance(document, Pipeline) else describe_inventory(document)
    return [definition, ChangeAcknowledged(time, action, report.epoch, report.committed, definition.digest)]


def describe_request(
    times: tuple[float, float],
    action: str,
    subject: Pipeline | Inventory | str,
    outcome: ChangeReport | RidethroughError | None,
) -> ChangeRequested:
    """`subject` is the document, or else the name that `action` takes. `outcome` is None without an answer."""
    content: bytes | None
    if isinstance(subject, str):
        target = f"pipelines/{subject}" if action == "undeploy" else f"drains/{subject}"
        content = b"" if action == "drain" else None
    else:
        target = f"pipelines/{subject.name}" if isinstance(subject, Pipeline) else "inventory"
        content = _hash_document(subject)
    if isinstance(outcome, ChangeReport):
        shed_count = len(outcome.shed) if outcome.expected_losses else None
        return ChangeRequested(*times, action, target, content, outcome.epoch, outcome.committed, shed_count)
    is_refused = isinstance(outcome, VersionConflictError) and str(outcome).startswith(outcome.NOT_APPLIED)
    return ChangeRequested(*times, action, target, content, None, is_refused=is_refused)


async def record_request(
    write: Callable[[list[Record]], None],
    action: str,
    subject: Pipeline | Inventory | str,
    call: Awaitable[ChangeReport],
) -> ChangeReport:
    """Await an admin client's `call`, and record it even if it fails."""
    start_time = time.time()
    outcome: ChangeReport | RidethroughError | None = None
    try:
        outcome = report = await call
        write(describe_change(time.time(), action, report, None if isinstance(subject, str) else subject))
        return report
    except RidethroughError as error:
        outcome = error
        raise
    finally:
        write([describe_request((start_time, time.time()), action, subject, outcome)])


def describe_result(observer: str, time: float, result: Result) -> ResultReceived:
    return ResultReceived(
        observer=observer,
        time=time,
        pipeline=result.pipeline,
        output=result.output,
        epoch=result.epoch,
        cluster=result.cluster,
        window_start_ms=result.window_start_ms,
        window_end_ms=result.window_end_ms,
        skipped_windows=result.skipped_windows,
        source_list_digest=hash_source_list(result.source_names),
        covered=BitMap(result.covered),
        coverage=result.coverage,
        metrics=result.metrics,
        anomalies=result.anomalies,
        warming_up=result.warming_up,
        payload=result.payload,
        provisional=result.provisional,
        state=result.state,
        commit_epoch=result.commit_epoch,
        held=tuple(result.held),
    )
