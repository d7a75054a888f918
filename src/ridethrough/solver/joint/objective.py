"""What the joint search minimizes. journal/joint-solver.md has the effect of each price."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.joint.deadlines import Deadlines
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, list_edges
from ridethrough.solver.joint.scoring import ScenarioLosses
from ridethrough.solver.problem import Problem

# A price is in units of worst-case loss.
_OWN_LOSS_PRICE = 0.1  # of each epoch's mean loss alone, which counts when a second failure hits the other epoch
_EDGE_PRICE = 0.01  # if every edge of one epoch is between two clusters
_MOVE_PRICES = (0.3, 0.02)  # of moving every operator of the primary, and of starting every copy of the standby
# The worst case is that of the first output's loss, blended with this share of all outputs' weighted loss.
ALL_OUTPUTS_SHARE = 0.5


class PairCost(NamedTuple):
    late_count: int  # pipelines with a path that misses the deadline
    loss: float


class PairObjective:
    """The worst case, plus the mean loss over single failures by probability, plus late value and the prices above."""

    def __init__(
        self,
        problem: Problem,
        capacities: IntArray,
        is_placed: BoolArray,
        deadlines: Deadlines | None,
        previous: IntArray | None,
        ingestion_losses: FloatArray | None = None,
    ) -> None:
        """`ingestion_losses[pipeline, risk]` is the share of the sources that the risk takes from both epochs."""
        shape = len(problem.first_outputs), problem.padding_risk + 1
        self.ingestion_losses = np.zeros(shape) if ingestion_losses is None else ingestion_losses
        self.problem, self.capacities, self.is_placed, self.deadlines = problem, capacities, is_placed, deadlines
        self._inputs, self._consumers = list_edges(problem, is_placed)
        self.edge_price = _EDGE_PRICE / max(1, len(self._inputs))
        self.has_previous = previous is not None
        self.previous = np.zeros((2, problem.operator_count), np.int64) if previous is None else previous
        self.move_prices = np.outer(_MOVE_PRICES, problem.move_weights * self.has_previous / problem.operator_count)
        is_possible = np.isin(np.arange(problem.padding_risk + 1), problem.cluster_risks[capacities > 0])
        probabilities = (1 - problem.risk_survivals) * is_possible
        self._risk_weights = probabilities / max(probabilities.sum(), 1e-300)

    def compute_risk_prices(self, sides: IntArray) -> FloatArray:
        """Return, as `[epoch, risk]`, the price of losing all value."""
        prices: FloatArray = (np.equal.outer((PRIMARY, STANDBY), sides) + _OWN_LOSS_PRICE) * self._risk_weights
        return prices

    def compute_cost(self, pair: IntArray, losses: ScenarioLosses) -> PairCost:
        """`losses` is from `compute_risk_losses`."""
        mean_losses = (losses.pair + _OWN_LOSS_PRICE * losses.epochs.sum(axis=0)) @ self._risk_weights
        blended = (1 - ALL_OUTPUTS_SHARE) * losses.first_outputs.min(axis=0) + ALL_OUTPUTS_SHARE * losses.pair
        loss = self.problem.pipeline_weights @ ((blended + self.ingestion_losses).max(axis=1) + mean_losses)
        loss += self.edge_price * np.count_nonzero(pair[:, self._inputs] != pair[:, self._consumers])
        loss += (self.move_prices * find_moves(self.previous, pair)).sum()
        if self.deadlines is None:
            return PairCost(0, float(loss))
        is_late = self.deadlines.find_late(pair)
        loss += (is_late @ (self.problem.flows.importances * self.problem.is_leaf)).mean()
        late_count = np.logical_or.reduceat(is_late.any(axis=0), self.problem.operator_offsets[:-1]).sum()
        return PairCost(int(late_count), float(loss))


def find_moves(previous: IntArray, pair: IntArray) -> BoolArray:
    """Return, as `[epoch, operator]`, where `pair` needs a cluster that `previous` does not have in that epoch."""
    is_moved: BoolArray = pair != previous
    is_moved[STANDBY] &= pair[STANDBY] != pair[PRIMARY]
    return is_moved
