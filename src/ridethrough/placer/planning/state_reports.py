"""Which replicas have reported holding a state. A snapshot that a solver thread may read."""

from typing import NamedTuple

from ridethrough.model.reports.operator_report import OperatorKey, OperatorReport
from ridethrough.placer.epochs.state import State


class StateReports(NamedTuple):
    reports: dict[int, tuple[int, dict[OperatorKey, OperatorReport]]]  # by incarnation, with the sender's epoch
    stateful_keys: frozenset[OperatorKey]  # of the operators for which any replica has ever reported a state

    def holds_final_state(self, key: OperatorKey, incarnation: int, start: int) -> bool:
        """`start` is `Replica.start`. An operator that has lost its state methods counts once it has loaded."""
        report = self.reports.get(incarnation, (0, {}))[1].get(key)
        return bool(report and report.since_epoch == start and report.holds_state and not report.is_state_provisional)

    def can_confirm_term(self, state: State) -> bool:
        """Whether the primary of a provisional term holds a final state, which the next epoch would record."""
        epoch = state.epoch
        for operator in () if epoch.provisional_terms is None else epoch.provisional_terms.nonzero()[0].tolist():
            slot, key = epoch.operator_slots.item(operator), state.specification.operator_keys[operator]
            replica = epoch.find_replica(operator, slot)
            if replica and self.holds_final_state(key, epoch.incarnations.item(slot), replica.start):
                return True
        return False


NO_REPORTS = StateReports({}, frozenset())
