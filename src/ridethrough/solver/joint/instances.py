"""The operator instances of a pair of placements, and their capacity.

A *pair* is an array `[epoch, operator]` of clusters. Both epochs shed the same operators. An operator is *shared*, and
has one instance, if it has the same cluster in both epochs and all of its inputs are shared. Any other has two.
"""

import copy
from dataclasses import dataclass

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray, compute_offsets, expand_ranges
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import SHED, Problem, Topology, create_topology

PRIMARY, STANDBY = 0, 1


@dataclass(frozen=True, eq=False)
class EpochPair:
    clusters: IntArray  # a pair; the two rows are equal if there is no standby
    machines: IntArray | None = None  # with machine resources, each instance's index among its cluster's live machines


@compile_kernel
def _count_differences(topology: Topology, pair: IntArray, counts: IntArray) -> None:
    for operator in topology.topological_order:
        if pair[PRIMARY, operator] != SHED:
            counts[operator] = pair[PRIMARY, operator] != pair[STANDBY, operator]
            for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
                counts[operator] += counts[topology.input_operators[edge]] > 0


def count_differences(problem: Problem, pair: IntArray) -> IntArray:
    """Return each operator's number of unshared inputs, plus 1 if its clusters differ. It is 0 for a shared one."""
    counts = np.zeros(problem.operator_count, np.int64)
    _count_differences(problem.topology, pair, counts)
    return counts


def find_copied(problem: Problem, pair: IntArray) -> BoolArray:
    """Return which operators have two instances."""
    return count_differences(problem, pair) > 0


def list_edges(problem: Problem, is_placed: BoolArray) -> tuple[IntArray, IntArray]:
    """Return the input and the consumer of each edge between placed operators."""
    inputs = problem.topology.input_operators
    consumers = np.arange(problem.operator_count).repeat(np.diff(problem.topology.input_offsets))
    is_used = is_placed[inputs] & is_placed[consumers]
    return inputs[is_used], consumers[is_used]


def _compute_machine_offsets(problem: Problem, capacities: IntArray) -> IntArray:
    """Return the CSR offsets of each cluster's live machines, in the numbering of `Packing`."""
    assert problem.resources is not None
    return compute_offsets(problem.resources.count_live_machines(capacities))


def create_packed_pair(problem: Problem, clusters: IntArray, machines: IntArray, capacities: IntArray) -> EpochPair:
    """`machines` has the numbering of `Packing`."""
    indices = machines - _compute_machine_offsets(problem, capacities)[clusters]
    return EpochPair(clusters, np.where(clusters == SHED, SHED, indices))


def create_shared_pair(
    problem: Problem, clusters: IntArray, machines: IntArray | None, capacities: IntArray
) -> EpochPair:
    """Return the pair without a standby of a single placement."""
    pair = np.stack([clusters, clusters])
    return (
        EpochPair(pair) if machines is None else create_packed_pair(problem, pair, np.stack([machines] * 2), capacities)
    )


def number_machines(problem: Problem, pair: EpochPair, capacities: IntArray) -> IntArray:
    """Return `pair.machines` in the numbering of `Packing`, with `SHED` for a machine that is not live."""
    if pair.machines is None:
        raise ValueError("the problem has machine resources, but the pair has no machines")
    offsets = _compute_machine_offsets(problem, capacities)
    machines = offsets[pair.clusters] + pair.machines
    return np.where((pair.clusters != SHED) & (machines < offsets[pair.clusters + 1]), machines, SHED)


class Instances:
    """The instances of `pair` as the operators of one `problem`, to which the packing code applies unchanged."""

    def __init__(self, problem: Problem, pair: IntArray) -> None:
        self._original = problem
        is_copied, original = find_copied(problem, pair), problem.topology
        offsets = compute_offsets(1 + is_copied)
        self.operators = operators = np.arange(problem.operator_count).repeat(1 + is_copied)
        self.indices = np.stack([offsets[:-1], offsets[1:] - 1])  # [epoch, operator]
        self.epochs = epochs = np.arange(len(operators)) - offsets[operators]  # `PRIMARY` for a shared instance
        self.clusters: IntArray = pair[epochs, operators]
        input_counts, order = np.diff(original.input_offsets)[operators], original.topological_order
        inputs = original.input_operators[expand_ranges(original.input_offsets[operators], input_counts)]
        topology = create_topology(
            input_counts,
            self.indices[epochs.repeat(input_counts), inputs],
            expand_ranges(offsets[order], 1 + is_copied[order]),
            problem.demands[operators],
        )._replace(
            leaf_values=original.leaf_values[operators],
            output_coefficients=(original.output_coefficients / (1 + is_copied))[operators],
            is_output=original.is_output[operators],
        )
        self.problem = problem.replace_topology(topology, operators)
        if problem.resources is not None:  # a copy keeps the surrogate's scale, and so the live capacities
            self.problem.resources = resources = copy.copy(problem.resources)
            resources.demands, resources.sizes = resources.demands[operators], resources.sizes[operators]
            resources.surrogate_demands = topology.demands
            self.problem.column_demands = resources.column_demands = resources.column_demands[operators]

    def extract_pair(self, clusters: IntArray, machines: IntArray | None, capacities: IntArray) -> EpochPair:
        """Return the pair of a placement of the instances. Two instances that it makes shareable become one."""
        pair = clusters[self.indices]
        if machines is None:
            return EpochPair(pair)
        indices = np.where(find_copied(self._original, pair), self.indices, self.indices[PRIMARY])
        return create_packed_pair(self._original, pair, machines[indices], capacities)
