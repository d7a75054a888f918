# /// script
# requires-python = ">=3.12"
# dependencies = ["ortools>=9.15", "rebalancer>=1.0.4"]
# ///
"""Solves a placement model with CP-SAT or Meta's Rebalancer. `benchmarks.placement.quality peers` runs this script.

It has its own environment, because Rebalancer needs Python 3.12. Both solvers minimize the first-order loss: the sum,
over the paths, of the path's weight times the hazards of the clusters and domains that it depends on.
"""

import argparse
import json
import math
import os
import time
from pathlib import Path


def solve_with_cp_sat(model: dict, time_limit: float) -> tuple[list[int] | None, float]:
    from ortools.sat.python import cp_model

    program, start = cp_model.CpModel(), model["start"]
    assigned = [{cluster: program.new_bool_var("") for cluster in allowed} for allowed in model["allowed"]]
    for variables, start_cluster in zip(assigned, start, strict=True):
        program.add_exactly_one(variables.values())
        for cluster, variable in variables.items():
            program.add_hint(variable, cluster == start_cluster)
    for cluster, capacity in enumerate(model["capacities"]):
        loads = [
            demand * row[cluster] for demand, row in zip(model["demands"], assigned, strict=True) if cluster in row
        ]
        program.add(sum(loads) <= capacity)
    node_uses, node_start_risks, variables, costs = [], [], [], []
    for operator, parent, weight in model["nodes"]:
        uses = [program.new_bool_var("") for _ in model["hazards"]]
        start_risks = {*model["cluster_risks"][start[operator]], *(node_start_risks[parent] if parent >= 0 else ())}
        for cluster, variable in assigned[operator].items():
            program.add_bool_and(uses[risk] for risk in model["cluster_risks"][cluster]).only_enforce_if(variable)
        for risk, variable in enumerate(uses):
            program.add_hint(variable, risk in start_risks)
            if parent >= 0:
                program.add_implication(node_uses[parent][risk], variable)
        if weight > 0:
            variables += uses
            costs += [round(1e12 * weight * hazard) for hazard in model["hazards"]]
        node_uses.append(uses)
        node_start_risks.append(start_risks)
    program.minimize(cp_model.LinearExpr.weighted_sum(variables, costs))
    solver = cp_model.CpSolver()
    solver.parameters.max_time_in_seconds = time_limit
    solver.parameters.num_workers = len(os.sched_getaffinity(0))
    solver.parameters.cp_model_presolve = False  # at 3,000 operators, presolve alone would use up the time limit
    solver.parameters.symmetry_level = solver.parameters.cp_model_probing_level = 0
    if solver.solve(program) not in (cp_model.OPTIMAL, cp_model.FEASIBLE):
        return None, solver.wall_time
    return [max(row, key=lambda cluster: solver.value(row[cluster])) for row in assigned], solver.wall_time


def solve_with_rebalancer(model: dict, time_limit: float) -> tuple[list[int] | None, float]:
    from rebalancer import ProblemSolver

    def name_keys(values: list) -> dict:
        return {str(index): value for index, value in enumerate(values)}

    cluster_count = len(model["capacities"])
    members: list[list[str]] = [[] for _ in range(cluster_count)]
    for operator, cluster in enumerate(model["start"]):
        members[cluster].append(str(operator))
    solver = ProblemSolver(service_name="ridethrough", service_scope="benchmark")
    solver.disable_scuba_logging()
    solver.set_object_name("operator").set_container_name("cluster").set_assignment(name_keys(members))
    solver.add_object_dimension("demand", name_keys(model["demands"]))
    solver.add_container_dimension("demand", name_keys(model["capacities"]))
    solver.add_constraint({"capacitySpec": {"name": "capacity", "scope": "cluster", "dimension": "demand"}})
    forbidden = [
        {"object": operator, "scopeItems": [str(cluster) for cluster in range(cluster_count) if cluster not in allowed]}
        for operator, allowed in name_keys(model["allowed"]).items()
        if len(allowed) < cluster_count
    ]
    if forbidden:
        solver.add_constraint(
            {"avoidAssignmentsSpec": {"name": "allowed", "scope": "cluster", "assignments": forbidden}}
        )

    paths: list[list[str]] = []
    for operator, parent, _ in model["nodes"]:
        paths.append([*(paths[parent] if parent >= 0 else ()), str(operator)])
    weights = {node: weight * len(paths) for node, (_, _, weight) in name_keys(model["nodes"]).items() if weight > 0}
    solver.add_partition("path", {node: paths[int(node)] for node in weights})
    # One scope for the clusters and one for each kind of domain. The large factor keeps the goal's built-in
    # smoothing term, which ignores the weights of the scope items, from outweighing the hazards.
    for column, risks in enumerate(zip(*model["cluster_risks"], strict=True)):
        scope = f"risk{column}"
        solver.add_scope(scope, name_keys([f"r{risk}" for risk in risks]))
        goal = {
            "name": scope,
            "scope": scope,
            "partitionName": "path",
            "scopeItemWeights": {f"r{risk}": 1e5 * model["hazards"][risk] for risk in risks},
            "groupToWeight": weights,
            "limits": {"type": 1, "globalLimit": 0},  # LimitType.ABSOLUTE; version 1.0.4 rejects the name
        }
        solver.add_goal({"colocateGroupsSpec": goal})
    swap = {"greedyOnSrc": True, "greedyOnDst": True, "sampleSize": {"defaultSampleSize": 5}}
    moves = [{"singleFastMoveTypeSpec": {}}, {"swapMoveTypeSpec": swap}]  # the best of five sets from the greedy start
    solver.add_solver({"localSearchSolverSpec": {"solveTime": math.ceil(time_limit), "moveTypeList": moves}})
    start = time.perf_counter()
    assignment = solver.solve()["assignment"]
    return [int(assignment[str(operator)]) for operator in range(len(assignment))], time.perf_counter() - start


SOLVERS = {"cp-sat": solve_with_cp_sat, "rebalancer": solve_with_rebalancer}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("solver", choices=SOLVERS)
    parser.add_argument("model", type=Path)
    parser.add_argument("time_limit", type=float)
    arguments = parser.parse_args()
    clusters, seconds = SOLVERS[arguments.solver](json.loads(arguments.model.read_text()), arguments.time_limit)
    print(json.dumps({"clusters": clusters, "solve_seconds": seconds}))


if __name__ == "__main__":
    main()
