"""Keeps an operator's processes at the end of its log, compacts that log, and runs evaluations. Performs no I/O.

There is one instance for each definition in use: normally one, and two around a pipeline update. An instance commits
only the inputs of its own definition, and passes the others by restoring a snapshot that their instance took.
"""

import logging
import math
import zlib
from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import takewhile
from typing import Protocol

from ridethrough.model.data.operator_state import Position
from ridethrough.model.encoding import compute_digest
from ridethrough.operators.execution import Definition, Reply, Request
from ridethrough.worker.operator_host.instance import MIB, Call, Instance, ProcessLauncher
from ridethrough.worker.replication.log import StateLog, WindowInput
from ridethrough.worker.replication.stream import MAX_LOG_WINDOWS

logger = logging.getLogger(__name__)

# Waking a process costs more than a typical commit, so commits wait for the next evaluation until they add up to this.
MAX_DEFERRED_SECONDS = 0.002
MAX_BATCH_SECONDS = 0.25  # of the commits in one request
MIN_LOG_WINDOWS = 8
LOG_TO_SNAPSHOT_RATIO = 0.5  # in bytes, at which the log is compacted at the earliest
# It is also compacted once replaying it takes this long, and this multiple of the time that a snapshot takes.
MAX_REPLAY_SECONDS, REPLAY_TO_SNAPSHOT_RATIO = 0.005, 10
MAX_READY_LAG_SECONDS = 0.05  # of the commits that a ready instance lacks
SHARED_MEMORY_BYTES_PER_SECOND = 5e8  # to allocate, write and free
MAX_EXCESS_LOG_BYTES = 512 * MIB  # of an operator that takes no snapshot because it keeps failing
SNAPSHOT_RETRY_DELAY = 30.0
MAX_VERSION_RESTARTS = 3  # of the version before an update, if only that can read the log's entries


class RunnerListener(Protocol):
    def handle_evaluation(self, item: WindowInput, position: Position | None, reply: Reply) -> None: ...

    def handle_new_log(self) -> None:
        """The log does not extend the previous one."""

    def handle_snapshot(self, log: StateLog, is_handover: bool) -> None: ...


class Runner:
    def __init__(
        self,
        pipeline: str,
        definition: Definition,
        launcher: ProcessLauncher,
        listener: RunnerListener,
        wake: Callable[[], None],
    ) -> None:
        self.log: StateLog | None = None
        self.is_stateless = False  # known once the operator has loaded
        self.is_primary = False
        self.expects_log = False  # from another replica, so a primary creates none
        self.resumable_term = 0  # of the first log that it creates
        self.resumable_replicas: tuple[tuple[int, int], ...] = ()
        self.instances: dict[bytes, Instance] = {}  # by definition digest
        self._pipeline, self._launcher, self._listener, self._wake = pipeline, launcher, listener, wake
        self._current = self._staged = definition
        self._definitions: dict[bytes, Definition] = {}
        self._is_warm = False
        # After a failure, each request has a single step, so that a second failure identifies the step at fault.
        self._is_stepping = False
        self._failed_step: tuple[bool, int, bool, Position | None] | None = None
        self._has_dropped_entry = False
        self._snapshot_time = -math.inf
        # Operators of one kind reach the thresholds together, and their snapshots would all delay the same window.
        self._compaction_jitter = 1 + zlib.crc32(definition.name.encode()) / 2**32

    @property
    def current_instance(self) -> Instance | None:
        return self.instances.get(self._current.digest)

    @property
    def staged_instance(self) -> Instance | None:
        return self.instances.get(self._staged.digest)

    @property
    def error(self) -> str:
        return next((item.error for item in self.instances.values() if item.error and not self._is_staged(item)), "")

    @property
    def is_update_ready(self) -> bool:
        """Whether the staged version has loaded, and has shown that it can restore the state."""
        instance = self.staged_instance
        if instance is None or not instance.is_loaded:
            return False
        return instance.position is not None or self.log is None or not instance.is_stateful

    @property
    def is_ready(self) -> bool:
        instance = self.current_instance
        if instance is None or not instance.is_loaded or self.log is None:
            return instance is not None and instance.is_loaded and self.is_stateless
        index = self.log.find_index(instance.position)
        if index is None:
            return False
        return (len(self.log.entries) - index - 1) * instance.commit_seconds < MAX_READY_LAG_SECONDS

    def set_definitions(self, current: Definition, staged: Definition | None, is_warm: bool) -> None:
        self._current, self._staged, self._is_warm = current, staged or current, is_warm
        self._definitions |= {current.digest: current, self._staged.digest: self._staged}

    def collect_replies(self, input_digests: Iterable[bytes], first_window: int, now: float) -> None:
        """Start and stop processes, and handle their replies. A new state would begin with `first_window`."""
        required = {self._current.digest, self._staged.digest}
        if self.log is not None and self.log.definitions is not self._definitions:  # it has come from another worker
            kind = self._current.kind
            self._definitions |= {key: item for key, item in self.log.definitions.items() if item.kind == kind}
        if len(self._definitions) > 1:
            required.update(input_digests, [entry.definition_digest for entry in self.log.entries] if self.log else ())
            self._definitions = {key: value for key, value in self._definitions.items() if key in required}
        if self.log is not None:
            self.log.definitions = self._definitions
        for digest in [key for key in self.instances if key not in required or not self._is_warm]:
            self.instances.pop(digest).stop()
        for digest, definition in self._definitions.items() if self._is_warm else ():
            if digest not in self.instances:
                self.instances[digest] = Instance(self._pipeline, definition, self._launcher, self._wake)
            instance = self.instances[digest]
            if ended := instance.collect_reply(now):
                self._handle_reply(instance, *ended, first_window, now)
            if instance.is_loaded and digest == self._current.digest:
                self.is_stateless = not instance.is_stateful
                if self.is_stateless and self.log is not None:  # the kind's package has changed
                    self._replace_log(None, "the operator no longer has state methods")
            elif instance.is_loaded and self._is_staged(instance) and self.log is None and self.error:
                self.is_stateless = not instance.is_stateful  # the current version may no longer be installed

    def start_evaluation(self, item: WindowInput) -> bool:
        """Evaluate `item` on the whole log, or return False if no instance can do that now."""
        instance = self.instances.get(item.definition_digest)
        if instance is None or not instance.is_idle:
            return False
        request, position = Request(), None
        if instance.is_stateful:
            if self.log is None:
                return False
            request, position = self._plan_commits(instance, self.log)
            if position != self.log.head or request.restores_state or (self._is_stepping and request.commit_count):
                return False
        request.evaluates_window = True
        request.buffers.append(item.get_data())
        instance.start_call(Call(request, position, item))
        return True

    def cancel_evaluation(self, item: WindowInput) -> bool:
        """Return whether the evaluation of `item` was still waiting for a core."""
        instance = self.instances.get(item.definition_digest)
        return bool(instance and instance.call and instance.call.evaluated is item and instance.cancel_call())

    def maintain_state(self, now: float) -> float:
        """Give the idle instances their commits and snapshots, and return the time of the next call."""
        if self.is_primary and self.log is not None and self.log.entries:
            self._repair_log(self.log)
        next_time = math.inf
        for digest, instance in self.instances.items():
            if instance.is_idle and instance.is_stateful:
                if self.log is not None:
                    self._advance_instance(instance, self.log, now)
                elif instance.position is not None:
                    instance.stop()  # only the constructor creates an empty state
                elif self.is_primary and digest == self._current.digest and not self.expects_log:
                    instance.start_call(Call(Request(encodes_state=True), None))
            if not instance.is_running:
                next_time = min(next_time, max(instance.start_time, now))
        return next_time

    def restart_state(self, reason: str) -> None:
        self._replace_log(None, reason)

    def resume_state(self, log: StateLog) -> None:
        """Continue a former replica's `log`, with the later inputs that the present log still has."""
        for entry in self.log.entries if self.log else ():
            if entry.window > log.head.last_window:
                log.append_entry(entry)
        logger.info("resumed an operator's state", extra={"pipeline": self._pipeline, "operator": self._current.name})
        self.log = log
        self._listener.handle_new_log()

    def stop(self) -> None:
        for instance in self.instances.values():
            instance.stop()

    def _is_staged(self, instance: Instance) -> bool:
        return instance.definition.digest == self._staged.digest != self._current.digest

    def _plan_commits(self, instance: Instance, log: StateLog) -> tuple[Request, Position]:
        """Return a request that takes `instance` toward the end of the log, and the position that it reaches."""
        if (index := log.find_index(instance.position)) is None:
            return Request(restores_state=True, buffers=[log.snapshot]), log.positions[0]
        is_single = self._is_stepping or not instance.commit_seconds
        entries = log.entries[
            index : index + 1 + (0 if is_single else int(MAX_BATCH_SECONDS / instance.commit_seconds))
        ]
        digest = instance.definition.digest
        buffers = [entry.get_data() for entry in takewhile(lambda entry: entry.definition_digest == digest, entries)]
        return Request(commit_count=len(buffers), buffers=buffers), log.positions[index + len(buffers)]

    def _advance_instance(self, instance: Instance, log: StateLog, now: float) -> None:
        if self._is_staged(instance) and instance.position is None:
            instance.start_call(Call(*self._plan_commits(instance, log)))
            return
        index = log.find_index(instance.position)
        pending = log.entries[index:]
        if (pending[0].definition_digest if pending else self._current.digest) != instance.definition.digest:
            is_snapshot_due = bool(index)  # another instance continues from here
        elif index is None or (pending and not self._may_defer_commits(instance, pending)):
            instance.start_call(Call(*self._plan_commits(instance, log)))
            return
        else:
            is_snapshot_due = now >= self._snapshot_time and self._is_compaction_due(instance, log)
        if is_snapshot_due:
            request, position = self._plan_commits(instance, log)
            request.encodes_state = True
            instance.start_call(Call(request, position))
        elif not self.is_primary:
            instance.error, self._is_stepping = "", False

    def _may_defer_commits(self, instance: Instance, pending: list[WindowInput]) -> bool:
        if self._is_stepping or not 0 < len(pending) * instance.commit_seconds < MAX_DEFERRED_SECONDS:
            return False
        # Otherwise another instance is waiting for this one's snapshot.
        return all(entry.definition_digest == self._current.digest for entry in pending)

    def _is_compaction_due(self, instance: Instance, log: StateLog) -> bool:
        count, entry_bytes = len(log.entries) / self._compaction_jitter, log.entry_bytes / self._compaction_jitter
        snapshot_seconds = instance.encoding_seconds + len(log.snapshot) / SHARED_MEMORY_BYTES_PER_SECOND
        max_replay_seconds = max(MAX_REPLAY_SECONDS, REPLAY_TO_SNAPSHOT_RATIO * snapshot_seconds)
        is_large = count >= MIN_LOG_WINDOWS and entry_bytes >= LOG_TO_SNAPSHOT_RATIO * len(log.snapshot)
        return is_large or count >= MAX_LOG_WINDOWS or count * instance.commit_seconds >= max_replay_seconds

    def _handle_reply(self, instance: Instance, call: Call, reply: Reply, first_window: int, now: float) -> None:
        if call.evaluated is not None:
            self._listener.handle_evaluation(call.evaluated, call.position, reply)
        if reply.is_fatal and not self._is_staged(instance):
            self._handle_failure(call, now)
        if reply.is_fatal or reply.is_loaded:
            return
        if call.request.commit_count:
            self._has_dropped_entry &= call.position is None or self.log is None or call.position != self.log.head
        if call.evaluated is not None:
            self._is_stepping, self._failed_step = False, None
        if call.request.encodes_state and call.position is not None:
            if (log := self.log) is not None and log.compact_entries(call.position, reply.buffers[0]):
                self._listener.handle_snapshot(log, instance is not self.current_instance)
        elif call.request.encodes_state and self.is_primary and self.log is None:
            instance.position = _create_position(first_window, now)
            self.log = StateLog(instance.position, reply.buffers[0], self.resumable_term)
            self.log.resumable_replicas = self.resumable_replicas
            self._listener.handle_new_log()

    def _handle_failure(self, call: Call, now: float) -> None:
        request, log = call.request, self.log
        step = (request.restores_state, request.commit_count, request.encodes_state, call.position)
        is_repeated, self._failed_step = self._is_stepping and step == self._failed_step, step
        self._is_stepping = True
        if request.encodes_state:
            self._snapshot_time = now + SNAPSHOT_RETRY_DELAY
        if not is_repeated or not self.is_primary or log is None:
            return
        if request.restores_state:
            self._replace_log(None, "restore_state failed twice")
        elif request.commit_count and (index := log.find_index(call.position)):
            # Each failure takes a restart, so if every commit fails, dropping them singly would never catch up.
            later_entries = [] if self._has_dropped_entry else log.entries[index:]
            self._has_dropped_entry = True
            rebuilt = _build_log(log.positions[0], log.snapshot, [*log.entries[: index - 1], *later_entries])
            self._replace_log(rebuilt, "commit_window failed twice on the same window")

    def _repair_log(self, log: StateLog) -> None:
        """Remove what no instance will ever commit."""
        digest = log.entries[0].definition_digest
        instance = self.instances.get(digest)
        if log.entry_bytes > MAX_EXCESS_LOG_BYTES + 2 * LOG_TO_SNAPSHOT_RATIO * len(log.snapshot) and (
            instance is not None and instance.restart_count and len(log.entries) > 2 * MIN_LOG_WINDOWS
        ):
            self._replace_log(None, f"the log has grown to {log.entry_bytes // MIB} MiB without a snapshot")
        elif digest != self._current.digest and (instance is None or not instance.is_running):
            reason = "the version before the update is unavailable"
            if all(entry.definition_digest.startswith(self._current.schema_digest) for entry in log.entries):
                entries = [replace(entry, definition_digest=self._current.digest) for entry in log.entries]
                self._replace_log(_build_log(log.positions[0], log.snapshot, entries), reason)
            elif instance is None or instance.restart_count > MAX_VERSION_RESTARTS:
                self._replace_log(None, reason)  # results may have included the entries that no version can read

    def _replace_log(self, log: StateLog | None, reason: str) -> None:
        fields = {"pipeline": self._pipeline, "operator": self._current.name, "reason": reason}
        logger.warning("restarted an operator's state" if log is None else "rewrote an operator's log", extra=fields)
        self.log, self.resumable_term = log, 0
        self._listener.handle_new_log()


def _create_position(first_window: int, salt: float) -> Position:
    return Position(compute_digest(b"%d %r" % (first_window, salt)), first_window, first_window - 1)


def _build_log(position: Position, snapshot: memoryview, entries: list[WindowInput]) -> StateLog:
    log = StateLog(position, snapshot)
    for entry in entries:
        log.append_entry(entry)
    return log
