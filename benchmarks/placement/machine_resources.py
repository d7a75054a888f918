"""Runs the placer's planning, without processes, through a deployment and two domain losses on three resources.

The value kept is compared with an upper bound that is computed from the documents and shares no code with the solver.
"""

import argparse
import itertools
import time

import numpy as np
from msgspec.structs import replace
from scipy import sparse
from scipy.optimize import linprog

from benchmarks.main_job import analytics_workload
from ridethrough.model.epoch import UNASSIGNED, CauseKind
from ridethrough.model.pipeline import Operator, Output
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline, encode_document
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.solver import planner
from ridethrough.solver.objective import compute_live_value
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.messages import Register

LOAD_SECONDS, OUTAGE_SECONDS = 5, 60
MODEL_CPU, MODEL_MEMORY_MIB = 0.25, 300
# Machines per cluster, cores per machine, the spread of the models' sizes, and the level whose operators they read.
SHAPES = {
    "small": (1, 2.0, 0.03, "area"),
    "equal": (20, 0.8, 0.0, "area"),
    "similar": (20, 1.0, 0.03, "area"),
    "mixed": (20, 1.0, 0.3, "area"),
    "per-leaf": (20, 0.7, 0.3, "leaf"),
}


def make_workload(seed, shape, memory_factor=3.0, weight_sigma=0.0):
    """The models have half of the weight and fill `cpu` to 70%. The memory is `memory_factor` times the primaries'."""
    machines, cores, sigma, level = SHAPES[shape]
    generator = np.random.default_rng(seed)
    pipeline, inventory = make_grid_workload(seed, machines=machines, utilization=0.5)
    machine_count = machines * len(inventory.clusters)
    tree = [item for item in pipeline.operators if item.kind == "aggregate"]
    tree_cpu = max(2.0, 0.03 * machine_count * cores)
    cpu_per_unit = tree_cpu / sum(item.units for item in tree)
    operators = [replace(item, demand={"units": item.units, "cpu": item.units * cpu_per_unit}) for item in tree]
    inputs = itertools.cycle(item.name for item in tree if item.name.startswith(level))
    model_count = int((0.7 * machine_count * cores - tree_cpu) / MODEL_CPU)
    sizes = generator.lognormal(0, sigma, (model_count, 2)).clip(max=2)
    sizes *= np.array([MODEL_CPU, MODEL_MEMORY_MIB]) / sizes.mean(axis=0)
    models = [
        Operator(f"model-{index}", "area-model", {"units": 1, "cpu": cpu, "memory_mib": memory}, inputs=(next(inputs),))
        for index, (cpu, memory) in enumerate(sizes.tolist())
    ]
    totals = {"cpu": machines * cores, "memory_mib": memory_factor * sizes[:, 1].sum().item() / len(inventory.clusters)}
    clusters = tuple(replace(item, capacity={"units": item.units, **totals}) for item in inventory.clusters)
    weights = generator.lognormal(0, weight_sigma, model_count).tolist()
    outputs = (Output("root", sum(weights)), *map(Output, (model.name for model in models), weights))
    return replace(pipeline, operators=(*operators, *models), outputs=outputs), replace(inventory, clusters=clusters)


def make_analytics_workload(seed, memory_factor):
    """A detector on every leaf and a model on every area. The memory is `memory_factor` times the primaries'."""
    pipeline, inventory = make_grid_workload(seed, utilization=0.35)
    *detectors, ranking = (
        replace(item, demand={"units": item.units, "cpu": 0.005, "memory_mib": 30})
        for item in analytics_workload.list_detectors(pipeline)
    )
    models = analytics_workload.list_models(pipeline, 12, {"cpu": MODEL_CPU, "memory_mib": 100})
    # One worker stands for a cluster's machines, each of which would be too small for a model.
    memory_per_unit = memory_factor * (30 * len(detectors) + 1230) / sum(item.units for item in inventory.clusters)
    clusters = (
        replace(item, machines=1, capacity={"units": item.units, "cpu": 4, "memory_mib": memory_per_unit * item.units})
        for item in inventory.clusters
    )
    pipeline = analytics_workload.add_outputs(pipeline, [*models, ranking], detectors)
    return pipeline, replace(inventory, clusters=tuple(clusters))


def bound_value(pipeline, clusters):
    """Return an upper bound on the value that `clusters` can hold: the optimum of a linear program.

    Its variables are each operator's share that runs, and then the share of its sources' value that reaches it.
    """
    indices = {item.name: index for index, item in enumerate(pipeline.operators)}
    count, values = len(indices), {source.name: source.value for source in pipeline.sources}
    totals, inflows = np.zeros(count), sparse.lil_array((count, count))
    for index, operator in enumerate(pipeline.operators):  # which are in topological order
        inputs = [indices[name] for name in operator.inputs]
        totals[index] = sum(map(values.get, operator.sources)) + totals[inputs].sum()
        if inputs:
            inflows[index, [index, *inputs]] = [1, *(-totals[inputs] / totals[index])]
    rows, limits = [], []
    for name in clusters[0].capacity:
        demands = np.array([item.demand.get(name, 0) for item in pipeline.operators])
        shares = np.array([item.capacity[name] / item.machines for item in clusters])
        machine_counts = np.array([item.machines for item in clusters])
        rows.append(demands), limits.append(shares @ machine_counts)
        for size in np.unique(np.quantile(demands[demands > 0], np.linspace(0, 1, 200))) if name != "units" else ():
            rows.append(np.floor(demands / size)), limits.append(np.floor(shares / size + 1e-9) @ machine_counts)
    identity, weights = sparse.eye_array(count), np.zeros(2 * count)
    matrix = sparse.block_array([[-identity, identity], [None, inflows], [np.array(rows) / np.c_[limits], None]])
    for output in pipeline.outputs:
        weights[count + indices[output.operator]] = output.weight
    result = linprog(-weights / weights.sum(), matrix, np.r_[np.zeros(2 * count), np.ones(len(rows))], bounds=(0, 1))
    return -result.fun


def sum_failure_probabilities(inventory):
    rates = np.zeros(len(inventory.clusters))
    for entry in (*inventory.failure_domains, *inventory.clusters):
        rates[inventory.find_clusters(entry.name)] += entry.failure_probability
    return rates


def bound_lcs(pipeline, inventory):
    """Return a lower bound on any placement's mean LCS from the loading of models: the optimum of a linear program.

    Its variables are each model's share that runs on each cluster without a warm standby. The rest needs its
    memory twice. A machine's usable memory is at most that of as many models as it can hold.
    """
    weights = {output.operator: output.weight for output in pipeline.outputs}
    models = [item for item in pipeline.operators if item.kind == "area-model"]
    values = np.array([weights[item.name] for item in models]) / sum(weights.values())
    memory = np.array([item.demand["memory_mib"] for item in models])
    counts, totals = np.array([(item.machines, item.capacity["memory_mib"]) for item in inventory.clusters]).T
    limits = np.minimum(totals, counts * np.floor(totals / counts / memory.min() + 1e-9) * memory.max())
    rates = sum_failure_probabilities(inventory)
    loads = sparse.kron([memory], sparse.eye_array(len(limits)))
    matrix = sparse.vstack(
        [sparse.kron(sparse.eye_array(len(models)), [np.ones(len(limits))]), loads, -np.ones((1, len(limits))) @ loads]
    )
    bounds = np.r_[np.ones(len(models)), limits, limits.sum() - 2 * memory.sum()]
    return LOAD_SECONDS * linprog(1e6 * np.outer(values, rates).ravel(), matrix, bounds).fun / 1e6


def commit_change(base, change, settings, specification=None):
    """Return the state after `change`, and the seconds of CPU time that it takes in this thread."""
    start_time, specification = time.thread_time(), specification or base.specification
    proposal = Proposal(base, specification, change, settings)
    if change.cause == "deploy":
        placement = proposal.solve_placement()
    elif change.cause is CauseKind.ADJUSTMENT:
        placement = proposal.adjust_placement(checks_standbys=True)
    else:
        placement = proposal.repair_placement()
    state = base if placement is None else proposal.build_state(placement, base.epoch.number + 1 if base else 1, 0)[0]
    return state, time.thread_time() - start_time


def deploy_pipeline(pipeline, inventory, settings):
    machines = [(cluster.name, index) for cluster in inventory.clusters for index in range(cluster.machines)]
    workers = [Register(name, index, slot + 1, f"localhost:{slot}") for slot, (name, index) in enumerate(machines)]
    blob = encode_document(inventory)
    state, _ = commit_change(None, MembershipChange(joined=workers), settings, Specification(blob, {}, ()))
    specification = Specification(blob, {pipeline.name: compile_pipeline(pipeline)}, ())
    return commit_change(state, MembershipChange(cause="deploy"), settings, specification)[0]


def predict_lcs(before, after):
    """Return the output-weighted LCS of a repair, and the value kept.

    Without a warm replica, a model is missing for `LOAD_SECONDS` and any other stateful operator for one window.
    """
    slots, previous, specification = after.epoch.operator_slots, before.epoch, before.specification
    is_ready = specification.is_aggregate | (slots == previous.operator_slots)
    is_ready |= (slots == previous.standby_slots) & previous.warm_standbys
    is_placed, is_model = slots != UNASSIGNED, specification.kinds == "area-model"
    stages = (
        previous.operator_slots != UNASSIGNED,
        is_placed & is_ready,
        is_placed & (is_ready | ~is_model),
        is_placed,
    )
    initial, *values = (compute_live_value(specification.problem, is_live) for is_live in stages)
    return (initial - np.array(values)) @ [1, LOAD_SECONDS - 1, OUTAGE_SECONDS - LOAD_SECONDS], values[-1]


def run_cascade(seed, shape):
    pipeline, inventory = make_workload(seed, shape)
    settings, start_time = PlacerSettings(), time.monotonic()
    state = deploy_pipeline(pipeline, inventory, settings)
    epoch, is_model = state.epoch, ~state.specification.is_aggregate
    print(
        f"{shape}, seed {seed}: {len(is_model)} operators, loss {state.expected_losses[pipeline.name]:.3%}, bound "
        f"{epoch.lower_bound:.3%}, solve {epoch.solve_seconds:.2f} s, with compilation and standbys "
        f"{time.monotonic() - start_time:.2f} s, {epoch.warm_standbys.sum()} of {is_model.sum()} warm"
    )
    for _ in range(2):
        before, failed = state, state.list_members(state.main_domain)
        state, seconds = commit_change(before, MembershipChange(failed), settings)
        lcs, value = predict_lcs(before, state)
        bound = bound_value(pipeline, list(itertools.compress(inventory.clusters, state.live_counts)))
        slots, previous = state.epoch.operator_slots, before.epoch.operator_slots
        is_lost = is_model & (state.epoch.incarnations[previous] == 0)
        promoted_count = (is_lost & (slots == before.epoch.standby_slots) & (slots != UNASSIGNED)).sum()
        moved_count = (is_model & ~is_lost & (slots != previous) & (slots != UNASSIGNED)).sum()
        state, adjustment_seconds = commit_change(state, MembershipChange(cause=CauseKind.ADJUSTMENT), settings)
        print(
            f"  repair {1000 * seconds:.0f} ms, {promoted_count} of {is_lost.sum()} promoted, {moved_count} surviving "
            f"models moved, LCS {lcs:.3f}, value {value:.2%} = {value / bound:.2%} of the bound; "
            f"standbys {1000 * adjustment_seconds:.0f} ms"
        )


def compare_solvers(seed, shape, memory_factor, weight_sigma):
    """Print the sum, over the failure of each cluster and domain, of its probability times its predicted LCS."""
    if shape == "analytics":
        pipeline, inventory = make_analytics_workload(seed, memory_factor)
    else:
        pipeline, inventory = make_workload(seed, shape, memory_factor, weight_sigma)
    means = dict.fromkeys(("auto", "spread"), 0.0)
    print(f"{shape}, seed {seed}", end=": ")
    for solver in means:
        settings = PlacerSettings(solver=solver)
        state = deploy_pipeline(pipeline, inventory, settings)
        for entry in (*inventory.failure_domains, *inventory.clusters):
            change = MembershipChange(state.list_members(inventory.find_clusters(entry.name)))
            means[solver] += (
                entry.failure_probability * predict_lcs(state, commit_change(state, change, settings)[0])[0]
            )
        warm_share = state.epoch.warm_standbys.sum() / (~state.specification.is_aggregate).sum()
        print(
            f"{solver} LCS {means[solver]:.5f}, loss {state.expected_losses[pipeline.name]:.2%}, {warm_share:.0%} warm",
            end="; ",
        )
    bound = bound_lcs(pipeline, inventory) / means["spread"]
    print(f"ratio {means['auto'] / means['spread']:.2f}, and at least {bound:.2f} for any placement")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--shapes", nargs="+", choices=[*SHAPES, "analytics"], default=list(SHAPES))
    parser.add_argument("--spread", action="store_true", help="instead, compare the mean LCS with spread's")
    parser.add_argument("--weight-sigma", type=float, default=0, help="with --spread; of the log-normal model weights")
    parser.add_argument("--memory-factor", type=float, default=1.6, help="with --spread; 2 would fit every standby")
    arguments = parser.parse_args()
    planner.warm_up()
    for shape, seed in itertools.product(arguments.shapes, arguments.seeds):
        if arguments.spread:
            compare_solvers(seed, shape, arguments.memory_factor, arguments.weight_sigma)
        else:
            run_cascade(seed, shape)


if __name__ == "__main__":
    main()
