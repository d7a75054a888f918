"""The worker's state machine: joins the control plane and the data plane. Performs no I/O."""

import math
from collections.abc import Callable, Sequence

from ridethrough.model.epoch import EpochRecord
from ridethrough.transport import messages
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.worker.control_plane import ControlPlane
from ridethrough.worker.dataflow.core import Dataflow
from ridethrough.worker.operator_host.host import OperatorHost
from ridethrough.worker.operator_host.instance import ProcessLauncher

MAX_MAINTENANCE_INTERVAL = 0.9 * messages.LINK_REPORT_INTERVAL  # it waits for the next heartbeat
_DATA_PLANE_TYPES = frozenset({*messages.DataMessage.__subclasses__(), *messages.DeliveryMessage.__subclasses__()})


class WorkerCore:
    def __init__(
        self, identity: messages.Register, placer_addresses: Sequence[str], network: Network, launcher: ProcessLauncher
    ) -> None:
        self.count_bytes: Callable[[], int] = int  # sent and received so far; set by the driver
        self.operators = OperatorHost(identity.incarnation, network, launcher)
        self._dataflow = Dataflow(identity.incarnation, network, self.operators)
        self.endpoint, self.tables = self._dataflow.endpoint, self._dataflow.tables
        self.control = ControlPlane(identity, placer_addresses, network, self._activate_epoch, lambda: self.is_idle)
        self.feed = self.control.feed
        # A wake-up has cold CPU caches, so each call costs microseconds. It skips the components that are not due.
        self._control_time = self._work_time = self._maintenance_time = -math.inf

    def leave_cluster(self) -> None:
        """Ask the placers to move this worker's operators. It keeps running them until `is_idle`."""
        self.control.leave_cluster()

    @property
    def is_idle(self) -> bool:
        return self._dataflow.is_idle

    @property
    def needs_successor(self) -> bool:
        """Whether it holds a state's only copy, and a placer can name another worker for it."""
        return self.operators.has_only_copy and self.control.placer_links.may_reach_placer

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        if type(message) in _DATA_PLANE_TYPES:
            self._work_time = -math.inf
            self._dataflow.handle_message(link, message, now)
        elif type(message) is messages.Ping:
            link.send(messages.Pong())
        elif type(message) is messages.Pong:
            self._work_time = -math.inf
            self.operators.routes.record_answer(link)
        else:
            self._control_time = -math.inf
            self.control.handle_message(link, message, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self._control_time = self._work_time = -math.inf
        self.operators.handle_close(link, now)
        self._dataflow.handle_close(link, now)
        self.control.handle_close(link, now)

    def advance(self, now: Instant) -> float:
        if now.monotonic >= self._control_time:
            is_heartbeat_due = now.monotonic >= self.control.next_heartbeat_time
            self._control_time = self.control.advance(now)
            if is_heartbeat_due and (now.monotonic >= self._maintenance_time or self.operators.replicas):
                self._run_maintenance(now)
        if now.monotonic >= self._work_time or self._dataflow.is_hosting:  # operators' processes wake this one too
            self._work_time = self._dataflow.advance(now)
        return self._control_time if self._control_time < self._work_time else self._work_time

    def _run_maintenance(self, now: Instant) -> None:
        self._maintenance_time = min(self._dataflow.expire_windows(now), now.monotonic + MAX_MAINTENANCE_INTERVAL)
        self._work_time = -math.inf
        link_report = self.endpoint.collect_report(now.monotonic)
        self.control.send_reports(link_report, self.operators.run_periodic_tasks(now), self.count_bytes(), now)

    def _activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        self._work_time = self._maintenance_time = -math.inf
        self._dataflow.activate_epoch(record, slot, now)
