"""Prepares and runs the heat-bath search."""

import numpy as np

from ridethrough.model.arrays import IntArray, compute_offsets
from ridethrough.solver.jit import WordArray, create_random_state
from ridethrough.solver.problem import Problem, compute_flows
from ridethrough.solver.search.annealing import Annealer, Instance, Schedule, build_instance
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.cooling import CLOSING_START, Phase
from ridethrough.solver.search.flows.costs import (
    FORBIDDEN_COST,
    MINIMUM_FLOW,
    FlowGraph,
    FlowState,
    SingleArray,
    compute_first_order_loss,
)
from ridethrough.solver.search.flows.heat_bath import Sampler, run_rounds
from ridethrough.solver.search.flows.hubs import find_hubs
from ridethrough.solver.search.flows.vectors import WIDTH
from ridethrough.solver.search.moves import MOVE_COUNT

SCHEDULE = Schedule(
    temperature=0.25, penalty=0.05, price_floor=0.1, hard_share=0.08, hard_temperature=0.0, price_step=0.6
)

_MINIMUM_ROUND_COUNT = 120
_TREE_BRANCH_LIMIT = 0.25  # on the mean number of times that a path leaves the spanning forest
_BOND_ORDER_COUNT = 6
_NOISE_COUNT = 4096


def _pad_rows(values: np.ndarray, fill_value: float = 0) -> np.ndarray:
    widths = [(0, 0)] * (values.ndim - 1) + [(0, -values.shape[-1] % WIDTH)]
    return np.ascontiguousarray(np.pad(values, widths, constant_values=fill_value))


def _allocate_aligned(*shape: int) -> SingleArray:
    """Return zeros whose vectors do not straddle cache lines."""
    size = int(np.prod(shape))
    buffer = np.zeros(size + 2 * WIDTH, np.float32)
    start = -buffer.ctypes.data // 4 % WIDTH
    return buffer[start : start + size].reshape(shape)


def estimate_round_seconds(problem: Problem) -> float:
    """Return about the duration of a round on a current server core."""
    vector_count = (problem.cluster_count + len(problem.risk_hazards)) / WIDTH + 1
    edge_count = len(problem.topology.input_operators)
    return 1e-5 + 1e-9 * (problem.operator_count * (80 + 10 * vector_count) + edge_count * (25 + 3 * vector_count))


def prefers_flows(problem: Problem, seconds: float) -> bool:
    """Return whether this search beats the one on the unfolded forest, which is better on graphs near trees."""
    flows = problem.flows
    branch_count = flows.input_values @ (flows.output_weights - flows.output_weights[problem.primary_consumers])
    return bool(branch_count > _TREE_BRANCH_LIMIT) and seconds > _MINIMUM_ROUND_COUNT * estimate_round_seconds(problem)


class FlowModel:
    """The read-only tables of an instance, which its threads share."""

    def __init__(self, instance: Instance) -> None:
        problem, is_selected, records = instance.problem, instance.is_selected, instance.tables.operators
        topology, flows = problem.topology, compute_flows(problem.topology, is_selected)
        self.operators = operators = topology.topological_order[is_selected[topology.topological_order]]
        count, scale, ranks = len(operators), problem.operator_count, np.zeros(problem.operator_count, np.int64)
        ranks[operators] = np.arange(count)
        consumers = np.repeat(np.arange(problem.operator_count), np.diff(topology.input_offsets))
        edge_flows = scale * flows.input_values[topology.input_operators] * flows.output_weights[consumers]
        is_edge = edge_flows > MINIMUM_FLOW
        tails, heads, edge_flows = (
            ranks[topology.input_operators[is_edge]],
            ranks[consumers[is_edge]],
            edge_flows[is_edge],
        )
        importances = np.maximum(scale * flows.importances[operators], MINIMUM_FLOW)
        owners = np.append(heads, count + tails)
        order, offsets = np.argsort(owners, kind="stable"), compute_offsets(np.bincount(owners, minlength=2 * count))
        end_flows = [topology.leaf_values * flows.output_weights, topology.output_coefficients * flows.input_values]
        self.graph = FlowGraph(
            offsets=np.array([offsets[: count + 1], offsets[count:]], np.uint32),
            neighbors=np.append(tails, heads)[order].astype(np.uint32),
            flows=np.tile(edge_flows, 2)[order].astype(np.float32),
            end_flows=np.ascontiguousarray(scale * np.array(end_flows)[:, operators], np.float32),
            importances=importances.astype(np.float32),
            cluster_risks=_pad_rows(problem.cluster_risks.T).astype(np.uint32),
            hazards=_pad_rows(problem.risk_hazards / instance.loss_scale).astype(np.float32),
            allowed_classes=records["allowed_class"][operators],
            class_costs=_pad_rows(FORBIDDEN_COST * ~instance.tables.allowed_masks, FORBIDDEN_COST).astype(np.float32),
            homes=records["home"][operators].astype(np.int64),
            move_weights=records["move_weight"][operators],
        )
        self.demands = np.column_stack([problem.demands, problem.column_demands])[operators]
        generator, ends = np.random.default_rng(0), np.column_stack([tails, heads]).astype(np.uint32)
        strengths = edge_flows / importances[ends].max(axis=1) ** 0.7 / importances[ends].min(axis=1) ** 0.3
        keys = -strengths * generator.lognormal(0.0, 0.5, (_BOND_ORDER_COUNT, len(strengths)))
        self.bonds = ends[np.argsort(keys, axis=1)]
        self.hubs = find_hubs(problem, is_selected)
        self.hub_ranks = ranks[self.hubs.operators].astype(np.uint32)
        self.noise = generator.gumbel(size=_NOISE_COUNT + len(self.graph.hazards)).astype(np.float32)


class FlowAnnealer(Annealer):
    """Minimizes the first-order loss. It does not support a `ShortfallGoal`."""

    def __init__(self, instance: Instance, model: FlowModel, random_state: WordArray) -> None:
        super().__init__(instance, random_state)
        self._model, count, cluster_count = model, len(model.operators), instance.problem.cluster_count
        risk_width, cluster_width = len(model.graph.hazards), model.graph.class_costs.shape[1]
        self._flow_state = FlowState(
            clusters=np.zeros(count, np.uint32),
            avoiding_shares=_allocate_aligned(2, count, risk_width),
            group_shares=_allocate_aligned(2, risk_width),
            leaders=np.zeros(count, np.uint32),
            next_members=np.zeros(count, np.int32),
            group_importances=np.zeros(count, np.float32),
            costs=_allocate_aligned(count, cluster_width),
        )
        self._sampler = Sampler(
            demands=model.demands,
            bonds=model.bonds,
            hubs=model.hub_ranks,
            hub_couplings=model.hubs.couplings,
            noise=model.noise,
            mean_capacity=float(instance.capacities.sum() / np.count_nonzero(instance.capacities)),
            loads=self._loads,
            prices=np.zeros(cluster_count),
            load_vectors=_allocate_aligned(model.demands.shape[1], 2, cluster_width),
            scores=_allocate_aligned(4, cluster_width),
            group_demands=model.demands.copy(),
            moved_flows=np.zeros(count, np.float32),
            groups=np.zeros(count, np.uint32),
            first_groups=np.zeros(cluster_count, np.int32),
            next_groups=np.zeros(count, np.int32),
            best_clusters=np.zeros(count, np.uint32),
            move_count=self._counters[MOVE_COUNT : MOVE_COUNT + 1],
            random_state=self._random_state,
        )
        self.held_round_count = 0  # for which a run keeps the hubs in place, so that the other operators adapt to them
        self._sampler.scores[3] = np.arange(cluster_width)

    def estimate_loss(self, clusters: IntArray) -> float:
        """Return the first-order loss of the selected operators, which slightly exceeds their expected loss."""
        self._flow_state.clusters[:] = clusters[self._model.operators]
        loss = compute_first_order_loss(self._model.graph, self._flow_state)
        return loss * self._instance.loss_scale / self._instance.problem.operator_count

    def _count_samples(self, work: float) -> int:
        return 1

    def _run_kernel(self, phase: Phase) -> None:
        state, sampler, operators = self._flow_state, self._sampler, self._model.operators
        state.clusters[:] = self._clusters[operators]
        sampler.prices[:] = self._prices
        is_open = phase.penalty > 0.0 and phase.start_progress < CLOSING_START
        run_rounds(self._model.graph, state, sampler, phase, self.held_round_count * is_open)
        self._clusters[operators] = state.clusters


def load_flow_kernels(problem: Problem, clusters: IntArray) -> None:
    """Run every kernel once, on a valid placement of all operators."""
    is_selected = np.ones(len(clusters), bool)
    instance = build_instance(
        problem,
        problem.capacities,
        is_selected,
        homes=clusters,
        loss_scale=1.0,
        move_cost=0.0,
        move_limit=0,
        is_visited=is_selected,
    )
    annealer = FlowAnnealer(instance, FlowModel(instance), create_random_state(0))
    annealer.estimate_loss(annealer.polish(clusters, Budget(np.inf, work=1.0)))
