"""The read-only tables from which the local search proposes moves."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.forest import Forest
from ridethrough.solver.greedy import find_backbone
from ridethrough.solver.jit import IndexArray
from ridethrough.solver.packing.overloads import build_constraints
from ridethrough.solver.problem import Problem

PEER_BLOCK_SIZE = 3200  # peers come from the same part of the forest, so that their records stay in the L2 cache
CHAIN_VALUE_SHARE = 0.75  # of a consumer's value that one input must carry for the two to form a chain
_TEMPERATURE_EXPONENT = 0.55  # on importance: important operators would otherwise freeze long before the others

OPERATOR = np.dtype(
    [
        ("demand", np.int64),
        ("importance", np.float64),
        ("temperature", np.float64),  # factor of the global temperature
        ("home", np.int32),  # the cluster that it costs a move to leave, or -1
        ("allowed_class", np.uint32),
        ("first_neighbor", np.int32),  # index into `neighbors`: the inputs, then the consumers
        ("input_count", np.int32),
        ("neighbor_count", np.int32),
        ("peer_rank", np.int32),  # index into `peers`
        ("chain_consumer", np.uint32),  # the consumer that gets most of its value from this operator, else itself
        ("chain_input", np.uint32),  # the unshared input whose chain consumer this operator is, else itself
        ("scoring_cost", np.float32),  # forest nodes in its subtrees, divided by the mean nodes per operator
        ("move_weight", np.float32),
        ("depth", np.int32),
        ("is_shared", np.bool_),  # whether it has several consumers, or is an output and has one
    ],
    align=True,
)


class Neighborhood(NamedTuple):
    operators: np.ndarray
    column_demands: IntArray
    neighbors: IndexArray
    schedule: IndexArray  # the operators that one sweep visits
    peers: IndexArray  # operators of one kind and of similar value per demand are adjacent
    allowed_masks: BoolArray  # the last class, that of immovable operators, allows no cluster
    cluster_risks: IndexArray
    risk_factors: FloatArray  # [risk, 0] is the survival probability; [risk, 1] is 1, for a risk already on the path
    risk_offsets: IntArray  # CSR offsets into risk_clusters
    risk_clusters: IndexArray  # each risk's clusters by ascending hazard, and one element for a last risk with none


def build_neighborhood(
    problem: Problem,
    capacities: IntArray,
    is_selected: BoolArray,
    is_movable: BoolArray,
    is_visited: BoolArray,
    forest: Forest,
    homes: IntArray,
) -> Neighborhood:
    """Return the tables for the selected operators. Moves start at `is_visited`, and change only `is_movable`."""
    topology, count, importances = problem.topology, problem.operator_count, problem.flows.importances
    indices, movable = np.arange(count), np.flatnonzero(is_movable)
    input_counts, consumer_counts = np.diff(topology.input_offsets), np.diff(topology.consumer_offsets)
    owners = np.concatenate([np.repeat(indices, input_counts), np.repeat(indices, consumer_counts)])
    neighbors = np.concatenate([topology.input_operators, topology.consumer_operators])
    is_edge = is_selected[neighbors]
    neighbor_counts = np.bincount(owners[is_edge], minlength=count)
    positions, sizes = np.zeros(count, np.int64), np.ones(count, np.int64)
    positions[forest.nodes["operator"]] = np.arange(len(forest.nodes))
    node_sizes = forest.nodes["end"] - np.arange(len(forest.nodes))
    sizes[forest.nodes["operator"]] = node_sizes
    order = movable[np.argsort(positions[movable])]
    blocks = np.zeros(count, np.int64)
    blocks[order] = np.arange(len(order)) * (1 + len(order) // PEER_BLOCK_SIZE) // len(order)
    kinds = np.where(find_backbone(problem, capacities, 0.5), -1, blocks + count * problem.is_leaf)
    peers = movable[np.lexsort(((importances / problem.subtree_demands)[movable], kinds[movable]))]

    operators = np.zeros(count, OPERATOR)
    operators["demand"] = problem.demands
    operators["importance"] = importances
    operators["temperature"] = np.clip(importances * count, 1e-3, 100.0) ** _TEMPERATURE_EXPONENT
    operators["move_weight"] = problem.move_weights
    operators["home"] = homes
    operators["allowed_class"] = np.where(is_movable, problem.allowed_classes, len(problem.allowed_masks))
    operators["first_neighbor"] = compute_offsets(neighbor_counts)[:-1]
    operators["input_count"] = np.bincount(
        topology.consumer_operators, np.repeat(is_selected, consumer_counts), minlength=count
    )
    operators["neighbor_count"] = neighbor_counts
    operators["peer_rank"][peers] = np.arange(len(peers))
    is_dominant = importances > CHAIN_VALUE_SHARE * importances[problem.primary_consumers]
    operators["chain_consumer"] = np.where(
        is_dominant & is_selected[problem.primary_consumers], problem.primary_consumers, indices
    )
    operators["scoring_cost"] = np.bincount(forest.nodes["operator"], node_sizes * count / len(node_sizes), count)
    operators["depth"] = forest.depths
    operators["is_shared"] = consumer_counts + topology.is_output > 1
    links = np.flatnonzero(is_selected & (operators["chain_consumer"] != indices))
    links = links[~operators["is_shared"][links] & ~operators["is_shared"][operators["chain_consumer"][links]]]
    operators["chain_input"] = indices
    operators["chain_input"][operators["chain_consumer"][links]] = links

    # A sweep follows the forest's preorder, for cache locality, and visits the root of a small subtree more often.
    visit_counts = np.where((input_counts > 3) & (sizes < 64), 3, 1) * is_visited

    by_hazard = problem.hazard_order[capacities[problem.hazard_order] > 0]
    risks = problem.cluster_risks[by_hazard].ravel()
    risk_clusters = by_hazard[np.argsort(risks, kind="stable") // problem.cluster_risks.shape[1]]
    return Neighborhood(
        operators=operators,
        column_demands=problem.column_demands,
        neighbors=neighbors[is_edge][np.argsort(owners[is_edge], kind="stable")].astype(np.uint32),
        schedule=np.repeat(order, visit_counts[order]).astype(np.uint32),
        peers=peers.astype(np.uint32),
        allowed_masks=np.pad(build_constraints(problem, capacities).allowed_masks, ((0, 1), (0, 0))),
        cluster_risks=problem.cluster_risks.astype(np.uint32),
        risk_factors=np.column_stack([problem.risk_survivals, np.ones_like(problem.risk_survivals)]),
        risk_offsets=compute_offsets(np.bincount(risks, minlength=len(problem.risk_survivals))),
        risk_clusters=np.append(risk_clusters, by_hazard[:1]).astype(np.uint32),
    )
