"""The answer to `explain`: what happened to one source in an output's latest window."""

import msgspec

PENDING_REASON = "pending"  # the observer has just started, and its first result is not due yet
NO_RESULT_REASON = "no_result"
NOT_UPSTREAM_REASON = "not_upstream"

REASON_DESCRIPTIONS = {
    "shed": "An operator on its path has no worker. Restore, undrain or add capacity.",
    "operator_failed": "An operator on its path is failing or loading. `ridethrough status` shows its error.",
    "cut_off": "Its partial result did not arrive in time. If this persists, check the workers and links on its path.",
    "incomplete": "It sent too few readings. Check its link and its declared rate.",
    "silent": "Its leaf runs and received no reading. Check the device, its link, and its producer or gateway.",
    NO_RESULT_REASON: "The latest window has no result. Check that the producers or gateways run.",
    PENDING_REASON: "Its first result is not due yet.",
    NOT_UPSTREAM_REASON: "It does not feed this output.",
}


class PathStep(msgspec.Struct, frozen=True):
    operator: str
    cluster: str | None  # None if the operator is shed, as is `worker`
    worker: str | None  # CLUSTER/INDEX
    standby: str | None  # the worker of its standby
    shed_reason: str | None = None
    standby_epoch_worker: str | None = None  # if it differs from `worker`


class SourceOwner(msgspec.Struct, frozen=True):
    name: str  # of a member gateway; else `producer:` or `gateway:` and the owner's identifier
    cluster: str | None = None


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    pipeline: str
    output: str
    source: str
    value: float
    covered: bool = False
    reason: str | None  # None if covered; else as in `Result.missing_reasons`, or one of this module's
    below_rate: bool = False
    since_ms: int | None = None  # the start of the first window of the current run of covered or uncovered windows
    is_since_exact: bool = False  # False if that run began before the observation
    window_start_ms: int | None = None  # None if the latest window has no result
    on_time: bool = False
    input: str | None = None  # an `InputKind`; None while no input has claimed the source
    input_name: str = ""  # such as a Kafka topic
    owners: tuple[SourceOwner, ...] = ()  # without an `input`, the gateways that would get its HTTP readings
    epoch: int  # of `owners` and `paths`
    paths: list[list[PathStep]]  # leaf first
    has_more_paths: bool
