import numpy as np
import pytest

from benchmarks.placement.workloads import FAMILIES, PipelineBuilder, make_inventory, make_workload
from ridethrough.model.graph import build_graph
from ridethrough.solver.bounds import lower_bound as bound
from ridethrough.solver.bounds.cover import compute_cover_bound
from ridethrough.solver.bounds.groups import build_output_group
from ridethrough.solver.bounds.lower_bound import compute_lower_bound
from ridethrough.solver.bounds.relaxation import PriceAscent, create_workspace
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.problem import Problem
from ridethrough.solver.tree import solve_tree
from tests.solver.small_problems import enumerate_placements, find_optimum, make_problem

UNTIL_CONVERGED = 300.0


def make_family_problem(family_name):
    pipeline, inventory = make_workload(family_name, seed=7)
    return Problem([build_graph(pipeline)], inventory)


def assert_valid_on_small_problems(seeds, thread_count=1):
    ratios = []
    for seed in seeds:
        problem, capacities = make_problem(seed)
        optimum = find_optimum(problem, capacities)
        closed_form = compute_lower_bound(problem, capacities, time_limit=0, thread_count=1)
        refined = compute_lower_bound(problem, capacities, time_limit=UNTIL_CONVERGED, thread_count=thread_count)
        assert 0 <= closed_form <= refined <= min(1, optimum), f"seed {seed}"
        if 0 < optimum <= 1:
            ratios.append(refined / optimum)
    assert np.median(ratios) > 0.7


def test_bound_never_exceeds_the_enumerated_optimum():
    assert_valid_on_small_problems(range(120))


def test_bound_is_valid_with_merged_outputs_and_several_threads(monkeypatch):
    monkeypatch.setattr(bound, "_MAX_SEPARATE_OUTPUT_COUNT", 1)
    monkeypatch.setattr(bound, "_CELLS_PER_THREAD", 1)
    assert_valid_on_small_problems(range(200, 240), thread_count=3)


def test_bound_is_valid_after_large_steps_of_the_shared_prices(monkeypatch):
    monkeypatch.setattr(bound, "_SHARED_STEP", 1.0)
    assert_valid_on_small_problems(
        seed for seed in range(300, 420) if make_problem(seed)[0].topology.is_output.sum() > 1
    )


def test_steps_of_the_shared_prices_raise_the_bound(monkeypatch):
    problem, options = make_family_problem("mosaic-small"), {"time_limit": UNTIL_CONVERGED, "thread_count": 1}
    stepped = compute_lower_bound(problem, problem.capacities, **options)
    monkeypatch.setattr(bound, "_SHARED_STEP", 0.0)
    assert stepped > 1.01 * compute_lower_bound(problem, problem.capacities, **options)


def test_every_step_bounds_the_optimum_for_each_output_cluster():
    dominated_count = 0
    for seed in range(600):
        problem, _ = make_problem(seed)
        if problem.topology.is_output.sum() > 1:
            continue
        placements, loads, losses = enumerate_placements(problem)
        optima = np.full(problem.cluster_count, np.inf)
        np.minimum.at(optima, placements[:, 0], np.where((loads <= problem.capacities).all(axis=1), losses, np.inf))
        group = build_output_group(problem, problem.capacities, np.array([0]))
        workspace = create_workspace(problem.operator_count, group.row_count, problem.cluster_count)
        for cluster in range(problem.cluster_count):
            ascent = PriceAscent(problem, problem.capacities, group, cluster, np.zeros(problem.cluster_count))
            for _ in range(10):
                assert (ascent.run_step(workspace) <= optima[ascent.dominated_clusters] + 1e-12).all(), f"seed {seed}"
            assert ascent.best_value <= optima[cluster] + 1e-12, f"seed {seed}"
            cover_bound = compute_cover_bound(problem, problem.capacities, group, cluster)
            assert cover_bound <= optima[cluster] + 1e-12, f"seed {seed}"
            dominated_count += len(ascent.dominated_clusters)
    assert dominated_count > 300


@pytest.mark.parametrize("family_name", FAMILIES)
def test_bound_is_below_a_valid_placement_at_full_size(family_name):
    problem = make_family_problem(family_name)
    loss = compute_expected_loss(problem, solve_tree(problem, problem.capacities, time_limit=UNTIL_CONVERGED))
    lower_bound = compute_lower_bound(problem, problem.capacities, time_limit=UNTIL_CONVERGED, thread_count=1)
    is_shallow_tree = family_name in ("wide", "skewed", "tight", "regional")
    assert 1 <= loss / lower_bound <= (1.2 if is_shallow_tree else 2)


def test_bound_counts_every_cluster_that_a_long_chain_needs():
    builder = PipelineBuilder(np.random.default_rng(0), value_sigma=0)
    [output] = builder.add_leaves(1)
    for _ in range(300):
        output = builder.add_operator([output])
    pipeline = builder.build_pipeline({output: 1.0})
    problem = Problem([build_graph(pipeline)], make_inventory(builder.generator, pipeline, 12, utilization=0.97))
    loss_on_every_cluster = 1 - problem.risk_survivals.prod()
    lower_bound = compute_lower_bound(problem, problem.capacities, time_limit=UNTIL_CONVERGED, thread_count=1)
    assert 0.5 * loss_on_every_cluster < lower_bound < loss_on_every_cluster


def test_bound_uses_only_closed_forms_above_the_memory_limit(monkeypatch):
    problem = make_family_problem("tight")
    closed_form = compute_lower_bound(problem, problem.capacities, time_limit=0, thread_count=1)
    monkeypatch.setattr(bound, "_WORKSPACE_BYTE_LIMIT", 1000)
    assert compute_lower_bound(problem, problem.capacities, time_limit=UNTIL_CONVERGED, thread_count=1) == closed_form


def test_refinement_stops_at_the_upper_bound():
    problem = make_family_problem("regional")
    options = {"time_limit": UNTIL_CONVERGED, "thread_count": 1}
    converged = compute_lower_bound(problem, problem.capacities, **options)
    stopped = compute_lower_bound(problem, problem.capacities, upper_bound=0.98 * converged, **options)
    assert 0.979 * converged <= stopped < converged


def test_bound_without_pipelines_is_zero():
    problem = Problem([], make_problem(0)[0].inventory)
    assert compute_lower_bound(problem, problem.capacities, time_limit=1, thread_count=1) == 0
