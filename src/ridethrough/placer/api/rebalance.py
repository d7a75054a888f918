"""Rebalances on request, without the delays after which the leader would."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.reports.status import ChangeReport
from ridethrough.placer.api.reports import build_report
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.log import Transaction
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.measurements import Measurements
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.runtime import Runtime

MAX_REBALANCE_COUNT = 4  # each has a move limit; the leader continues with a problem that needs more


def simulate_rebalances(
    state: State, settings: PlacerSettings, measurements: Measurements, is_requested: bool = False
) -> State:
    """Return the state after the rebalances that would follow `state`. A request continues while any is worthwhile."""
    for _ in range(MAX_REBALANCE_COUNT):
        change = MembershipChange(cause=CauseKind.REBALANCE)
        proposal = Proposal(state, state.specification, change, settings, measurements)
        if (solution := proposal.rebalance_placement(np.zeros(1, dtype=np.uint8))) is None:
            break
        previous, state = state, proposal.build_state(solution, state.epoch.number + 1, 0)[0]
        if state.is_rebalanced and not (is_requested or state.reached_move_limit(previous)):
            break
    return state


async def _load_base(controller: Controller) -> tuple[State, bool]:
    """Also return whether there is anything to place."""
    if not controller.settings.repair:
        raise InvalidInputError("the placers' setting repair is false, which keeps every operator on its cluster")
    base = await controller.load_current_state()
    return base, bool(base.epoch.deployments and base.epoch.schedulable.any())


async def preview_rebalance(controller: Controller, runtime: Runtime) -> ChangeReport:
    base, has_operators = await _load_base(controller)
    simulate = partial(
        simulate_rebalances, base, controller.settings, controller.reports.get_measurements(), is_requested=True
    )
    state = await runtime.compute(simulate) if has_operators else base
    return replace(await runtime.compute(partial(build_report, base, state, False)), epoch=base.epoch.number)


async def apply_rebalance(controller: Controller, runtime: Runtime, transaction: Transaction) -> ChangeReport:
    """The report also has the moves of a rebalance that the leader commits meanwhile."""
    base, has_operators = await _load_base(controller)
    state, is_committed = base, False
    for _ in range(MAX_REBALANCE_COUNT * has_operators):
        await controller.rebalance_operators(np.zeros(1, dtype=np.uint8), transaction)
        if transaction.is_cancelled():
            raise RidethroughError("the rebalance was cancelled, because its connection closed")
        previous, state = state, await controller.load_current_state()
        if state.has_placement_of(previous):
            break
        is_committed |= state.epoch.placement.cause_kind is CauseKind.REBALANCE
    else:
        if has_operators and not is_committed:
            raise RidethroughError(f"other epochs superseded the rebalance {MAX_REBALANCE_COUNT} times; try again")
    return await runtime.compute(partial(build_report, base if is_committed else state, state, is_committed))
