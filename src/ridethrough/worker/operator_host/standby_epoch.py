"""What a standby epoch adds to the rules of a replica. Performs no I/O. See journal/standby-epoch-state.md.

1. The standby evaluates that epoch's inputs. If its log lacks a window that one needs, it commits that provisionally.
   So does a standby that drains an earlier commit, whose windows the current one may skip.
2. Its results are provisional, and so is a result of the primary whose state the standby's later ones do not extend.
3. The primary commits the standby's input where that is better, unless its log has passed the window.
"""

import math
from collections.abc import Iterator
from typing import Protocol

from ridethrough.model.data.operator_state import Position, StateAcknowledgement
from ridethrough.model.reports.operator_report import OperatorRole
from ridethrough.transport.messages import StateAcknowledgements
from ridethrough.transport.node import Instant, Link
from ridethrough.worker.operator_host.config import ReplicaConfig
from ridethrough.worker.operator_host.runner import Runner
from ridethrough.worker.operator_host.windows import OpenWindow
from ridethrough.worker.replication.log import StateLog, WindowInput
from ridethrough.worker.replication.provisional_tail import ProvisionalTail
from ridethrough.worker.replication.stream import StreamReceiver, StreamSender, decode_input


class Replica(Protocol):
    """`OperatorReplica` implements it."""

    config: ReplicaConfig
    runner: Runner
    receiver: StreamReceiver | None
    windows: dict[int, OpenWindow]

    def open_window(self, number: int) -> OpenWindow: ...


class StandbyEpochInputs:
    def __init__(self, replica: Replica) -> None:
        self.tail = ProvisionalTail()
        self.reply_link: Link | None = None  # on which the last record for the replica's receiver arrived
        self._replica = replica
        self._has_unsent_keys = False

    def has_input(self, window: OpenWindow) -> bool:
        """Whether this is a standby with an input of its own. A former primary also has some, of an earlier term."""
        config, submissions = self._replica.config, window.submissions.values()
        return config.role == OperatorRole.STANDBY and any(item.commit_epoch >= config.term for item in submissions)

    def commit_provisionally(self, log: StateLog, end_time: float) -> float:
        """Commit the inputs whose release precedes `end_time`. Return the release time of the next one."""
        replica = self._replica
        for number, window in replica.windows.items():
            if number > log.head.last_window and (entry := window.find_best_input()) is not None:
                if (release_time := replica.config.schedule.get_release_time(number)) > end_time:
                    return release_time
                log = replica.runner.log = self.tail.append_entry(log, entry)
                if replica.receiver is not None:
                    self._has_unsent_keys |= replica.receiver.add_own_inputs([entry, *self._list_inputs()])
        return math.inf

    def record_evaluation(self, window: OpenWindow, position: Position) -> None:
        """Until it has this term's log, a standby cannot tell which of its windows the primary has too."""
        if self.has_input(window):
            receiver = self._replica.receiver
            log = receiver.log if receiver is not None and receiver.is_synchronized else None
            count = min(position.window_count, log.head.window_count if log else 0)
            window.evaluated_count = count if window.evaluated_count is None else min(count, window.evaluated_count)

    def create_acknowledgement(self, receiver: StreamReceiver, item: WindowInput | None = None) -> StateAcknowledgement:
        """`item` is `StateAcknowledgement.better_input`."""
        receiver.add_own_inputs(self._list_inputs())
        counts = {number: window.evaluated_count for number, window in self._replica.windows.items()}
        return receiver.create_acknowledgement(
            tuple((key, count) for key, count in counts.items() if count is not None), item
        )

    def send_inputs(self) -> None:
        """Send the primary each better input, or else the keys of the windows that it has missed."""
        receiver, has_unsent_keys, self._has_unsent_keys = self._replica.receiver, self._has_unsent_keys, False
        if receiver is None or self.reply_link is None or not (has_unsent_keys or receiver.own_inputs.primary_counts):
            return
        items: list[WindowInput | None] = [*receiver.own_inputs.take_better_inputs(self._list_inputs())]
        for item in items or [None] * has_unsent_keys:
            self.reply_link.send(StateAcknowledgements([self.create_acknowledgement(receiver, item)]))

    def adopt_inputs(self, sender: StreamSender, acknowledgement: StateAcknowledgement, now: Instant) -> bool:
        """Take the standby's better input, and request those of released windows without one. Return whether it did."""
        replica, has_work = self._replica, False
        log, schedule, record = replica.runner.log, replica.config.schedule, acknowledgement.better_input
        if log is None or not replica.runner.is_primary:
            return False
        if record and record.window > log.head.last_window and record.definition_digest in replica.runner.instances:
            replica.open_window(record.window).inherited = decode_input(record, memoryview(bytes(record.data)))
            for number, window in replica.windows.items():
                if schedule.get_release_time(record.window) <= schedule.get_end_time(number):
                    window.evaluations.clear()  # their state lacks it
            has_work = True
        for number, _ in acknowledgement.input_keys:
            if number > log.head.last_window and schedule.get_release_time(number) <= now.wall:
                window = replica.open_window(number)
                if window.request_timeout == -math.inf and window.find_best_input() is None:
                    window.request_timeout, has_work = now.monotonic + schedule.acknowledgement_timeout, True
                    sender.request_better_input(number, 0)
        return has_work

    def _list_inputs(self) -> Iterator[WindowInput]:
        for window in filter(self.has_input, self._replica.windows.values()):
            yield from (submission.item for submission in window.submissions.values())
