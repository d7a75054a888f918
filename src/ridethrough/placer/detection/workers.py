"""What one placer knows about one worker."""

import math
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from ridethrough.placer.detection.suspicion import Suspicion
from ridethrough.placer.detection.timeouts import WorkerDelays
from ridethrough.transport.messages import Register
from ridethrough.transport.node import Link


class Liveness(Enum):
    ALIVE = auto()
    SUSPECT = auto()  # has an unanswered probe and no report
    FAILED = auto()  # or has not answered yet
    LEAVING = auto()  # final


class OpenProbe(NamedTuple):
    sequence: int
    time: float


@dataclass(slots=True)
class WorkerState:
    incarnation: int
    identity: Register | None = None
    link: Link | None = None
    liveness: Liveness = Liveness.FAILED
    report_count: int = 0  # of the current reports that name it
    is_accused: bool = False  # so its reports do not count: it may be able to send, but not to receive
    accuser: int = 0  # the relay whose accusation caused `probe`
    check_time: float = math.inf

    may_dial: bool = False  # it was dismissed, so that the lack of a link shows no failure
    is_dialed: bool = False  # this placer opened its last link
    is_connecting: bool = False  # and has had no reply on it, so the next one includes the handshakes

    probe: OpenProbe | None = None
    followers: list["WorkerState"] = field(default_factory=list)  # deferred too; its checks stand for theirs
    is_deferred: bool = False  # `probe` is not sent while the cluster's witnesses are silent
    is_outage_probe: bool = False  # `probe` was sent after its failure, so the reply measures only the outage
    has_timed_out: bool = False  # `probe` has caused its failure
    is_sampled: bool = False  # its next reply counts towards the fleet's median

    delays: WorkerDelays = field(default_factory=WorkerDelays)
    suspicion: Suspicion = field(default_factory=Suspicion)
    is_stalled: bool = False  # its latest late reply had twice the limit's delay
    busy_time: float = -math.inf  # of its latest reply that showed it or its host busy
    byte_rate: int = 0

    @property
    def is_alive(self) -> bool:
        return self.liveness in (Liveness.ALIVE, Liveness.SUSPECT)
