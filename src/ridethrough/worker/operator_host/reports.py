"""Describes a replica to the placers."""

from ridethrough.model.reports.operator_report import OperatorPhase, OperatorReport, OperatorRole
from ridethrough.transport.node import Instant
from ridethrough.worker.operator_host.instance import MIB
from ridethrough.worker.operator_host.replica import OperatorReplica


def describe_phase(replica: OperatorReplica) -> tuple[OperatorPhase, bool, bool, bool]:
    """Return the fields that the placers act on: `phase`, `holds_state`, `is_update_ready`, `is_state_provisional`."""
    config, runner = replica.config, replica.runner
    phase = OperatorPhase.READY if runner.is_ready else OperatorPhase.STARTING
    is_synchronized = config.role != OperatorRole.LEARNER or bool(replica.receiver and replica.receiver.is_synchronized)
    return (
        OperatorPhase.FAILING if runner.error else phase if config.is_warm else OperatorPhase.UNLOADED,
        runner.is_stateless or (runner.log is not None and is_synchronized),
        config.staged_definition is None or not config.is_warm or runner.is_update_ready,
        runner.log is not None and runner.log.resumable_term > 0,
    )


def create_report(replica: OperatorReplica, now: Instant) -> OperatorReport | None:
    if replica.config.role is None:
        return None
    instance, log = replica.runner.current_instance, replica.runner.log
    phase, holds_state, is_update_ready, is_state_provisional = describe_phase(replica)
    staged = replica.runner.staged_instance
    state_bytes = len(log.snapshot) if log else 0
    failed = instance if instance and instance.error_count else None
    return OperatorReport(
        *replica.name,
        replica.config.role,
        replica.config.start,
        phase,
        is_stateful=log is not None or bool(instance and instance.is_stateful),
        holds_state=holds_state,
        is_update_ready=is_update_ready,
        error=replica.runner.error,
        restart_count=instance.restart_count if instance else 0,
        load_seconds=instance.load_seconds if instance else 0.0,
        evaluation_seconds=replica.schedule.duration,
        cpu=instance.estimate_cpu(replica.runner.is_primary) if instance else None,
        memory_mib=(instance.memory_bytes + state_bytes) / MIB if instance and instance.memory_bytes else None,
        state_bytes=state_bytes,
        update_error=staged.error if staged and staged.restart_count > 1 and not is_update_ready else "",
        error_count=failed.error_count if failed else 0,
        last_error=failed.last_error if failed else "",
        last_error_ms=round(1000 * (now.wall - now.monotonic + failed.last_error_time)) if failed else 0,
        is_state_provisional=is_state_provisional,
    )
