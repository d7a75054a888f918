"""The placement problem of several pipelines on one inventory, as index arrays.

A global operator index is the position in the concatenation of the pipelines' operators. A cluster index is the
position in `inventory.clusters`. A placement maps each operator to a cluster, or to `SHED`. A risk is a cluster or a
failure domain: risk `c` is cluster `c`, the domains follow, and the last risk is padding that never fails.

With machine resources, `demands` and `capacities` are their surrogate (see `resources`), and otherwise `units`.
Live capacities come from `compute_capacities`, or from setting the entries of failed clusters to 0.
"""

import copy
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets, sum_by_index
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import PipelineGraph
from ridethrough.model.inventory import Inventory
from ridethrough.model.resources import list_machine_resources, tabulate_resources
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.resources import MachineResources

SHED = -1
EXACT_PATH_LIMIT = 2_000_000  # per pipeline; above it, the expected loss is an estimate


class Topology(NamedTuple):
    """The operator graph. A path's weight is its leaf's value times its output's coefficient; weights sum to 1."""

    input_offsets: IntArray
    input_operators: IntArray
    consumer_offsets: IntArray
    consumer_operators: IntArray
    topological_order: IntArray  # every operator after its inputs
    leaf_values: FloatArray  # 0 for an operator with inputs
    output_coefficients: FloatArray  # 0 for an operator that is not an output
    is_output: BoolArray
    demands: IntArray


class Flows(NamedTuple):
    """Sums over the paths whose operators are all live, for each operator."""

    input_values: FloatArray  # leaf values, over the paths from a leaf to the operator
    output_weights: FloatArray  # output coefficients, over the paths from the operator to an output
    is_connected: BoolArray  # whether the operator is on a live path from a leaf to an output
    exclusive_demands: IntArray  # demand of the operator and of the subtree that feeds only it
    shared_demands: FloatArray  # demand of the operator and its share, by path weight, of everything that feeds it

    @property
    def importances(self) -> FloatArray:
        """The weight of the live paths through each operator."""
        return self.input_values * self.output_weights


@compile_kernel
def _propagate_flows(topology: Topology, is_live: BoolArray, flows: Flows, consumer_counts: IntArray) -> None:
    order = topology.topological_order
    for position in range(len(order) - 1, -1, -1):
        operator = order[position]
        consumer_counts[operator] += topology.is_output[operator]
        if not is_live[operator] or consumer_counts[operator] == 0:
            flows.output_weights[operator] = 0.0
            continue
        flows.output_weights[operator] += topology.output_coefficients[operator]
        for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
            child = topology.input_operators[edge]
            flows.output_weights[child] += flows.output_weights[operator]
            consumer_counts[child] += 1
    for operator in order:
        if not is_live[operator] or consumer_counts[operator] == 0:
            continue
        start, end = topology.input_offsets[operator], topology.input_offsets[operator + 1]
        is_connected = start == end
        value = topology.leaf_values[operator]
        exclusive_demand = topology.demands[operator]
        shared_demand = float(exclusive_demand)
        for edge in range(start, end):
            child = topology.input_operators[edge]
            if flows.is_connected[child]:
                is_connected = True
                value += flows.input_values[child]
                if consumer_counts[child] == 1:
                    exclusive_demand += flows.exclusive_demands[child]
                if flows.output_weights[child] > 0.0:
                    share = flows.output_weights[operator] / flows.output_weights[child]
                    shared_demand += share * flows.shared_demands[child]
        flows.is_connected[operator] = is_connected
        flows.input_values[operator] = value
        flows.exclusive_demands[operator] = exclusive_demand
        flows.shared_demands[operator] = shared_demand


def compute_flows(topology: Topology, is_live: BoolArray) -> Flows:
    """Return the path sums when only the operators in `is_live` run. The cost is linear in the number of edges."""
    count = len(is_live)
    flows = Flows(np.zeros(count), np.zeros(count), np.zeros(count, bool), np.zeros(count, np.int64), np.zeros(count))
    _propagate_flows(topology, is_live, flows, np.zeros(count, np.int64))
    return flows


def count_moves(previous: IntArray, clusters: IntArray) -> int:
    """Return the number of operators that `previous` places and that `clusters` moves or sheds."""
    return int(np.count_nonzero((previous != SHED) & (clusters != previous)))


def _concatenate_indices(arrays: Iterable[IntArray]) -> IntArray:
    return np.concatenate([np.zeros(0, np.int64), *arrays])


def create_topology(input_counts: IntArray, input_operators: IntArray, order: IntArray, demands: IntArray) -> Topology:
    """Return a topology with the topological order `order`, and with no leaf values or outputs yet."""
    count = len(demands)
    return Topology(
        input_offsets=compute_offsets(input_counts),
        input_operators=input_operators,
        consumer_offsets=compute_offsets(np.bincount(input_operators, minlength=count)),
        consumer_operators=np.repeat(np.arange(count), input_counts)[np.argsort(input_operators, kind="stable")],
        topological_order=order,
        leaf_values=np.zeros(count),
        output_coefficients=np.zeros(count),
        is_output=np.zeros(count, bool),
        demands=demands,
    )


def _build_topology(graphs: Sequence[PipelineGraph], offsets: IntArray, pipeline_weights: FloatArray) -> Topology:
    count = int(offsets[-1])
    pairs = list(zip(graphs, offsets[:-1], strict=True))
    topology = create_topology(
        input_counts=_concatenate_indices(np.diff(graph.input_offsets) for graph in graphs),
        input_operators=_concatenate_indices(graph.input_operators + offset for graph, offset in pairs),
        order=_concatenate_indices(graph.topological_order + offset for graph, offset in pairs),
        demands=_concatenate_indices(graph.demands for graph in graphs),
    )
    for graph, offset in pairs:
        leaf_values = graph.compute_leaf_values()
        topology.leaf_values[offset : offset + len(leaf_values)] = leaf_values
        topology.is_output[graph.output_operators + offset] = True
    input_values = compute_flows(topology, np.ones(count, bool)).input_values
    for (graph, offset), pipeline_weight in zip(pairs, pipeline_weights, strict=True):
        outputs = graph.output_operators + offset
        totals = input_values[outputs]
        if not (totals < 1e290).all():
            raise InvalidInputError(f'pipeline "{graph.pipeline.name}": the total value of its paths exceeds 1e290')
        if ((totals > 0) & (totals < 1e-290)).any():
            raise InvalidInputError(
                f'pipeline "{graph.pipeline.name}": the total value of the sources of an output is below 1e-290'
            )
        weights = pipeline_weight * graph.output_weights / graph.output_weights.sum()
        np.add.at(topology.output_coefficients, outputs, weights / np.where(totals > 0, totals, np.inf))
    return topology


def _build_risks(inventory: Inventory) -> tuple[IntArray, FloatArray]:
    cluster_count = len(inventory.clusters)
    domain_risks = {domain.name: cluster_count + index for index, domain in enumerate(inventory.failure_domains)}
    probabilities = [cluster.failure_probability for cluster in inventory.clusters]
    probabilities += [domain.failure_probability for domain in inventory.failure_domains]
    width = 1 + max((len(cluster.domains) for cluster in inventory.clusters), default=0)
    cluster_risks = np.full((cluster_count, width), len(probabilities), np.int64)
    for index, cluster in enumerate(inventory.clusters):
        risks = [index, *sorted({domain_risks[name] for name in cluster.domains})]
        cluster_risks[index, : len(risks)] = risks
    return cluster_risks, 1.0 - np.array([*probabilities, 0.0])


def _build_restrictions(
    graphs: Sequence[PipelineGraph], inventory: Inventory
) -> tuple[IntArray, BoolArray, list[tuple[str, ...]]]:
    classes: dict[tuple[str, ...] | None, int] = {None: 0}
    operator_classes = [
        classes.setdefault(operator.allowed, len(classes)) for graph in graphs for operator in graph.pipeline.operators
    ]
    members = {name: inventory.find_clusters(name) for name in {name for names in classes for name in names or ()}}
    masks = np.zeros((len(classes), len(inventory.clusters)), bool)
    masks[0] = True
    for names, index in classes.items():
        for name in names or ():
            masks[index, members[name]] = True
    return np.array(operator_classes, np.int64), masks, [names or () for names in classes]


def _find_primary_consumers(topology: Topology, flows: Flows) -> IntArray:
    """Return the consumer that carries most of each operator's path weight, or the operator itself if it has none."""
    counts = np.diff(topology.consumer_offsets)
    consumers = np.arange(len(counts))
    edges = np.lexsort((-flows.output_weights[topology.consumer_operators], np.repeat(consumers, counts)))
    consumers[counts > 0] = topology.consumer_operators[edges[topology.consumer_offsets[:-1][counts > 0]]]
    return consumers


class Problem:
    """Pipelines, weighted by `weight`, that share an inventory. Immutable, and safe to share between threads."""

    def __init__(self, graphs: Sequence[PipelineGraph], inventory: Inventory) -> None:
        self.graphs = tuple(graphs)
        self.inventory = inventory
        self.operator_offsets = compute_offsets([len(graph.demands) for graph in graphs])
        self.cluster_count = len(inventory.clusters)
        weights = np.array([graph.pipeline.weight for graph in graphs], np.float64)
        self.pipeline_weights: FloatArray = weights / weights.sum()
        first_outputs = np.array([graph.output_operators[0] for graph in graphs], np.int64)
        self.first_outputs: IntArray = self.operator_offsets[:-1] + first_outputs
        self.target_coverages = np.array([graph.pipeline.target_coverage or 0.0 for graph in graphs])  # 0 for none
        self._index_topology(_build_topology(graphs, self.operator_offsets, self.pipeline_weights))
        self.capacities: IntArray = np.array([cluster.units for cluster in inventory.clusters], np.int64)
        # cluster_risks[cluster] lists the risks that take the cluster down; risk_survivals is 1 - failure_probability.
        self.cluster_risks, self.risk_survivals = _build_risks(inventory)
        self.padding_risk = len(self.risk_survivals) - 1
        self.risk_hazards: FloatArray = -np.log(np.maximum(self.risk_survivals, 1e-12))
        self.cluster_hazards: FloatArray = self.risk_hazards[self.cluster_risks].sum(axis=1)
        # An operator may run on a cluster if allowed_masks[allowed_classes[operator], cluster]. Class 0 allows all.
        self.allowed_classes, self.allowed_masks, self.allowed_names = _build_restrictions(graphs, inventory)
        self.hazard_order: IntArray = np.argsort(self.cluster_hazards, kind="stable")
        self._index_restrictions()
        self._units, self._unit_capacities = self.demands, self.capacities
        capacities = [cluster.capacity for cluster in inventory.clusters]
        self.resource_names = names = list_machine_resources(capacities)
        self._total_capacities = tabulate_resources(capacities, names)
        self.resources: MachineResources | None = None
        demands = tabulate_resources([item.demand for graph in graphs for item in graph.pipeline.operators], names)
        self._index_resources(demands, np.array([cluster.machines for cluster in inventory.clusters], np.int64))

    def _index_resources(self, machine_demands: IntArray, machine_counts: IntArray) -> None:
        self.machine_demands, self.machine_counts = machine_demands, machine_counts
        self.machine_capacities: IntArray = self._total_capacities // machine_counts[:, None]
        if self.resource_names:
            demands = np.ascontiguousarray(np.column_stack([self._units, machine_demands]))
            self.resources = MachineResources(demands, self._unit_capacities, self.machine_capacities, machine_counts)
            self.capacities = self.resources.surrogate_shares * machine_counts
            self._index_topology(self.topology._replace(demands=self.resources.surrogate_demands))
            self.column_demands: IntArray = self.resources.column_demands

    def replace_resources(self, machine_demands: IntArray, machine_counts: IntArray) -> "Problem":
        """Return the problem with measured demands, or with other numbers of machines that share the capacities."""
        problem = copy.copy(self)
        problem._index_resources(machine_demands, machine_counts)
        return problem

    def replace_move_weights(self, move_weights: FloatArray) -> "Problem":
        problem = copy.copy(self)
        problem.move_weights = move_weights
        return problem

    def compute_capacities(self, live_counts: IntArray) -> IntArray:
        """Return the live capacities with `live_counts` of each cluster's `machine_counts` up."""
        return np.array(self.capacities.astype(object) * live_counts // self.machine_counts, np.int64)

    def compute_column_capacities(self, capacities: IntArray) -> IntArray:
        if self.resources is None:
            return np.zeros((self.cluster_count, 0), np.int64)
        return self.resources.compute_column_capacities(capacities)

    def compute_column_loads(self, clusters: IntArray) -> IntArray:
        return sum_by_index(clusters, self.column_demands, self.cluster_count)

    def _index_restrictions(self) -> None:
        """Convert `allowed_masks` to CSR form: each class's clusters by ascending hazard."""
        self.allowed_offsets = compute_offsets(self.allowed_masks.sum(axis=1))
        self.allowed_clusters: IntArray = self.hazard_order[np.nonzero(self.allowed_masks[:, self.hazard_order])[1]]

    def _index_topology(self, topology: Topology) -> None:
        self.topology = topology
        self.demands = topology.demands
        self.operator_count = len(self.demands)
        self.column_demands = np.zeros((self.operator_count, 0), np.int64)
        self.move_weights: FloatArray = np.ones(self.operator_count)  # factors on the cost of moving each operator
        self.total_demand = int(self.demands.sum())
        self.is_leaf: BoolArray = np.diff(self.topology.input_offsets) == 0
        all_live = np.ones(self.operator_count, bool)
        self.flows = compute_flows(self.topology, all_live)
        self.densities: FloatArray = self.flows.importances / np.maximum(self.demands, 1)  # `units` may be 0
        self.density_order: IntArray = np.argsort(self.densities, kind="stable")
        self.subtree_demands = self.flows.shared_demands
        self.topological_ranks: IntArray = np.argsort(self.topology.topological_order)
        self.primary_consumers = _find_primary_consumers(self.topology, self.flows)
        unit_topology = self.topology._replace(output_coefficients=self.topology.is_output.astype(np.float64))
        self.output_path_counts = compute_flows(unit_topology, all_live).output_weights  # from each operator
        leaf_path_counts = np.where(self.is_leaf, self.output_path_counts, 0.0)
        self.path_counts = [float(counts.sum()) for counts in self.split_by_pipeline(leaf_path_counts)]
        self.is_loss_exact = all(count <= EXACT_PATH_LIMIT for count in self.path_counts)

    def replace_topology(self, topology: Topology, representatives: IntArray) -> "Problem":
        """Return the problem of placing `topology`, whose operators have no names, on the same inventory.

        Its operator `i` has the pipeline and the restrictions of `representatives[i]`, which must be ascending.
        """
        problem = copy.copy(self)
        problem.graphs = ()
        problem.operator_offsets = np.searchsorted(representatives, self.operator_offsets)
        problem.first_outputs = np.searchsorted(representatives, self.first_outputs)
        problem.allowed_classes = self.allowed_classes[representatives]
        problem._index_topology(topology)
        return problem

    def isolate_first_outputs(self, pipelines: IntArray) -> "Problem":
        """Return the problem whose only outputs are the first of each of `pipelines`, each with a weight of 1."""
        is_output = np.zeros(self.operator_count, bool)
        is_output[self.first_outputs[pipelines]] = True
        coefficients = is_output / np.where(self.flows.input_values > 0, self.flows.input_values, np.inf)
        topology = self.topology._replace(is_output=is_output, output_coefficients=coefficients)
        return self.replace_topology(topology, np.arange(self.operator_count))

    def pin_operators(self, clusters: IntArray) -> "Problem":
        """Return the problem in which each operator that `clusters` places is allowed only there."""
        is_pinned = clusters != SHED
        if not is_pinned.any():
            return self
        targets, classes = np.unique(clusters[is_pinned], return_inverse=True)
        problem = copy.copy(self)
        problem.allowed_classes = self.allowed_classes.copy()
        problem.allowed_classes[is_pinned] = len(self.allowed_masks) + classes
        problem.allowed_masks = np.vstack([self.allowed_masks, targets[:, None] == np.arange(self.cluster_count)])
        problem.allowed_names = self.allowed_names + [(self.inventory.clusters[index].name,) for index in targets]
        problem._index_restrictions()
        return problem

    def split_by_pipeline(self, values: FloatArray) -> list[FloatArray]:
        """Return each pipeline's slice of an array with one element per operator."""
        return np.split(values, self.operator_offsets[1:])[:-1]

    def spread_over_pipelines(self, is_selected: BoolArray) -> BoolArray:
        """Return the operators of each pipeline that has a selected one."""
        offsets = self.operator_offsets
        is_member: BoolArray = np.logical_or.reduceat(is_selected, offsets[:-1]).repeat(np.diff(offsets))
        return is_member

    def get_operator_name(self, operator: int) -> str:
        """Return the operator's name, prefixed with `PIPELINE/` if there are several pipelines."""
        index = int(np.searchsorted(self.operator_offsets, operator, side="right")) - 1
        pipeline = self.graphs[index].pipeline
        name = pipeline.operators[operator - int(self.operator_offsets[index])].name
        return name if len(self.graphs) == 1 else f"{pipeline.name}/{name}"

    def compute_loads(self, clusters: IntArray) -> IntArray:
        """Return the demand that the placement `clusters` assigns to each cluster."""
        return sum_by_index(clusters, self.demands, self.cluster_count)

    def find_runnable(self, clusters: IntArray, capacities: IntArray) -> BoolArray:
        """Return which operators are assigned to a cluster that is live and that they are allowed on."""
        is_allowed = self.allowed_masks[self.allowed_classes, clusters]
        is_runnable: BoolArray = (clusters != SHED) & (capacities[clusters] > 0) & is_allowed
        return is_runnable
