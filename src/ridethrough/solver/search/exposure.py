"""The annealer's model of the shortfall probability. See journal/shortfall.md.

A risk's *exposure* is the share of a first output's value that its failure cuts, and the *slack* is the share that may
be cut before the coverage is below `target_coverage`. With the other exposures fixed, the shortfall probability is a
function of one exposure. The kernel tabulates that function for every risk, and charges a move the sum of the changes.

An exposure above the slack costs the risk's whole probability, so it has no gradient. The caller therefore chooses the
*conceded* risks, whose exposure is free, and a rising linear cost holds the others at the slack.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.solver.forest import Forest
from ridethrough.solver.jit import IndexArray, WordArray, compile_inline, compile_kernel
from ridethrough.solver.search.cooling import Phase

TRIAL, COMMITTED = 1, 0  # the layers of the state of a forest
BIN_COUNT = 48  # over the slack, in the tables
_DECONVOLUTION_LIMIT = 0.45  # on a failure probability; the recurrence is unstable from 0.5
_WEIGHT_GAIN = 150.0  # change of log(weight) per unit of progress and of relative error of the expected loss
_WEIGHT_RANGE = 30.0
_WEIGHT_SCALE = 4.0  # at the maximum weight, the objective is about 1 plus this many times the expected loss
_LOSS_MARGIN = 0.002  # removing the last overloads adds some loss
_THERMAL_LOSS = 0.7  # relative loss that cooling removes, per unit of temperature
_WALL_SLOPES = (3.0, 1e3, 1e5)  # in units of the loss limit: at progress 0, at progress 1, and with hard capacities
_BLUR = 0.12  # of the tables at progress 0, as a share of the slack

RISK = np.dtype(
    [(name, np.float64) for name in ("exposure", "change", "cost", "probability", "slack", "share", "tail_probability")]
    + [("is_changed", np.bool_), ("is_conceded", np.bool_)],
    align=True,
)
NODE = np.dtype(
    [
        ("weight", np.float64),  # of all paths through the node
        ("stamp", np.int64),
        ("first_risk", np.uint32),  # of its pipeline, in `Exposures.risks`
        ("cluster", np.uint32),
        ("columns", np.uint64),  # a bit for each risk of the cluster that no node above it has
    ]
)
CONTROL = np.dtype(
    [
        ("weight", np.float64),  # of the shortfall probability, against the expected loss
        ("maximum_weight", np.float64),
        ("scale", np.float64),  # on the objective, so that temperatures and prices do not depend on the weight
        ("loss", np.float64),
        ("loss_limit", np.float64),
        ("wall_slope", np.float64),  # of the cost of an exposure above the slack
        ("change_count", np.int64),
    ],
)


class Exposures(NamedTuple):
    """The state of one thread. `risks` is empty if no pipeline has a `target_coverage` to protect."""

    forest: Forest  # of the first outputs
    nodes: np.ndarray
    row_masks: WordArray  # [layer, row, word]: the risks on the path from the output to a non-leaf node
    risks: np.ndarray  # for each pipeline and risk
    changed_risks: IndexArray
    tables: FloatArray  # [pipeline and risk, bin]: the probability of a shortfall if it fails with that exposure
    distributions: FloatArray  # scratch: two distributions of the value that is cut, up to the slack
    nested_offsets: IntArray  # CSR offsets into nested_risks
    nested_risks: IntArray  # a domain's clusters, or a cluster's domains
    values: FloatArray  # for each operator: the share of its first output's value that passes through it
    slopes: FloatArray  # for each cluster: about the most that removing a unit of exposure from it gains
    risk_factors: FloatArray  # like `Neighborhood.risk_factors`, but with the marginal cost of each exposure
    control: np.ndarray  # one CONTROL


@compile_inline
def _add_change(exposures: Exposures, index: int, amount: float) -> None:
    risk, control = exposures.risks[index], exposures.control[0]
    risk.change += amount
    if not risk.is_changed:
        risk.is_changed, exposures.changed_risks[control.change_count] = True, index
        control.change_count += 1


@compile_inline
def _trace_nodes(
    exposures: Exposures, risks: IndexArray, clusters: IndexArray, first: int, end: int, layer: int, stamp: int
) -> None:
    """Recompute a subtree of the forest into `layer`. A trial adds the differences to the risks' `change`."""
    masks, written, read = exposures.row_masks, np.uint64(layer), np.uint64(COMMITTED)
    for index in range(np.uint64(first), np.uint64(end)):
        node, state = exposures.forest.nodes[index], exposures.nodes[index]
        cluster, columns, state.stamp = clusters[node.operator], np.uint64(0), stamp
        for column in range(np.uint64(masks.shape[2] if node.row > 0 else 0)):
            masks[written, node.row, column] = masks[read, node.parent_row, column]
        for column in range(np.uint64(risks.shape[1])):
            risk = np.uint64(risks[cluster, column])
            word, bit = risk >> np.uint64(6), risk & np.uint64(63)
            columns |= (~masks[read, node.parent_row, word] >> bit & np.uint64(1)) << column
            if node.row > 0:
                masks[written, node.row, word] |= np.uint64(1) << bit
        read = written
        if layer == COMMITTED:
            state.cluster, state.columns = cluster, columns
        elif cluster != state.cluster or columns != state.columns:
            for column in range(np.uint64(risks.shape[1])):
                if state.columns >> column & np.uint64(1):
                    _add_change(exposures, state.first_risk + risks[state.cluster, column], -state.weight)
                if columns >> column & np.uint64(1):
                    _add_change(exposures, state.first_risk + risks[cluster, column], state.weight)


@compile_inline
def trace_operator(
    exposures: Exposures, risks: IndexArray, clusters: IndexArray, operator: int, layer: int, stamp: int
) -> int:
    """Recompute the operator's subtrees that lack `stamp`, and return the number of their nodes."""
    forest, count = exposures.forest, 0
    for entry in range(forest.node_offsets[operator], forest.node_offsets[operator + 1]):
        first: Any = np.int64(forest.operator_nodes[entry])
        if exposures.nodes[first].stamp != stamp:
            end: Any = np.int64(forest.nodes[first].end)
            _trace_nodes(exposures, risks, clusters, first, end, layer, stamp)
            count += end - first
    return count


@compile_inline
def _compute_cost(exposures: Exposures, index: int, exposure: float) -> float:
    risk, table = exposures.risks[index], exposures.tables
    if risk.is_conceded:
        return 0.0
    if exposure > risk.slack:
        wall = (exposure - risk.slack) * exposures.control[0].wall_slope
        return float(risk.share * (risk.probability * table[index, BIN_COUNT] + wall))
    position = max(0.0, exposure) / risk.slack * (BIN_COUNT - 1e-9)
    low, high = table[index, int(position)], table[index, int(position) + 1]
    return float(risk.share * risk.probability * (low + (high - low) * (position - int(position))))


@compile_inline
def score_changes(exposures: Exposures) -> float:
    """Return the cost of the trial's changes, in units of expected loss."""
    control, total = exposures.control[0], 0.0
    for position in range(control.change_count):
        index = exposures.changed_risks[position]
        risk = exposures.risks[index]
        total += _compute_cost(exposures, index, risk.exposure + risk.change) - risk.cost
    return float(control.weight * total)


@compile_inline
def finish_changes(exposures: Exposures, is_accepted: bool) -> None:
    for position in range(exposures.control[0].change_count):
        index = exposures.changed_risks[position]
        risk = exposures.risks[index]
        if is_accepted:
            risk.exposure += risk.change
            risk.cost = _compute_cost(exposures, index, risk.exposure)
        risk.change, risk.is_changed = 0.0, False
    exposures.control[0].change_count = 0


@compile_inline
def _convolve(distribution: FloatArray, share: float, probability: float, is_inverse: bool) -> None:
    """Add, or remove, a failure that cuts `share` of the slack. Its probability is split between the nearest bins."""
    position = min(1.0, max(0.0, share)) * (len(distribution) - 1)
    offset = int(position)
    far = probability * (position - offset)
    near = probability - far if offset > 0 else 0.0
    same = 1.0 - near - far
    factor = 1.0 / same if is_inverse else 0.0
    for step in range(len(distribution) if same < 1.0 else 0):
        index = step if is_inverse else len(distribution) - 1 - step
        shifted = near * distribution[index - offset] if index >= offset else 0.0
        shifted += far * distribution[index - offset - 1] if index > offset else 0.0
        value = distribution[index]
        distribution[index] = (value - shifted) * factor if is_inverse else value * same + shifted


@compile_inline
def _update_tables(exposures: Exposures, cluster_risks: IndexArray, blur: float) -> None:
    """Tabulate each risk's cost. A cluster adds nothing to the failure of its domain, so its table omits it."""
    risks, total, others = exposures.risks, exposures.distributions[0], exposures.distributions[1]
    risk_count, control = len(exposures.nested_offsets) - 1, exposures.control[0]
    for cluster in range(len(cluster_risks)):
        exposures.slopes[cluster] = 0.0
    for first in range(0, len(risks), risk_count):
        for index in range(len(total)):
            total[index] = 0.0 if index else 1.0
        for index in range(first, first + risk_count):
            risk = risks[index]
            risk.tail_probability = 0.0 if risk.is_conceded else min(risk.probability, _DECONVOLUTION_LIMIT)
            _convolve(total, risk.exposure / risk.slack, risk.tail_probability, first < 0)
        for index in range(first, first + risk_count):
            for position in range(len(total)):
                others[position] = total[position]
            start, end = exposures.nested_offsets[index - first], exposures.nested_offsets[index - first + 1]
            for entry in range(start - 1, end):
                risk = risks[index if entry < start else first + exposures.nested_risks[entry]]
                _convolve(others, risk.exposure / risk.slack, risk.tail_probability, first >= 0)
            tail = 1.0
            for position in range(len(total)):
                tail -= others[position]
                exposures.tables[index, BIN_COUNT - position] = tail
            # Without smoothing, each exposure stays just below one of the table's steps. Beyond the slack, it is 1.
            table, keep = exposures.tables[index], blur / (1.0 + blur)
            for position in range(1, BIN_COUNT + 1):
                table[position] += keep * (table[position - 1] - table[position])
            value = 1.0
            for position in range(BIN_COUNT, -1, -1):
                table[position] = value = table[position] + keep * (value - table[position])
            risks[index].cost = _compute_cost(exposures, index, risks[index].exposure)
        for cluster in range(len(cluster_risks)):
            slope = 0.0
            for column in range(cluster_risks.shape[1]):
                index = first + cluster_risks[cluster, column]
                risk, distance = risks[index], risks[index].slack / 8
                lower_cost = _compute_cost(exposures, index, risk.exposure - distance)
                risk_slope = control.weight * control.scale * (risk.cost - lower_cost) / distance
                slope += 4.0 * risk_slope
                exposures.risk_factors[index - first, 0] = 1.0 - control.scale * risk.probability - risk_slope
            exposures.slopes[cluster] = max(exposures.slopes[cluster], slope)


@compile_inline
def advance_exposures(
    exposures: Exposures, cluster_risks: IndexArray, phase: Phase, elapsed: float, progress: float, temperature: float
) -> None:
    """Sharpen the tables, and move the weight toward the one at which the cooled placement's loss is at its limit."""
    control = exposures.control[0]
    allowance = phase.loss_allowance + _THERMAL_LOSS * temperature / phase.temperature_unit - _LOSS_MARGIN
    error = 1.0 + allowance - control.loss / control.loss_limit
    weight = control.weight * math.exp(min(0.2, max(-0.2, _WEIGHT_GAIN * elapsed * error)))
    control.weight = min(control.maximum_weight, max(control.maximum_weight / _WEIGHT_RANGE, weight))
    control.scale = 1.0 / (1.0 + _WEIGHT_SCALE * control.weight / control.maximum_weight)
    first, last, slope = _WALL_SLOPES
    blur = 0.0
    if phase.penalty > 0.0:
        slope, blur = first * (last / first) ** (progress * progress), _BLUR * BIN_COUNT * (1.0 - progress)
    control.wall_slope = slope * control.loss_limit / (control.weight * control.scale)
    _update_tables(exposures, cluster_risks, blur)


@compile_kernel
def load_exposures(exposures: Exposures, cluster_risks: IndexArray, clusters: IndexArray) -> None:
    """Recompute every exposure for the placement `clusters`."""
    for index in range(len(exposures.risks)):
        exposures.risks[index].exposure = 0.0
    for index in range(len(exposures.nodes)):
        exposures.nodes[index].columns = 0
    zero: Any = np.int64(0)
    for layer in range(TRIAL, COMMITTED - 1, -1):
        _trace_nodes(exposures, cluster_risks, clusters, zero, len(exposures.nodes), layer, layer)
    finish_changes(exposures, len(clusters) > 0)


@compile_kernel
def compute_shortfall(risks: np.ndarray, distribution: FloatArray) -> float:
    """Return the shortfall probability of one pipeline. `distribution` is zeroed scratch, and sets the resolution."""
    distribution[0] = survival = 1.0
    for index in range(len(risks)):
        risk = risks[index]
        if risk.exposure > risk.slack:
            survival *= 1.0 - risk.probability
        else:
            _convolve(distribution, risk.exposure / risk.slack, risk.probability, index < 0)
    total = 0.0
    for probability in distribution:
        total += probability
    return 1.0 - survival * total


def create_empty_state(forest: Forest) -> Exposures:
    """Return a state with no risks, of the same type as any other."""
    integers, floats, table = np.zeros(0, np.int64), np.zeros(0), np.zeros((0, 0))
    nodes, masks, risks = np.zeros(0, NODE), np.zeros((0, 0, 0), np.uint64), np.zeros(0, RISK)
    indices, control = np.zeros(0, np.uint32), np.zeros(16, CONTROL)[8:9]  # in its own cache line
    return Exposures(
        forest, nodes, masks, risks, indices, table, table, integers, integers, floats, floats, table, control
    )
