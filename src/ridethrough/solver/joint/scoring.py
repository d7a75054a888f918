"""What a pair of placements loses. For each output and failure, the epoch with the better coverage counts."""

import itertools
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.problem import SHED, Problem, Topology, compute_flows

_BATCH_SIZE = 64  # scenarios in one pass over the graph
_SAMPLE_COUNT = 8192
_ENUMERATION_RISK_LIMIT = 13  # as many scenarios as `_SAMPLE_COUNT`


class ScenarioLosses(NamedTuple):
    first_outputs: FloatArray  # [epoch, pipeline, scenario]
    epochs: FloatArray  # [epoch, pipeline, scenario]: the weighted mean of the outputs
    pair: FloatArray  # [pipeline, scenario]: the same mean, with each output from its better epoch


@compile_kernel
def _propagate_values(topology: Topology, clusters: IntArray, is_up: FloatArray, values: FloatArray) -> None:
    """Set `values[operator, scenario]` to the value that reaches the operator along live paths."""
    for operator in topology.topological_order:
        row, cluster_row = values[operator], is_up[clusters[operator]]
        for scenario in range(len(row)):
            row[scenario] = topology.leaf_values[operator]
        for edge in range(topology.input_offsets[operator], topology.input_offsets[operator + 1]):
            input_row = values[topology.input_operators[edge]]
            for scenario in range(len(row)):
                row[scenario] += input_row[scenario]
        for scenario in range(len(row)):
            row[scenario] *= cluster_row[scenario]


def tabulate_members(problem: Problem) -> BoolArray:
    """Return, as `[cluster, risk]`, whether the risk takes the cluster down. The padding risk has no members."""
    is_member = np.zeros((problem.cluster_count, problem.padding_risk + 1), bool)
    np.put_along_axis(is_member, problem.cluster_risks, True, axis=1)
    is_member[:, problem.padding_risk] = False
    return is_member


def compute_scenario_losses(problem: Problem, pair: IntArray, is_down: BoolArray) -> ScenarioLosses:
    """Return the exact losses when the clusters `is_down[cluster, scenario]` are down."""
    topology, outputs = problem.topology, np.flatnonzero(problem.topology.is_output)
    starts, first_rows = (
        outputs.searchsorted(problem.operator_offsets[:-1]),
        outputs.searchsorted(problem.first_outputs),
    )
    coefficients, weights = topology.output_coefficients[outputs, None], problem.pipeline_weights[:, None]
    totals = np.maximum(problem.flows.input_values[problem.first_outputs, None], 1e-300)
    values, batches = np.empty((2, problem.operator_count, _BATCH_SIZE)), []
    for start in range(0, is_down.shape[1], _BATCH_SIZE):
        batch, is_up = is_down[:, start : start + _BATCH_SIZE], np.zeros((problem.cluster_count + 1, _BATCH_SIZE))
        is_up[:SHED, : batch.shape[1]] = ~batch
        for clusters, epoch_values in zip(pair, values, strict=True):
            _propagate_values(topology, clusters, is_up, epoch_values)
        output_values = values[:, outputs, : batch.shape[1]]
        batches.append(
            (
                output_values[:, first_rows] / totals,
                np.add.reduceat(output_values * coefficients, starts, axis=1) / weights,
                np.add.reduceat(output_values.max(axis=0) * coefficients, starts) / weights,
            )
        )
    return ScenarioLosses(*(np.clip(1 - np.concatenate(part, axis=-1), 0, 1) for part in zip(*batches, strict=True)))


def compute_risk_losses(problem: Problem, pair: IntArray) -> ScenarioLosses:
    """Return the losses after each single risk. The last scenario, that of the padding risk, has no failure."""
    return compute_scenario_losses(problem, pair, tabulate_members(problem))


def compute_worst_coverages(losses: ScenarioLosses) -> FloatArray:
    """Return each pipeline's least coverage of the first output, in the better epoch."""
    coverages: FloatArray = 1 - losses.first_outputs.min(axis=0).max(axis=1)
    return coverages


def compute_pair_value(problem: Problem, is_live: BoolArray) -> float:
    """Return the share of all value that the instances `is_live[epoch, operator]` deliver."""
    values = np.max([compute_flows(problem.topology, row).input_values for row in is_live], axis=0)
    return float((values * problem.topology.output_coefficients).sum())


def is_pair_loss_exact(problem: Problem) -> bool:
    return problem.padding_risk <= _ENUMERATION_RISK_LIMIT


def compute_pair_losses(problem: Problem, pair: IntArray) -> FloatArray:
    """Return each pipeline's expected loss: exact if `is_pair_loss_exact`, else a deterministic estimate."""
    probabilities = 1 - problem.risk_survivals[: problem.padding_risk, None]
    if is_pair_loss_exact(problem):
        is_failed = np.array(list(itertools.product((False, True), repeat=len(probabilities)))).T
        weights = np.where(is_failed, probabilities, 1 - probabilities).prod(axis=0)
    else:  # a Latin hypercube: each risk fails in its share of the samples
        generator = np.random.default_rng(0)
        is_failed = np.arange(_SAMPLE_COUNT) + generator.random(probabilities.shape) < probabilities * _SAMPLE_COUNT
        is_failed, weights = generator.permuted(is_failed, axis=1), np.full(_SAMPLE_COUNT, 1 / _SAMPLE_COUNT)
    is_down = np.logical_or.reduce(np.pad(is_failed, ((0, 1), (0, 0)))[problem.cluster_risks], axis=1)
    losses: FloatArray = compute_scenario_losses(problem, pair, is_down).pair @ weights
    return losses
