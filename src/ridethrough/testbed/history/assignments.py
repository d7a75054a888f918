"""The epochs of one commit, derived from its fields alone.

A commit creates a primary epoch, which has its number. With `secondary_slots` it also creates a standby epoch, whose
number is one lower.
"""

from graphlib import TopologicalSorter

from ridethrough.model.arrays import IndexArray
from ridethrough.model.epoch import UNASSIGNED, Deployment, Epoch
from ridethrough.model.pipeline import Pipeline


def list_assignments(commit: Epoch) -> dict[int, IndexArray]:
    """Return each operator's slot, by the number of each epoch of `commit`."""
    standby = {} if commit.secondary_slots is None else {commit.number - 1: commit.secondary_slots}
    return standby | {commit.number: commit.operator_slots}


def get_first_number(commit: Epoch) -> int:
    return min(list_assignments(commit))


def list_operator_workers(commit: Epoch, number: int | None = None) -> list[str | None]:
    """Return each operator's `CLUSTER/INDEX`, or None if it is shed, in epoch `number` or else in the primary epoch."""
    slots = list_assignments(commit)[commit.number if number is None else number].tolist()
    names = {slot: commit.format_worker_name(slot) for slot in set(slots) if slot >= 0}
    return list(map(names.get, slots))


def find_assigned_workers(commit: Epoch) -> set[str]:
    """Return the workers that run an operator in any epoch of `commit`."""
    return {name for number in list_assignments(commit) for name in list_operator_workers(commit, number) if name}


def mark_duplicated_operators(commit: Epoch, deployment: Deployment, pipeline: Pipeline) -> list[bool]:
    """Mark the operators of `pipeline` that the two epochs of `commit` compute separately.

    An operator is computed once if it has the same worker in both epochs, and each of its inputs is computed once. One
    that both epochs shed passes no difference on to its consumers.
    """
    inputs = {operator.name: operator.inputs for operator in pipeline.operators}
    tables = [slots[deployment.operators].tolist() for slots in list_assignments(commit).values()]
    slots = dict(zip(inputs, map(set, zip(*tables, strict=True)), strict=True))
    is_duplicated: dict[str, bool] = {}
    for name in TopologicalSorter(inputs).static_order():
        has_duplicated_input = slots[name] != {UNASSIGNED} and any(is_duplicated[child] for child in inputs[name])
        is_duplicated[name] = len(slots[name]) > 1 or has_duplicated_input
    return [is_duplicated[name] for name in inputs]
