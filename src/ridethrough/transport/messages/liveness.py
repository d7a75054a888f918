"""Messages between workers, relays and placers about the workers' health."""

from typing import Annotated

import msgspec

from ridethrough.model.reports.operator_report import OperatorReport
from ridethrough.transport.messages.base import Message

MAX_TIMER_DELAY = 0.015  # seconds, of a worker that keeps up with its input
MIN_LINK_DELAY = 0.25  # that the placers count; longer than an alternate route takes
PATH_PROBE_TIMEOUT = 1.0
MAX_PATH_PROBE_BYTES = 1 << 20
LINK_HOLD_SECONDS = 5.0  # for which a placer of a large fleet keeps a link to a worker after it was last needed
MONITOR_COUNT = 2  # of each cluster, so that one domain's failure leaves every other cluster monitored


class Register(Message, frozen=True):
    """A worker's identity: its first message to a placer."""

    cluster: str
    index: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    incarnation: int
    address: Annotated[str, msgspec.Meta(max_length=262)]  # the longest DNS name and port

    @property
    def name(self) -> str:
        return f"{self.cluster}/{self.index}"

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0]


class Leave(Message, frozen=True):
    """A worker is shutting down and asks for its operators to be moved."""


class Heartbeat(Message, frozen=True):
    """From a worker to one of its relays, and from a relay to its monitors."""

    incarnation: int
    interval: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 0.1  # until the next one
    timer_delay: float = 0.0  # as in `ProbeReply`


class RelayReport(Message, frozen=True):
    """From a relay to every placer."""

    epoch: int
    incarnations: tuple[int, ...]  # with a recent heartbeat, and the relay's own
    silent_relays: tuple[int, ...] = ()  # of other clusters, which it monitors
    needs_acknowledgement: bool = False
    late_members: tuple[int, ...] = ()  # of `incarnations`, which the placers should measure


class HeartbeatRequest(Message, frozen=True):
    """From a relay to one that it monitors, which then sends its heartbeats on this link too."""

    target: int


class ReportAcknowledgement(Message, frozen=True):
    """Shows a relay that it can still receive from a placer with a majority."""


class Probe(Message, frozen=True):
    """From a placer to a worker that no relay reports. Only the worker whose incarnation is `target` replies."""

    target: int
    sequence: int
    epoch: int
    relay_addresses: tuple[str, ...]  # of the worker's cluster in `epoch`
    needs_report: bool = False  # the placer has no report of this worker


class ProbeReply(Message, frozen=True):
    sequence: int
    epoch: int
    timer_delay: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0  # the median of the worker's last timers
    byte_rate: Annotated[int, msgspec.Meta(ge=0)] = 0  # per second, sent and received, when it last had operators
    cpu_cores: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0  # the process's recent CPU seconds per second
    core_count: Annotated[int, msgspec.Meta(ge=1)] = 1  # on which it may run


class Dismissal(Message, frozen=True):
    """From a placer of a large fleet to a worker that its relays report. The worker closes the link, if it can."""


class Recall(Message, frozen=True):
    """From a placer, through a relay: its tokens or fleet time may have changed, so dismissed workers reconnect."""


class PathProbeRequest(Message, frozen=True):
    """From a placer to a worker, which sends a `PathProbe` to `address` on a new link."""

    target: int
    address: str
    byte_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_PATH_PROBE_BYTES)]


class PathProbe(Message, frozen=True):
    """The worker whose incarnation is `target` sends it back."""

    target: int
    payload: bytes


class PathProbeResult(Message, frozen=True):
    target: int
    has_passed: bool


class OperatorReports(Message, frozen=True):
    """From a worker to one of its relays, which forwards it to every placer. It replaces the previous one."""

    incarnation: int
    epoch: int
    operators: tuple[OperatorReport, ...]
