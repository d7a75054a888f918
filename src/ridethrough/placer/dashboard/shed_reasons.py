"""Says why the operators on a source's paths have no worker."""

import numpy as np
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.reports.explanation import Explanation, PathStep
from ridethrough.placer.epochs.state import State


class _ShedReasons:
    def __init__(self, state: State, repairs_failures: bool) -> None:
        self._state, self._repairs_failures = state, repairs_failures
        worker_counts = np.diff(state.epoch.slot_offsets).astype(np.int64)
        self._problem = state.specification.problem.replace_resources(state.record.get_machine_demands(), worker_counts)
        self._capacities = self._problem.compute_capacities(state.live_counts)
        self._free_capacities = self._capacities - self._problem.compute_loads(state.clusters)

    def describe_operator(self, operator: int) -> str:
        problem, cluster_names = self._problem, self._state.epoch.cluster_names
        planned = self._state.repair_context.planned.item(operator)
        if not self._repairs_failures and planned != UNASSIGNED:
            return f"The setting repair is false, so it waits for cluster {cluster_names[planned]}."
        allowed_class, demand = problem.allowed_classes.item(operator), problem.demands.item(operator)
        allowed = ", ".join(problem.allowed_names[allowed_class])
        scope = f"cluster that it is allowed on ({allowed})" if allowed else "cluster"
        if not (is_usable := problem.allowed_masks[allowed_class] & (self._capacities > 0)).any():
            return f"Every {scope} is down or drained."
        if demand > self._capacities[is_usable].max():
            return f"Its demand exceeds the live capacity of every {scope}."
        if demand > (free_capacity := self._free_capacities[is_usable].max()):
            amounts = "" if problem.resources else f": it needs {demand:,}, and at most {free_capacity:,} is free"
            return f"The capacity of every {scope} is taken by other operators{amounts}."
        if (neighbour := self._find_shed_neighbour(operator)) is not None:
            return f"It contributes nothing while {problem.get_operator_name(neighbour)} is shed."
        return "A cluster has the capacity, but no single machine does, or the next rebalance restores it."

    def _find_shed_neighbour(self, operator: int) -> int | None:
        """Return an input of `operator` if all of them are shed, or else such a consumer."""
        topology, clusters = self._problem.topology, self._state.clusters
        inputs = topology.input_operators[slice(*topology.input_offsets[operator : operator + 2])]
        consumers = topology.consumer_operators[slice(*topology.consumer_offsets[operator : operator + 2])]
        groups = (inputs,) if topology.is_output[operator] else (inputs, consumers)
        return next((item.item(0) for item in groups if len(item) and (clusters[item] == UNASSIGNED).all()), None)


def add_shed_reasons(explanation: Explanation, state: State, repairs_failures: bool) -> Explanation:
    """`state` may be of another epoch than `explanation`. An operator that is not shed in both gets no reason."""
    deployment = state.epoch.find_deployment(explanation.pipeline)
    if deployment is None or all(step.cluster for path in explanation.paths for step in path):
        return explanation
    reasons = _ShedReasons(state, repairs_failures)
    indices = state.specification.pipelines[deployment.name].graph.operator_indices

    def add_reason(step: PathStep) -> PathStep:
        if step.cluster or step.operator not in indices:
            return step
        operator = deployment.operator_offset + indices[step.operator]
        is_shed = state.clusters[operator] == UNASSIGNED
        return replace(step, shed_reason=reasons.describe_operator(operator)) if is_shed else step

    return replace(explanation, paths=[list(map(add_reason, path)) for path in explanation.paths])
