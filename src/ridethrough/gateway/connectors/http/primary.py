"""A shard's first owner: applies operations, replicates them, and commits them. Reads no clock.

An operation is answered once the backups of its sources have everything that preceded the answer. A sealed row leaves
once the backup knows that its window is closed, and the epoch has been confirmed since: a successor may have refused
readings of that window. A *session* with a backup starts with a snapshot, which has the logged
readings and fences the windows that they do not complete. No frame is sent twice: after a loss, a new session starts.
After a failure, a snapshot has only fences, because the open windows' rows wait for it and are already late.
experiments/models/http_forwarding.pml checks these rules.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from typing import NamedTuple

import numpy as np

from ridethrough.client.producer.layout import NEVER
from ridethrough.client.producer.reports import NO_OUTCOMES, Outcome, OutcomeArray
from ridethrough.gateway.connectors.http.dispatcher import MAX_FRAME_READINGS, MAX_REQUEST_TIMEOUT
from ridethrough.gateway.connectors.http.operation_log import OperationLog
from ridethrough.gateway.connectors.http.operations import (
    FAILED,
    NEVER_ACCEPTED,
    NO_READINGS,
    REPLAYED,
    SHED,
    Operation,
    concatenate_operations,
    list_labels,
    list_source_labels,
    split_operation,
)
from ridethrough.gateway.connectors.http.reordering import Reply
from ridethrough.gateway.connectors.http.shard_map import NO_OWNER, Route, ShardMap
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.epoch.owners import Fence
from ridethrough.model.errors import RidethroughError
from ridethrough.transport.messages import ForwardReply
from ridethrough.transport.node import Instant, Link

logger = logging.getLogger(__name__)


class _SentFrame(NamedTuple):
    sequence: int
    sources: IntArray  # of its fences
    closed_times: IntArray
    send_time: float


@dataclass(eq=False)
class _Session:
    route: Route
    sources: IntArray
    link: Link | None = None  # on which the snapshot was sent
    min_epoch: int = 0  # of the latest refusal
    copies_log: bool = False
    unsent: list[Operation] = field(default_factory=list)
    unacknowledged: deque[_SentFrame] = field(default_factory=deque)
    acknowledged_sequence: int = 0

    def restart(self) -> None:
        self.link = None
        self.unacknowledged.clear()


@dataclass(eq=False, slots=True)
class _Commit:
    operation: Operation
    outcomes: OutcomeArray
    reply: Reply
    expiry_time: float
    route_labels: list[int]
    required: list[tuple[_Session, int]] | None = None  # sequences; None until its frames are sent


class Primary:
    """Arrays are by the producer's own source index."""

    def __init__(self, producer: ShardProducer, shard_map: ShardMap, sequences: "count[int]") -> None:
        self.log = OperationLog(self._record_loss)  # also identifies the readings of a repeated request
        self.seal_time = -math.inf  # of the latest frame with fences, whose rows wait for a confirmation
        self._producer = producer
        self._time = -math.inf  # of `send_frames`
        self._unreleased: deque[_SentFrame] = deque()  # acknowledged frames with fences
        self._is_held = np.zeros(0, np.bool_)  # whether a source's rows wait for those
        self._map = shard_map
        self._sequences = sequences
        self._sessions: dict[int, _Session] = {}  # by route label
        self._commits: deque[_Commit] = deque()
        self._logged_error = ""
        self._compared_version = -1  # the `fence_version` of the producer that the sent fences reflect
        self._confirmed_times = NO_INDICES  # a backup knows that the windows before this time are closed
        self._backup_gaps = NO_INDICES  # bind only a backup, which lacks the producer's record of refused readings
        self._unlogged_ends = NO_INDICES  # the log may lack accepted readings before this time
        self._sent_closed_times = self._sent_gaps = NO_INDICES  # NEVER for a source that is not replicated
        self._tracked_sources = NO_INDICES  # the others

    def set_map(self, shard_map: ShardMap, is_lost: BoolArray, new_metric_indices: IndexArray | None) -> None:
        """`is_lost` marks the sources that another gateway may have led since the previous map."""
        had_peers, has_lost_peer = bool(self._map.peers), bool(set(self._map.peers).difference(shard_map.peers))
        self._unlogged_ends = np.pad(self._unlogged_ends, (0, shard_map.source_count - len(self._unlogged_ends)))
        if shard_map.peers and not had_peers:
            self._unlogged_ends = self._producer.sealer.find_fence_times(np.arange(shard_map.source_count))[1]
        self._map, previous = shard_map, {session.route: session for session in self._sessions.values()}
        self._confirmed_times, self._backup_gaps, self._sent_closed_times, self._sent_gaps = (
            np.pad(array, (0, shard_map.source_count - len(array)))
            for array in (self._confirmed_times, self._backup_gaps, self._sent_closed_times, self._sent_gaps)
        )
        if new_metric_indices is not None:
            self.log.remap_metrics(new_metric_indices)
        if is_lost.any():  # the other gateway may have covered a window without the unconfirmed readings
            self.log.remove_sources(is_lost)
        self._sessions, is_replicated = {}, np.zeros(shard_map.source_count, np.bool_)
        for label in list_labels(shard_map.route_labels[:-1][shard_map.is_primary]):
            if (route := shard_map.routes[label]).backup != NO_OWNER:
                sources = (shard_map.route_labels == label).nonzero()[0]
                session = self._sessions[label] = previous.get(route) or _Session(route, NO_INDICES)
                if not np.array_equal(session.sources, sources) or is_lost[sources].any():
                    session.sources, session.copies_log = sources, not has_lost_peer
                    session.restart()
                is_replicated[sources] = True
        is_tracked, self._compared_version = is_replicated & shard_map.is_forwarded, -1
        self._tracked_sources = is_tracked.nonzero()[0]
        for sent in (self._sent_closed_times, self._sent_gaps):
            sent[:] = np.where(is_tracked, np.where(sent == NEVER, 0, sent), NEVER)
        self._is_held = shard_map.is_forwarded & (is_replicated | ~shard_map.is_primary)
        limits = np.where(self._is_held, self._confirmed_times, NEVER)
        self._producer.set_release_limits(np.arange(shard_map.source_count), limits)
        commits, self._commits = self._commits, deque()
        for commit in commits:
            if is_lost[commit.operation.sources].any() or is_lost[commit.operation.watermark_sources].any():
                commit.reply(None)
            else:
                commit.route_labels, commit.required = (
                    list_source_labels(commit.operation, shard_map.route_labels),
                    None,
                )
                self._commits.append(commit)

    def apply_operation(self, operation: Operation, reply: Reply, now: Instant) -> None:
        """Call `send_frames` and `collect_commits` afterwards."""
        shard_map, labels = self._map, list_source_labels(operation, self._map.route_labels)
        if any(shard_map.routes[label].primary != self._producer.core.owner for label in labels):
            reply(None)
            return
        rows = self._producer.admit_readings(operation, self.log.has_digest(operation.digest))
        replayed, outcomes = self.log.find_replayed_rows(operation, rows), NO_OUTCOMES
        if rows is not None or len(replayed):
            outcomes = np.full(len(operation.sources), SHED, np.uint8)
            outcomes[slice(None) if rows is None else rows] = Outcome.ACCEPTED
            outcomes[replayed] = REPLAYED
            rows = (outcomes == np.uint8(Outcome.ACCEPTED)).nonzero()[0]
        if len((new := operation if rows is None else operation.select_rows(rows)).sources):
            try:
                new_outcomes = self._producer.add_readings(new, now)
            except RidethroughError as error:
                if str(error) != self._logged_error:
                    self._logged_error = str(error)
                    logger.warning("cannot apply readings: %s", error)
                reply(np.full(len(operation.sources), FAILED, np.uint8))
                return
            if shard_map.peers or operation.origin is None:  # its gateway may be about to join
                self._replicate_readings(new, new_outcomes, labels, now)
                new_outcomes = self._mark_never_accepted(new, new_outcomes)
            if rows is None:
                outcomes = new_outcomes
            elif len(new_outcomes):
                outcomes[rows] = new_outcomes
        if len(operation.watermark_sources):
            with suppress(RidethroughError):  # the producer has failed, so no window can be sealed
                self._producer.apply_watermark(operation, now)
        self._commits.append(_Commit(operation, outcomes, reply, now.monotonic + MAX_REQUEST_TIMEOUT, labels))

    def record_backup_gap(self, until_ns: IntArray | int, sources: IndexArray) -> None:
        if len(sources):
            np.maximum.at(self._backup_gaps, sources, until_ns)
            self._compared_version = -1

    def send_frames(self, find_link: Callable[[int], Link | None], now: float) -> None:
        changed, self._time = NO_INDICES, now
        if self._sessions and self._compared_version != self._producer.sealer.fence_version:
            self._compared_version = self._producer.sealer.fence_version
            sealer, sources = self._producer.sealer, self._tracked_sources
            gaps = np.maximum(sealer.gap_ends[sources], self._backup_gaps[sources])
            is_sealed = sealer.sealed_until[sources] > self._sent_closed_times[sources]
            changed = sources[is_sealed | (gaps > self._sent_gaps[sources])]
        for label, session in self._sessions.items():
            operations, session.unsent = session.unsent, []
            if session.link is None:
                if session.min_epoch <= self._map.epoch_number and (link := find_link(session.route.backup)):
                    session.link = link
                    self._send_snapshot(session)
                continue
            fenced = changed[self._map.route_labels[changed] == label] if len(changed) else changed
            for operation in operations[:-1]:
                self._send_frame(session, operation, NO_INDICES)
            if operations or len(fenced):
                self._send_frame(session, operations[-1] if operations else NO_READINGS, fenced)
        for commit in reversed(self._commits):
            if commit.required is not None:
                break
            sessions = filter(None, map(self._sessions.get, commit.route_labels))
            commit.required = [(session, self._find_required_sequence(session)) for session in sessions]

    def collect_commits(self, now: float) -> None:
        """Answer the operations that their backups have. One backup's delay does not hold up another's."""
        commits, self._commits = self._commits, deque()
        for commit in commits:
            if all(session.acknowledged_sequence >= sequence for session, sequence in commit.required or ()):
                commit.reply(commit.outcomes)
            elif now < commit.expiry_time:  # later, its sender has given up
                self._commits.append(commit)

    def handle_reply(self, link: Link, reply: ForwardReply) -> None:
        for session in self._sessions.values():
            if session.link is link and session.unacknowledged and session.unacknowledged[0].sequence == reply.sequence:
                frame = session.unacknowledged.popleft()
                if reply.refusal_epoch:
                    session.restart()
                    session.min_epoch = reply.refusal_epoch
                    return
                session.acknowledged_sequence = frame.sequence
                if len(frame.sources):
                    while self._unreleased and self._unreleased[0].closed_times.max() <= self.log.expiry_ns:
                        self._unreleased.popleft()
                    self._unreleased.append(frame)

    def release_rows(self, confirmed_time: float) -> None:
        """Release the windows that were sealed by `confirmed_time`, and that their backups know to be closed."""
        while self._unreleased and self._unreleased[0].send_time <= confirmed_time:
            _, sources, closed_times, _ = self._unreleased.popleft()
            self._confirmed_times[sources], is_held = closed_times, self._is_held[sources]
            self._producer.set_release_limits(sources[is_held], closed_times[is_held])

    def handle_close(self, link: Link) -> None:
        for session in self._sessions.values():
            if session.link is link:
                session.restart()

    def restart_sessions(self) -> None:
        """Call this when the producer has replaced its sealer, whose times may be earlier than the confirmed ones."""
        self._confirmed_times[:] = 0
        self._unreleased.clear()
        for session in self._sessions.values():
            session.restart()

    def _replicate_readings(
        self, operation: Operation, outcomes: OutcomeArray, labels: list[int], now: Instant
    ) -> None:
        accepted = operation._replace(watermark_sources=NO_INDICES, origin=None)
        if len(outcomes):
            accepted = accepted.select_rows((outcomes == Outcome.ACCEPTED).nonzero()[0])
            is_future = (outcomes == Outcome.FUTURE) & (operation.timestamps < now.wall * 1e9 + MAX_LEAD_MS * 1e6)
            self.record_backup_gap(operation.timestamps[is_future] + 1, operation.sources[is_future])
            if len(self._producer.sealer.held_values.sources):  # these replace a held value, but are in no log
                is_unlogged = np.isin(outcomes, (Outcome.LATE, Outcome.NON_FINITE, Outcome.OUT_OF_RANGE))
                is_unlogged &= np.isin(operation.sources, self._producer.sealer.held_values.sources)
                times = np.minimum(operation.timestamps[is_unlogged], int(now.wall * 1e9))
                self.record_backup_gap(times + 1, operation.sources[is_unlogged])
        self.log.add_operation(accepted)
        if len(accepted.sources) and self._sessions:
            is_whole = len(labels) == 1
            parts = [(labels[0], None, accepted)] if is_whole else split_operation(accepted, self._map.route_labels)
            for label, _, part in parts:
                if session := self._sessions.get(label):
                    session.unsent.append(part)

    def _mark_never_accepted(self, operation: Operation, outcomes: OutcomeArray) -> OutcomeArray:
        """`operation` has no logged reading. A gap stands for whatever a predecessor may have accepted."""
        if len(outcomes) and len(rows := (outcomes == Outcome.LATE).nonzero()[0]):
            sources, log_start_ns = operation.sources[rows], max(self.log.expiry_ns, self.log.unidentified_ns)
            start_times = np.maximum(self._unlogged_ends[sources], self._producer.sealer.gap_ends[sources])
            outcomes[rows[operation.timestamps[rows] >= start_times.clip(log_start_ns)]] = NEVER_ACCEPTED
        return outcomes

    def _find_required_sequence(self, session: _Session) -> int:
        """Without a link, that is any later one, because the next frame is a snapshot."""
        if session.link is None:
            return next(self._sequences)
        return session.unacknowledged[-1].sequence if session.unacknowledged else 0

    def _record_loss(self, operation: Operation) -> None:
        np.maximum.at(self._unlogged_ends, operation.sources, operation.timestamps + 1)

    def _send_snapshot(self, session: _Session) -> None:
        is_selected = np.zeros(self._map.source_count, np.bool_)
        is_selected[session.sources] = True
        operations = self.log.list_operations(is_selected) if session.copies_log else []
        if session.copies_log and sum(len(operation.sources) for operation in operations) <= MAX_FRAME_READINGS:
            omitted_ends = np.maximum(self._unlogged_ends[session.sources], self.log.expiry_ns)
        else:
            operations, omitted_ends = [], self._producer.sealer.find_fence_times(session.sources)[1]
        self._send_frame(session, concatenate_operations(operations), session.sources, omitted_ends)

    def _send_frame(
        self, session: _Session, operation: Operation, fenced: IntArray, omitted_ends: IntArray | None = None
    ) -> None:
        """Only a snapshot has `omitted_ends`: for each of `fenced`, the time before which it may lack readings."""
        assert session.link is not None
        shard_map, closed_times = self._map, NO_INDICES
        fences: tuple[Fence, ...] = ()
        if len(fenced):
            self.seal_time = self._time
            closed_times = self._producer.sealer.sealed_until[fenced]
            gaps = np.maximum(self._producer.sealer.gap_ends[fenced], self._backup_gaps[fenced])
            is_tracked = shard_map.is_forwarded[fenced]
            self._sent_closed_times[fenced] = np.where(is_tracked, closed_times, NEVER)
            self._sent_gaps[fenced] = np.where(is_tracked, gaps, NEVER)
            starts = np.maximum(
                gaps, np.minimum(self._producer.sealer.find_observation_starts(fenced), closed_times + 1)
            )
            if omitted_ends is not None:
                starts = np.maximum(starts, omitted_ends)
            window_ns = shard_map.view.graph.window_ms * 10**6
            fences = shard_map.encode_fences(fenced, closed_times, -(-starts // window_ns) * window_ns)
        generation, is_snapshot = session.route.generation, omitted_ends is not None
        frame = shard_map.create_frame(next(self._sequences), operation, generation, fences, is_snapshot)
        session.link.send(frame)
        session.unacknowledged.append(_SentFrame(frame.sequence, fenced, closed_times, self._time))
