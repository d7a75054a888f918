"""Make-before-break for planned changes: what must be ready before an epoch can be committed without loss.

A preparation epoch only adds learners and missing standbys, and stages updated pipelines. The planned epoch follows
once the workers report them ready. See journal/default-standbys.md.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.operator_report import REPORT_INTERVAL, OperatorKey, OperatorPhase, OperatorReport
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.measurements import ReportTable

# An operator whose primary is not ready has no results to lose. Its new replica gets this long to receive the state.
UNREADY_PRIMARY_TIMEOUT = 1.5 * REPORT_INTERVAL


class Condition(NamedTuple):
    key: OperatorKey
    incarnation: int  # of the replica that must be ready
    primary_incarnation: int
    needs_update: bool  # whether the replica must have loaded the staged version
    changes_code: bool = False  # its worker may then have only the staged version's code


@dataclass(frozen=True, eq=False)
class Handover:
    """Operator and slot indices are those of the current epoch."""

    learner_slots: IntArray
    added_standby_slots: IntArray  # of the operators that have none
    is_promoted: BoolArray  # whether the standby becomes the primary, and so must be warm
    staged_pipelines: frozenset[str]
    conditions: list[Condition]

    def find_pending(self, reports: ReportTable, epoch_number: int, elapsed_seconds: float) -> OperatorKey | None:
        """Return an operator that is not ready in the preparation epoch. Raises if only its new replica is failing."""
        for key, incarnation, primary_incarnation, needs_update, changes_code in self.conditions:
            report = reports.find_report(incarnation, key, epoch_number)
            primary = reports.find_report(primary_incarnation, key)
            is_loaded = (
                report is not None and (changes_code or report.phase is OperatorPhase.READY) and report.holds_state
            )
            if report is not None and is_loaded and (report.is_update_ready or not needs_update):
                continue
            error = report.update_error if report is not None and needs_update else ""
            is_state_unchecked = needs_update and not error and _is_state_unchecked(primary, report)
            if primary is not None and primary.error and (error == primary.error or _fails_without_state(primary)):
                error = ""  # the running version cannot load either, so the update loses nothing
            if primary is None or primary.phase is not OperatorPhase.READY:
                if elapsed_seconds >= UNREADY_PRIMARY_TIMEOUT and not error and not is_state_unchecked:
                    continue
            elif report is not None and report.phase is OperatorPhase.FAILING and report.restart_count > 1:
                error = error if changes_code else report.error
            if error:
                raise RidethroughError(f"nothing was changed: the new instance of {'/'.join(key)} fails: {error}")
            return key
        return None


def _is_state_unchecked(primary: OperatorReport | None, report: OperatorReport | None) -> bool:
    """Whether `primary` has a state or awaits one, which the staged version of `report` has yet to restore."""
    if primary is None or not primary.is_stateful or _fails_without_state(primary):
        return False
    return report is None or not (report.holds_state and report.is_update_ready)


def _fails_without_state(report: OperatorReport) -> bool:
    """A single failure does not count, because the next process may be loading successfully."""
    return bool(report.error) and report.restart_count > 1 and not report.holds_state


def _get_incarnations(epoch: Epoch, operator: int) -> tuple[int, int]:
    """Return the incarnations of the primary and the standby, or 0."""
    slots = epoch.operator_slots.item(operator), epoch.get_standby_slot(operator)
    primary, standby = (0 if slot == UNASSIGNED else epoch.incarnations.item(slot) for slot in slots)
    return primary, standby


def _describe_instance(state: State, operator: int) -> tuple[str | None, object]:
    """Return the code version, and a value that differs between two states if another change needs a new instance."""
    deployment = state.epoch.find_deployment(state.specification.operator_keys[operator][0])
    assert deployment is not None
    graph = state.record.graphs[deployment.graph_digest]
    spec = graph.specs[operator - deployment.operator_offset]
    return graph.code_versions.get(spec.kind), (graph.operator_schema_digest, spec.parameters)


def plan_handover(base: State, target: State) -> Handover:
    mapping = target.specification.map_operators(base.specification)
    slots = {incarnation: slot for slot, incarnation in enumerate(base.epoch.incarnations.tolist())}
    learner_slots, added_standby_slots = np.full((2, len(base.epoch.operator_slots)), UNASSIGNED)
    is_promoted, conditions = np.zeros(len(learner_slots), np.bool_), []
    for operator, key in target.specification.operator_keys.items():
        previous = mapping.item(operator)
        if previous == UNASSIGNED or base.specification.kinds[previous] != target.specification.kinds[operator]:
            continue
        holders, (primary, standby) = _get_incarnations(base.epoch, previous), _get_incarnations(target.epoch, operator)
        if not (holders[0] and primary):
            continue
        before, after = _describe_instance(base, previous), _describe_instance(target, operator)
        needs_update, changes_code = before != after, before[0] != after[0]
        is_promoted[previous] = primary == holders[1]
        if primary != holders[0] or needs_update:
            conditions.append(Condition(key, primary, holders[0], needs_update, changes_code))
        is_warm = base.epoch.warm_standbys is not None and base.epoch.warm_standbys[previous]
        if changes_code and standby and (standby == holders[0] or (standby == holders[1] and is_warm)):
            conditions.append(
                Condition(key, standby, holders[0], needs_update, changes_code)
            )  # its worker may lack the new code
        if primary not in holders:
            learner_slots[previous] = slots[primary]
        elif standby and holders[1] and standby not in holders:
            learner_slots[previous] = slots[standby]
            conditions.append(Condition(key, standby, holders[0], needs_update, changes_code))
        elif standby and not holders[1]:
            added_standby_slots[previous] = slots[standby]
    problem = base.specification.problem
    is_allowed = problem.allowed_masks[problem.allowed_classes, base.epoch.find_clusters(learner_slots)]
    newly_allowed = np.flatnonzero((learner_slots != UNASSIGNED) & ~is_allowed).tolist()
    staged_keys = [base.specification.operator_keys[operator] for operator in newly_allowed]
    staged_keys += [condition.key for condition in conditions if condition.needs_update]
    staged_pipelines = frozenset(pipeline for pipeline, _ in staged_keys)
    return Handover(learner_slots, added_standby_slots, is_promoted, staged_pipelines, conditions)
