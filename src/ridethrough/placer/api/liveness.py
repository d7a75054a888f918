"""Reports evacuations, detours, refused workers, wrong clocks and withheld epochs, for `status` and as metrics."""

from prometheus_client import Metric

from ridethrough.model.reports.status import EvacuationStatus, LivenessStatus
from ridethrough.placer.core import PlacerCore
from ridethrough.transport.clock import MAX_CLOCK_ERROR
from ridethrough.transport.metrics import create_family, create_gauge


def build_liveness_status(core: PlacerCore, now: float) -> LivenessStatus:
    diagnosis, record = core.get_diagnosis(), core.feed.record
    clock_errors = {
        f"worker:{identity.name}": round(error, 3)
        for incarnation, error in core.time_server.clock_errors.items()
        if (identity := core.detector.get_identity(incarnation))
    }
    if abs(error := core.time_server.clock.host_error) > MAX_CLOCK_ERROR:
        clock_errors[f"placer:{core.config.index}"] = round(error, 3)
    evacuations = record.epoch.evacuations if record else ()
    return LivenessStatus(
        evacuations=tuple(EvacuationStatus(item.target, item.symptom.value, item.start_ms) for item in evacuations),
        withheld=diagnosis.withheld,
        refused_workers=diagnosis.refused_workers,
        clock_errors=clock_errors,
        detours=tuple(core.detours.list_detours(state, now)) if (state := core.controller.state) else (),
    )


def collect_liveness_metrics(core: PlacerCore, now: float) -> list[Metric]:
    status = build_liveness_status(core, now)
    evacuations: dict[tuple[str, ...], float] = {(item.target, item.cause): 1 for item in status.evacuations}
    clock_errors: dict[tuple[str, ...], float] = {(host,): error for host, error in status.clock_errors.items()}
    detours: dict[tuple[str, ...], float] = {(item.sender, item.receiver): item.link_count for item in status.detours}
    return [
        create_family("detoured_links", "Links that work only through a forwarder", ["sender", "receiver"], detours),
        create_family("evacuated", "1 for each evacuated worker, cluster or domain", ["target", "cause"], evacuations),
        create_family("clock_error_seconds", "A wrong host clock minus fleet time", ["host"], clock_errors),
        create_gauge("withheld_epochs", "Repairs and evacuations that are withheld", len(status.withheld)),
        create_gauge("refused_workers", "Running workers that may not join, up to 100", len(status.refused_workers)),
    ]
