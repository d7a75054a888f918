import itertools
import math
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

import ridethrough
from benchmarks.placement.workloads import add_machine_resources
from ridethrough.model.graph import build_graph
from ridethrough.solver import planner
from ridethrough.solver.analysis.capacity import compute_capacity_plan
from ridethrough.solver.packing.machines import Packing
from ridethrough.solver.problem import Problem
from ridethrough.solver.what_if import StartupTimes, compute_what_if
from ridethrough.testbed.workload import make_grid_workload
from tests.solver.instances import build_problem, fail_clusters, make_clusters, make_star


def make_workload(seed, **options):
    sizes = {"source_count": 400, "readings_per_second": 4000, "operator_count": 150, "cluster_count": 10}
    return make_grid_workload(seed, **sizes | options)


def compute_root_quality(pipeline, placement, down):
    operators, values = (
        {item.name: item for item in pipeline.operators},
        {item.name: item.value for item in pipeline.sources},
    )

    def sum_values(name):
        if placement.assignments[name] in down:
            return 0.0
        return sum(map(values.get, operators[name].sources)) + sum(map(sum_values, operators[name].inputs))

    return sum_values("root") / sum(values.values())


@pytest.mark.parametrize("seed", [1, 2])
def test_the_shortfall_probability_matches_an_enumeration_of_failures(seed):
    pipeline, inventory = make_workload(seed)
    placement = ridethrough.plan_placement(pipeline, inventory, time_limit=0.2)
    risks, expected = [*inventory.clusters, *inventory.failure_domains], 0.0
    for failed in itertools.chain(*(itertools.combinations(risks, count) for count in (1, 2, 3))):
        down = {inventory.clusters[index].name for risk in failed for index in inventory.find_clusters(risk.name)}
        factors = (risk.failure_probability if risk in failed else 1 - risk.failure_probability for risk in risks)
        expected += math.prod(factors) * (compute_root_quality(pipeline, placement, down) < 0.85)
    shortfall = ridethrough.evaluate_placement(pipeline, inventory, placement).shortfall_probability
    assert shortfall.until_repair == pytest.approx(expected, rel=0.02)
    assert shortfall.after_repair < expected / 10


def test_a_failure_that_takes_the_placer_majority_is_not_repaired():
    pipeline, inventory = make_workload(1)
    placement = ridethrough.plan_placement(pipeline, inventory, solver="greedy")
    root = next(cluster for cluster in inventory.clusters if cluster.name == placement.assignments["root"])
    other = next(cluster for cluster in inventory.clusters if cluster.domains[0] != root.domains[0])
    evaluation = ridethrough.evaluate_placement(
        pipeline, inventory, placement, failures=2, placers=[root.name, root.name, other.name]
    )
    rows = {row.name: row for row in evaluation.what_if}
    assert (rows[root.name].loses_placer_majority, rows[root.name].shed_share) == (True, pytest.approx(1, abs=0.21))
    assert (rows[other.name].loses_placer_majority, rows[other.name].shed_operator_count) == (False, 0)
    assert rows["+".join(sorted([root.domains[0], other.domains[0]]))].loses_placer_majority
    assert evaluation.shortfall_probability.after_repair >= root.failure_probability


def test_the_planned_capacity_survives_every_pair_of_domains():
    pipeline, inventory = make_workload(3)
    plan = compute_capacity_plan(Problem([build_graph(pipeline)], inventory), 2, "power")
    assert 0 < plan.lower_bound["units"] <= plan.total["units"] <= 1.15 * plan.lower_bound["units"]
    shed_shares = []
    for candidate in (inventory, plan.inventory):
        placement = ridethrough.plan_placement(pipeline, candidate, solver="greedy")
        pairs = itertools.combinations([f"power-{index}" for index in range(5)], 2)
        shed_shares.append(
            max(ridethrough.repair_placement(pipeline, candidate, placement, pair).shed_share for pair in pairs)
        )
    assert shed_shares[0] > 0 == shed_shares[1]


def test_regional_repairs_shed_nothing_within_two_percent_of_the_capacity_bound():
    pipeline, inventory = make_grid_workload(102, utilization=0.9, regional=True)
    plan = ridethrough.plan_capacity(pipeline, inventory, survive=2, kind="region")
    assert plan.lower_bound["units"] <= plan.total["units"] <= 1.02 * plan.lower_bound["units"]
    problem = build_problem(plan.inventory, pipeline)
    clusters = planner.plan(problem, solver="spread", time_limit=0).clusters
    for pair in itertools.combinations([f"region-{index:02d}" for index in range(12)], 2):
        assert (planner.repair(problem, clusters, fail_clusters(problem, *pair), refine=False) >= 0).all(), pair


def test_the_capacity_for_named_resources_is_near_its_bound_and_fits_every_machine():
    pipeline, inventory = add_machine_resources(*make_workload(3, operator_count=400), seed=3, machine_count=2)
    plan = ridethrough.plan_capacity(pipeline, inventory, survive=2, kind="power")
    assert plan.lower_bound["cpu"] <= plan.total["cpu"] <= 1.1 * plan.lower_bound["cpu"]
    problem = build_problem(plan.inventory, pipeline)
    capacities = fail_clusters(problem, "power-0", "power-3")
    packing = Packing(problem, capacities, planner.plan(problem, solver="greedy").clusters)
    assert packing.insert_all(np.ones(problem.operator_count, bool), 10**7)
    live = [cluster for cluster, capacity in zip(plan.inventory.clusters, capacities, strict=True) if capacity]
    for name, machine_count in (("cpu", 1), ("memory_mib", 1), ("units", 2)):
        loads = np.bincount(packing.machines // machine_count, [item.demand[name] for item in pipeline.operators])
        limits = np.repeat([cluster.capacity[name] * machine_count / 2 for cluster in live], 2 // machine_count)
        assert (loads <= limits + 1e-9).all()


def test_capacity_cannot_help_an_operator_whose_allowed_clusters_all_fail():
    pipeline, inventory = make_workload(3)
    with pytest.raises(ridethrough.PlacementRefusedError, match="has no allowed cluster after the failure of power-0"):
        compute_capacity_plan(Problem([build_graph(pipeline)], inventory), 5, "power")


def test_the_shortfall_probability_with_gateways_matches_independent_sampling():
    pipeline, inventory = make_workload(2)
    placement = ridethrough.plan_placement(pipeline, inventory, solver="greedy")
    names = [cluster.name for cluster in inventory.clusters]
    gateways = [[name] for name in names[:8]] + [names[8:]] * 2
    risks, generator = [*inventory.clusters, *inventory.failure_domains], np.random.default_rng(5)
    samples = generator.random((1_000_000, len(risks))) < [risk.failure_probability for risk in risks]
    expected = 0.0
    for state, count in Counter(map(bytes, samples[samples.any(axis=1)])).items():
        down = {
            names[index] for risk in itertools.compress(risks, state) for index in inventory.find_clusters(risk.name)
        }
        share = np.mean([not down.issuperset(shard) for shard in gateways])
        expected += count / len(samples) * (share * compute_root_quality(pipeline, placement, down) < 0.85)
    with_gateways, without = (
        ridethrough.evaluate_placement(pipeline, inventory, placement, gateways=shards) for shards in (gateways, ())
    )
    assert with_gateways.shortfall_probability.until_repair == pytest.approx(expected, rel=0.025)
    assert expected > 1.2 * without.shortfall_probability.until_repair
    assert with_gateways.shortfall_probability.after_repair > 10 * without.shortfall_probability.after_repair
    rows, plain_rows = ({row.name: row for row in result.what_if} for result in (with_gateways, without))
    assert (rows[names[0]].gateway_share, rows[names[9]].gateway_share) == (0.1, 0.0)
    assert rows[names[0]].shed_share == pytest.approx(0.1)
    assert 1 - rows[names[0]].cut_share == pytest.approx(0.9 * (1 - plain_rows[names[0]].cut_share))


def test_start_up_time_counts_unless_a_warm_standby_survives():
    problem = build_problem(make_clusters([50] * 4), make_star([10] * 3, [1, 3, 4]))
    startup = StartupTimes(np.array([2.0, 5.0, 7.0, 0.0]), np.array([-1, -1, 2, -1]))
    rows = {
        row.name: row for row in compute_what_if(problem, np.array([0, 0, 0, 1]), problem.capacities, startup=startup)
    }
    assert (rows["c0"].startup_seconds, rows["c0"].startup_coverage_seconds) == (5, pytest.approx((2 + 5 * 3) / 8))
    assert (rows["d0"].startup_seconds, rows["d0"].startup_coverage_seconds) == (7, pytest.approx((17 + 7 * 4) / 8))
    assert rows["c1"].startup_coverage_seconds == 0


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"gateways": [["nowhere"]]}, 'gateway "nowhere": the inventory has no such cluster'),
        ({"gateways": ["cluster-000"]}, "a list of clusters is expected"),
        ({"startup_seconds": {"model": 5}}, "no operator of that kind"),
        ({"startup_seconds": {"anomaly": math.nan}}, "expected at least 0 seconds"),
    ],
)
def test_invalid_options_of_an_evaluation_are_refused(options, message):
    pipeline, inventory = make_workload(1)
    placement = ridethrough.plan_placement(pipeline, inventory, solver="spread")
    with pytest.raises(ridethrough.InvalidInputError, match=message):
        ridethrough.evaluate_placement(pipeline, inventory, placement, **options)


def test_the_gain_of_a_machine_is_that_of_the_operators_that_it_attracts():
    star, inventory = make_star([10] * 200), make_clusters([1001, 1100, 1100], domain_count=1)
    inventory = replace(inventory, clusters=tuple(replace(cluster, machines=10) for cluster in inventory.clusters))
    placement = ridethrough.plan_placement(star, inventory, time_limit=0.2)
    first, *others = ridethrough.evaluate_placement(star, inventory, placement).machine_gains
    assert (first.cluster, first.expected_loss_reduction) == ("c0", pytest.approx(10 / 200 * 0.004, rel=0.15))
    assert all(gain.expected_loss_reduction < first.expected_loss_reduction / 5 for gain in others)
