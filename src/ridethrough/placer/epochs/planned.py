"""The steps before a planned epoch: start its new replicas, open a rebalance's links, and wait for both."""

import logging
from dataclasses import replace
from functools import partial
from typing import Protocol

import numpy as np

from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch
from ridethrough.model.errors import PlacementRefusedError, RidethroughError
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.log import Transaction
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.handover import Handover, plan_handover
from ridethrough.placer.planning.measurements import ReportTable
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.runtime import Runtime
from ridethrough.solver.planner import Solution
from ridethrough.transport.delivery.endpoint import LINK_UPDATE_SPREAD
from ridethrough.transport.messages import ACTIVATION_PERIOD
from ridethrough.transport.pool import SPARE_LINK_INTERVAL

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.05
REQUEST_TIMEOUT = 100.0  # below the admin client's; the replicas keep loading, so a repeated request continues
PREPARATION_TIMEOUT = 300.0  # afterwards, the leader removes the learners and the staged pipelines
MAX_PLANNING_ATTEMPTS = 4
COMMIT_ALLOWANCE = 2.0  # from the readiness of a preparation's replicas to its planned epoch
MAX_UNPREPARED_MOVES = 100  # their handshakes cost less than the replay that a preparation epoch causes
MAX_AWAITED_LINKS = 150  # of one client, which opens its spare links one by one


class Committer(Protocol):
    """The part of `Controller` that a preparation uses."""

    state: State | None
    reports: ReportTable

    def get_state(self) -> State: ...

    async def commit_placement(
        self, base: State, proposal: Proposal, placement: IntArray | Solution
    ) -> State | None: ...


def _find_next_slots(epoch: Epoch, target: Epoch) -> list[IndexArray]:
    """Return the moves of each epoch of `target` from the primaries of `epoch`, or none if few instances are new."""
    if target.cause_kind is not CauseKind.REBALANCE or not np.array_equal(target.incarnations, epoch.incarnations):
        return []
    tables = [slots for slots in (target.operator_slots, target.secondary_slots) if slots is not None]
    moves = [np.where(slots == epoch.operator_slots, UNASSIGNED, slots) for slots in tables]
    is_new = [(row != UNASSIGNED) & (row != epoch.get_operator_slots(True)) for row in moves]
    return moves if np.any(is_new, axis=0).sum() > MAX_UNPREPARED_MOVES else []


def _estimate_connection_time(moves: list[IndexArray]) -> float:
    """Return the seconds from a preparation epoch until the links of `moves` are open. No node reports them."""
    if not moves:
        return 0.0
    link_count = min(len(np.unique(moves)), MAX_AWAITED_LINKS)
    return ACTIVATION_PERIOD + LINK_UPDATE_SPREAD + link_count * SPARE_LINK_INTERVAL


def _plan_preparation(
    base: State, proposal: Proposal, placement: IntArray | Solution
) -> tuple[IntArray | Solution, Handover, Proposal | None]:
    """Return the placement without the moves whose learners do not fit, its handover, and its preparation, if any."""
    for attempt in range(MAX_PLANNING_ATTEMPTS):
        target, _ = proposal.build_state(placement, base.epoch.number + 1, 0.0)
        handover, next_slots = plan_handover(base, target), _find_next_slots(base.epoch, target.epoch)
        if not handover.conditions and not next_slots:
            return placement, handover, None
        staged = tuple(item for item in target.epoch.deployments if item.name in handover.staged_pipelines)
        specification = base.specification.replace_staged(staged, target.specification.blobs)
        preparation = proposal.create_alternative(specification, MembershipChange(cause=CauseKind.PREPARATION))
        preparation.next_slots = next_slots
        is_omitted = preparation.add_replicas(handover)
        omitted = {
            (base.specification.operator_keys[operator], base.epoch.incarnations.item(handover.learner_slots[operator]))
            for operator in is_omitted.nonzero()[0].tolist()
        }
        handover = replace(handover, conditions=[item for item in handover.conditions if item[:2] not in omitted])
        slots = target.epoch.operator_slots
        blocked = [
            operator
            for operator, key in target.specification.operator_keys.items()
            if slots[operator] != UNASSIGNED and (key, target.epoch.incarnations.item(slots[operator])) in omitted
        ]
        if not blocked:
            return placement, handover, preparation
        is_last = attempt == MAX_PLANNING_ATTEMPTS - 1
        if is_last or (adapted := proposal.cancel_moves(slots.astype(int), blocked)) is None:
            break
        placement = adapted
    name = "/".join(target.specification.operator_keys[blocked[0]])
    if target.epoch.cause_kind is not CauseKind.ADJUSTMENT:
        raise PlacementRefusedError(
            f"no machine has the free memory to start {name} before its current instance stops; add memory_mib"
        )
    logger.warning("an operator leaves an overloaded machine without its state", extra={"operator": name})
    return placement, handover, preparation


def preview_placement(base: State, proposal: Proposal, placement: IntArray | Solution) -> IntArray | Solution:
    """Return the placement that `prepare_change` would return, or raise its refusal."""
    return _plan_preparation(base, proposal, placement)[0] if base.specification.operator_keys else placement


async def _wait_for_other_change(controller: Committer, runtime: Runtime, deadline: float) -> None:
    """Let the change that has replaced this one's preparation finish, or the two would replace each other's forever."""
    state, loading_time = controller.state, runtime.read_clock().monotonic
    while controller.get_state().epoch.placement.cause_kind is CauseKind.PREPARATION:
        now = runtime.read_clock().monotonic
        if not controller.get_state().has_placement_of(state) or controller.reports.is_preparing():
            state, loading_time = controller.state, now
        if now > min(loading_time + COMMIT_ALLOWANCE, deadline):
            return
        await runtime.sleep(POLL_INTERVAL)


async def prepare_change(
    controller: Committer,
    runtime: Runtime,
    base: State,
    proposal: Proposal,
    placement: IntArray | Solution,
    transaction: Transaction,
) -> tuple[State, IntArray | Solution] | None:
    """Return the state on which `proposal` can be committed without loss, and its placement; None if superseded."""
    placement, handover, preparation = await runtime.compute(partial(_plan_preparation, base, proposal, placement))
    if preparation is None:
        return base, placement
    state: State | None = base
    connection_seconds = _estimate_connection_time(preparation.next_slots)
    # An earlier epoch may have prepared it, but after any other cause, the leader would soon remove the learners.
    if connection_seconds or preparation.changes_replicas() or (base.is_preparing and not base.retains_preparation):
        state = await controller.commit_placement(base, preparation, preparation.previous_clusters)
    timeout = PREPARATION_TIMEOUT if proposal.is_background else REQUEST_TIMEOUT
    start_time = runtime.read_clock().monotonic
    async with transaction.yield_turn():
        while state and controller.state and controller.state.has_placement_of(state):
            elapsed_seconds = runtime.read_clock().monotonic - start_time
            pending = handover.find_pending(controller.reports, state.epoch.placement.number, elapsed_seconds)
            if pending is None and elapsed_seconds >= connection_seconds:
                proposal.rebase(controller.state)
                return controller.state, placement
            if pending is not None and elapsed_seconds > timeout:
                raise RidethroughError(
                    f"nothing was changed: the new instance of {'/'.join(pending)} is not ready after {timeout:.0f} s; "
                    "it keeps loading, so repeat the command"
                )
            if transaction.is_cancelled():
                return None
            await runtime.sleep(POLL_INTERVAL)
        if state is not None and not proposal.is_background:
            await _wait_for_other_change(controller, runtime, start_time + timeout)
    return None
