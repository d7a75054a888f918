"""Splits a gateway's requests by primary, and repeats each part until a primary has answered. Reads no clock.

Parts are sent and repeated in the order of their requests, so a later request does not seal the window of an earlier.
"""

import math
from collections.abc import Callable, Set
from dataclasses import dataclass, field
from itertools import count

import numpy as np

from ridethrough.client.producer.reports import NO_OUTCOMES, Outcome, OutcomeArray
from ridethrough.gateway.connectors.http.operations import (
    NEVER_ACCEPTED,
    REPLAYED,
    Completion,
    Operation,
    list_source_labels,
    split_operation,
)
from ridethrough.gateway.connectors.http.shard_map import REMOVED, ShardMap
from ridethrough.model.arrays import NO_INDICES, IndexArray, IntArray

MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT = 1.0, 10.0  # seconds; between these, it is the pipeline's deadline
UNREACHABLE_REASON = "an owner of these sources is unreachable, and no epoch has replaced it"
MAX_PENDING_READINGS = 2**23  # a request is refused while more wait for their owners
MAX_FRAME_READINGS = 2**21  # 48 MiB


@dataclass(eq=False, slots=True)
class _Request:
    row_count: int
    timeout_time: float
    expiry_ns: int  # the windows before this time were due before the first attempt
    on_done: Callable[[Completion], None]
    part_count: int = 0  # without an answer
    outcomes: OutcomeArray = field(default_factory=lambda: NO_OUTCOMES)
    was_sent: bool = False
    error: str | None = None  # the outcomes are unknown, although every part was answered


@dataclass(eq=False, slots=True)
class _Part:
    request: _Request
    rows: IntArray | None  # within the request; None for all
    operation: Operation
    primary: int
    sequence: int = 0  # of the attempt that is in progress, or 0
    min_epoch: int = 0  # of the latest refusal
    is_repeat: bool = False


class Dispatcher:
    def __init__(
        self,
        shard_map: ShardMap,
        send: Callable[[int, int, Operation], bool],
        sequences: "count[int]",
        unreachable: Set[int],
    ) -> None:
        """`send(primary, sequence, operation)` returns False if there is no link to `primary`."""
        self._map = shard_map
        self._send = send
        self._sequences = sequences
        self._unreachable = unreachable  # the caller updates it
        self._parts: dict[_Part, None] = {}  # in order
        self._attempts: dict[int, _Part] = {}  # by sequence
        self._reading_count = 0

    def submit_request(
        self, operation: Operation, now: float, on_done: Callable[[Completion], None], expiry_ns: int = 0
    ) -> None:
        if self._reading_count > MAX_PENDING_READINGS:
            on_done(Completion(error=f"over {MAX_PENDING_READINGS} readings wait for their owners"))
            return
        if self._unreachable and not self._unreachable.isdisjoint(self._list_primaries(operation)):
            on_done(Completion(error=UNREACHABLE_REASON))
            return
        timeout = min(max(self._map.view.graph.deadline_ms / 1000, MIN_REQUEST_TIMEOUT), MAX_REQUEST_TIMEOUT)
        request = _Request(row_count := len(operation.sources), now + timeout, expiry_ns, on_done)
        self._reading_count += row_count
        if row_count <= MAX_FRAME_READINGS:
            self._add_parts(request, None, operation, is_repeat=False)
        else:
            for start in range(0, row_count, MAX_FRAME_READINGS):
                rows = np.arange(start, stop := min(start + MAX_FRAME_READINGS, row_count))
                watermark_sources = operation.watermark_sources if stop == row_count else NO_INDICES
                self._add_parts(request, rows, operation.select_rows(slice(start, stop), watermark_sources), False)
        self._complete_if_answered(request)

    def set_map(self, shard_map: ShardMap, new_metric_indices: IndexArray | None) -> None:
        """Split again each part of which a source has another primary. A former primary may never answer."""
        parts, self._parts, self._map = self._parts, {}, shard_map
        for part in parts:
            if new_metric_indices is not None:
                part.operation = part.operation.remap_metrics(new_metric_indices)
            if self._list_primaries(part.operation) == [part.primary]:
                self._parts[part] = None
            else:
                self._cancel_attempt(part)
                part.request.part_count -= 1
                self._add_parts(part.request, part.rows, part.operation, part.is_repeat)
                self._complete_if_answered(part.request)

    def handle_reply(self, sequence: int, outcomes: OutcomeArray, refusal_epoch: int) -> None:
        if (part := self._attempts.get(sequence)) is None:
            return
        if refusal_epoch:
            self._cancel_attempt(part)
            part.min_epoch = refusal_epoch
            return
        if len(outcomes) and part.is_repeat:  # the sender knows of no earlier attempt
            outcomes = np.where(outcomes == REPLAYED, np.uint8(Outcome.ACCEPTED), outcomes)
            # The earlier attempt may have counted: a log omits due windows, and a non-member has no backup.
            unknown = (Outcome.LATE,) if self._map.is_member else (Outcome.LATE, Outcome.NOT_OWNER)
            if (np.isin(outcomes, unknown) & (part.operation.timestamps >= part.request.expiry_ns)).any():
                part.request.error = UNREACHABLE_REASON
        self._record_outcomes(part.request, part.rows, outcomes)
        del self._attempts[sequence], self._parts[part]
        part.request.part_count -= 1
        self._complete_if_answered(part.request)

    def handle_disconnection(self, primary: int) -> None:
        for part in self._parts:
            if part.primary == primary:
                self._cancel_attempt(part)

    def send_parts(self) -> None:
        if len(self._attempts) == len(self._parts):
            return
        blocked = set()
        for part in self._parts:
            if not part.sequence and part.primary not in blocked:
                sequence = next(self._sequences)
                if part.min_epoch <= self._map.epoch_number and self._send(part.primary, sequence, part.operation):
                    self._attempts[sequence], part.sequence, part.request.was_sent = part, sequence, True
                else:
                    blocked.add(part.primary)

    def expire_requests(self, now: float) -> float:
        """Fail the overdue requests, and return the time of the next timeout."""
        while self._parts and (request := next(iter(self._parts)).request).timeout_time <= now:
            self._fail_request(request, UNREACHABLE_REASON)
        return request.timeout_time if self._parts else math.inf

    def fail_requests(self, reason: str) -> None:
        while self._parts:
            self._fail_request(next(iter(self._parts)).request, reason)

    def _list_primaries(self, operation: Operation) -> list[int]:
        return [self._map.primaries[label] for label in list_source_labels(operation, self._map.primary_labels)]

    def _add_parts(self, request: _Request, rows: IntArray | None, operation: Operation, is_repeat: bool) -> None:
        for label, part_rows, part in split_operation(operation, self._map.primary_labels):
            request_rows = rows if part_rows is None else part_rows if rows is None else rows[part_rows]
            if (primary := self._map.primaries[label]) == REMOVED:
                outcomes = np.where(part.sources < 0, Outcome.UNKNOWN, Outcome.REMOVED).astype(np.uint8)
                self._record_outcomes(request, request_rows, outcomes)
            else:
                self._parts[_Part(request, request_rows, part, primary, is_repeat=is_repeat)] = None
                request.part_count += 1

    def _cancel_attempt(self, part: _Part) -> None:
        if self._attempts.pop(part.sequence, None):
            part.sequence, part.is_repeat = 0, True

    def _record_outcomes(self, request: _Request, rows: IntArray | None, outcomes: OutcomeArray) -> None:
        if len(outcomes):
            if not len(request.outcomes):
                request.outcomes = np.zeros(request.row_count, np.uint8)
            outcomes = np.where(outcomes == NEVER_ACCEPTED, np.uint8(Outcome.LATE), outcomes)
            request.outcomes[slice(None) if rows is None else rows] = outcomes

    def _complete_if_answered(self, request: _Request) -> None:
        if not request.part_count:
            self._reading_count -= request.row_count
            request.on_done(Completion(request.outcomes, request.error, is_uncertain=request.error is not None))

    def _fail_request(self, request: _Request, reason: str) -> None:
        """`request` is the oldest, so its parts are the first."""
        for _ in range(request.part_count):
            self._cancel_attempt(part := next(iter(self._parts)))
            del self._parts[part]
        self._reading_count -= request.row_count
        request.on_done(Completion(error=reason, is_uncertain=request.was_sent))
