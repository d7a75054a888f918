"""The replicas of every operator, and how their terms and starts continue from one epoch to the next.

`Replica.previous_term` names the *in-sync replicas*, whose logs have the state of every durable result. A term replaces
them only once one of its own replicas has reported a final state. Until an epoch records that, the term is provisional
and has no durable result, so the state outlives the loss of any number of them. See journal/in-sync-replicas.md.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, Epoch, RunningReplicas
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.planning.fleet import Fleet, translate_indices
from ridethrough.placer.planning.state_reports import NO_REPORTS, StateReports

PRIMARY, STANDBY, LEARNER = range(3)


@dataclass(frozen=True, eq=False)
class Replicas:
    """See `Replica`. `slots`, `incarnations` and `starts` have one row for each role."""

    slots: IntArray
    incarnations: IntArray  # 0 without a worker
    starts: IntArray
    terms: IntArray
    is_provisional: BoolArray  # whether each of `terms` is
    previous_terms: IntArray
    previous_incarnations: IntArray  # one row for the primary, and one for the standby
    previous_starts: IntArray
    is_warm: BoolArray
    members: IntArray  # the incarnations of all workers, also of those without a replica

    def build_epoch_fields(
        self,
        number: int,
        fleet: Fleet,
        slots: IntArray,
        is_warm: BoolArray,
        specification: Specification,
        reports: StateReports = NO_REPORTS,
    ) -> dict[str, Any]:
        """Return the replica fields of the epoch `number`, which follows these replicas and has `slots`."""
        fields: dict[str, Any] = {"operator_slots": slots[PRIMARY].astype(np.int32)}
        for name, role in (("standby_slots", STANDBY), ("learner_slots", LEARNER)):
            if (slots[role] != UNASSIGNED).any():
                fields[name] = slots[role].astype(np.int32)
        if self.members.any() and not fleet.incarnations.any():
            rows = tuple(self.incarnations), tuple(self.starts)
            fields["running_replicas"] = RunningReplicas(self.members, *rows, self.terms, self.is_warm)
        if (is_aggregate := specification.is_aggregate).all():
            return fields
        incarnations = np.append(fleet.incarnations, 0)[slots] * ~is_aggregate
        inherited = (self.starts * (incarnations[:, None] == self.incarnations)).max(axis=1)
        starts = np.where(inherited > 0, inherited, number) * (incarnations > 0)
        is_same_term = (incarnations == self.incarnations)[:LEARNER].all(axis=0) & (self.terms > 0)
        keeps_previous_term = is_same_term | (self.incarnations[PRIMARY] == 0) | self.is_provisional
        previous_starts = np.where(keeps_previous_term, self.previous_starts, self.starts[:LEARNER]) * ~is_aggregate
        previous_incarnations = np.where(keeps_previous_term, self.previous_incarnations, self.incarnations[:LEARNER])
        previous_terms = np.where(keeps_previous_term, self.previous_terms, self.terms) * ~is_aggregate
        has_primary = incarnations[PRIMARY] > 0
        is_provisional = np.where(is_same_term | ~has_primary, self.is_provisional, previous_terms > 0)
        if fleet.incarnations.all():  # an in-sync replica that is no member has then exited, and will offer no log
            is_provisional &= np.isin(previous_incarnations, fleet.incarnations).any(axis=0) | ~has_primary
        for operator in (is_provisional & has_primary).nonzero()[0].tolist():
            pair = zip(incarnations[:LEARNER, operator].tolist(), starts[:LEARNER, operator].tolist(), strict=True)
            key = specification.operator_keys[operator]
            has_state = self.is_provisional[operator] or key in reports.stateful_keys
            is_provisional[operator] = has_state and not any(reports.holds_final_state(key, *item) for item in pair)
        return fields | {
            "warm_standbys": is_warm,
            "terms": np.where(is_same_term, self.terms, number) * ~is_aggregate,
            "provisional_terms": is_provisional if is_provisional.any() else None,
            "previous_terms": previous_terms,
            "previous_incarnations": tuple(previous_incarnations * (previous_starts > 0)),
            "previous_starts": tuple(previous_starts),
            "primary_starts": starts[PRIMARY],
            "standby_starts": starts[STANDBY],
            "learner_starts": starts[LEARNER] if "learner_slots" in fields else None,
        }


def read_replicas(epoch: Epoch | None, fleet: Fleet, operator_mapping: IntArray, keeps_state: BoolArray) -> Replicas:
    """Return the replicas of `epoch`, with the operator and slot indices of the next epoch."""

    def translate_values(values: IndexArray | BoolArray | None, default: int) -> IntArray:
        if values is None:
            return np.full(len(operator_mapping), default)
        return np.append(values, default).astype(np.int64)[operator_mapping]

    def translate_pair(rows: tuple[IntArray, ...]) -> IntArray:
        return np.array([translate_values(row, 0) for row in rows or (None, None)]) * keeps_state

    running = epoch.running_replicas if epoch else None
    starts: tuple[IntArray | None, ...]
    if running is None:
        tables = (epoch.operator_slots, epoch.standby_slots, epoch.learner_slots) if epoch else (None,) * 3
        starts = (epoch.primary_starts, epoch.standby_starts, epoch.learner_starts) if epoch else (None,) * 3
        members = epoch.incarnations if epoch else NO_INDICES
        slots = np.array([translate_values(table, UNASSIGNED) for table in tables])
        incarnations, slots = np.append(members, 0)[slots], translate_indices(slots, fleet.slot_mapping)
    else:  # only the processes that return still have their replicas
        members, starts = running.members, running.starts
        incarnations = np.array([translate_values(row, 0) for row in running.incarnations])
        live_slots = {incarnation: slot for slot, incarnation in enumerate(fleet.incarnations.tolist()) if incarnation}
        slots = np.array([[live_slots.get(key, UNASSIGNED) for key in row] for row in incarnations.tolist()], np.int64)
    source = running or epoch
    return Replicas(
        slots=slots,
        incarnations=incarnations,
        starts=np.array([translate_values(row, 0) for row in starts]) * keeps_state,
        terms=translate_values(source.terms if source else None, 0) * keeps_state,
        is_provisional=translate_values(epoch.provisional_terms if epoch else None, 0) * keeps_state > 0,
        previous_terms=translate_values(epoch.previous_terms if epoch else None, 0) * keeps_state,
        previous_incarnations=translate_pair(epoch.previous_incarnations if epoch else ()),
        previous_starts=translate_pair(epoch.previous_starts if epoch else ()),
        is_warm=translate_values(source.warm_standbys if source else None, 0) > 0,
        members=members,
    )
