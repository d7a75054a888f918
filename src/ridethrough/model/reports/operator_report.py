"""What a worker tells the placers about each operator that it runs in a child process."""

from enum import StrEnum

import msgspec

REPORT_INTERVAL = 2.0  # seconds between a worker's reports while no phase changes

OperatorKey = tuple[str, str]  # the names of the pipeline and the operator


class OperatorRole(StrEnum):
    PRIMARY = "primary"
    STANDBY = "standby"
    LEARNER = "learner"


class OperatorPhase(StrEnum):
    UNLOADED = "unloaded"  # a cold standby, which has no process
    STARTING = "starting"  # loading the operator or restoring its state
    READY = "ready"
    FAILING = "failing"  # crashed, hung, leaked, overran or raised, and has not yet recovered


class OperatorReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pipeline: str
    operator: str
    role: OperatorRole
    since_epoch: int  # the first epoch of this worker's uninterrupted assignment, as the epoch records it
    phase: OperatorPhase
    is_stateful: bool = False  # False until the operator has loaded
    holds_state: bool = False  # also True once an operator without state has loaded
    is_update_ready: bool = False  # its version in the epoch's staged graph is usable, or needs no loading
    error: str = ""  # the latest failure, while the phase is FAILING
    restart_count: int = 0  # during this assignment
    load_seconds: float = 0.0  # import and constructor
    evaluation_seconds: float = 0.0  # of one call
    cpu: float | None = None  # cores needed for every window; excludes loading, and calls that never returned
    memory_mib: float | None = None  # of its process and one snapshot; None without a process
    state_bytes: int = 0  # of its snapshot
    update_error: str = ""  # while its staged version keeps failing to load or to restore the state
    error_count: int = 0  # of its current version, during this assignment
    last_error: str = ""  # remains after the operator has recovered
    last_error_ms: int = 0
    is_state_provisional: bool = False  # a former replica's log may still replace it
