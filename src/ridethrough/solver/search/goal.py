"""The objective of pipelines with a `target_coverage`: the least shortfall probability within a limit on the loss."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets
from ridethrough.solver.forest import build_forest
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, Problem, compute_flows
from ridethrough.solver.search import exposure

LOSS_FACTOR = 1.15  # on the least expected loss that the solver finds
_FACTOR_MARGIN = 0.01  # because that loss comes from a part of the time limit
_NODES_PER_OPERATOR = 8
_SAMPLING_MARGIN = 0.04  # of the slack, if the exposures come from sampled paths
_SCORING_BIN_COUNT = 1024
_MAXIMUM_WEIGHT = 8.0  # of a relative change of the probability, against the same relative change of the loss
_INITIAL_WEIGHT_SHARE = 0.3
_MINIMUM_GAIN = 0.03  # of the score, that justifies moving running operators; searches differ by about 0.02
_INCUMBENT_ALLOWANCE = 0.015  # because the least loss differs between searches
_EXCESS_WEIGHT = 10.0  # in a score, of the loss above its limit


def find_targeted_pipelines(problem: Problem, is_selected: BoolArray) -> IntArray:
    """Return the pipelines that have a `target_coverage` which their selected operators can meet."""
    pipelines: IntArray = np.flatnonzero(problem.target_coverages)
    if len(pipelines) == 0:
        return pipelines
    outputs, values = problem.first_outputs[pipelines], compute_flows(problem.topology, is_selected).input_values
    required = problem.target_coverages[pipelines] * problem.flows.input_values[outputs]
    return np.extract((values[outputs] >= required) & (values[outputs] > 0), pipelines)


class Assessment(NamedTuple):
    loss: float
    shortfall: float  # weighted by pipeline, and as if no two risks cut the same path
    exposures: FloatArray  # for each pipeline and risk
    excesses: FloatArray  # each exposure divided by the slack, minus 1


class ShortfallGoal:
    """Immutable, so threads share it. `least_loss_clusters` is the best placement by expected loss alone."""

    def __init__(self, problem: Problem, is_selected: BoolArray, least_loss_clusters: IntArray) -> None:
        self._problem, self._cluster_risks = problem, problem.cluster_risks.astype(np.uint32)
        self.pipelines = pipelines = find_targeted_pipelines(problem, is_selected)
        isolated = problem.isolate_first_outputs(pipelines)
        node_budget = _NODES_PER_OPERATOR * max(problem.operator_count, 500)
        self._forest = build_forest(isolated, is_selected, node_budget, create_random_state(0))
        self.values = isolated.flows.importances
        nodes, risk_count = self._forest.nodes, len(problem.risk_survivals)
        sums = np.cumsum(np.append(0.0, nodes["weight"]))
        ranks = np.searchsorted(problem.operator_offsets[pipelines], nodes["operator"], side="right") - 1
        self._nodes = np.zeros(len(nodes), exposure.NODE)
        self._nodes["weight"], self._nodes["first_risk"] = sums[nodes["end"]] - sums[:-1], ranks * risk_count
        slacks = np.bincount(ranks, nodes["weight"], len(pipelines)) - problem.target_coverages[pipelines]
        slacks = np.maximum(slacks, 0.0) * (1 - _SAMPLING_MARGIN * self._forest.is_sampled)
        self.probabilities = np.tile(1.0 - problem.risk_survivals, len(pipelines))
        self._risks = np.zeros(len(self.probabilities), exposure.RISK)
        self._risks["probability"], self._risks["slack"] = self.probabilities, np.repeat(slacks + 1e-12, risk_count)
        self._risks["share"] = np.repeat(problem.pipeline_weights[pipelines], risk_count)
        clusters, columns = np.nonzero(problem.cluster_risks[:, 1:] != problem.padding_risk)
        domains = problem.cluster_risks[clusters, columns + 1]
        owners, nested = np.append(clusters, domains), np.append(domains, clusters)
        self._nested = compute_offsets(np.bincount(owners, minlength=risk_count)), nested[np.argsort(owners)]

        self.loss_limit = self.weight = 0.0
        self.least_loss_clusters = least_loss_clusters
        self.baseline = self.assess_placement(least_loss_clusters)
        self.loss_scale = max(1e-12, self.baseline.loss - (1.0 - compute_live_value(problem, is_selected)))
        self.loss_limit = self.baseline.loss + (LOSS_FACTOR - _FACTOR_MARGIN - 1.0) * self.loss_scale
        self.weight = _MAXIMUM_WEIGHT * self.loss_scale / max(1e-12, self.baseline.shortfall)

    def create_state(self) -> exposure.Exposures:
        row_count, risk_count = int(self._forest.nodes["row"].max(initial=0)) + 1, len(self._problem.risk_survivals)
        control = np.zeros(1, exposure.CONTROL)
        control["weight"], control["maximum_weight"] = _INITIAL_WEIGHT_SHARE * self.weight, self.weight
        control["loss_limit"] = self.loss_limit
        return exposure.Exposures(
            self._forest,
            self._nodes.copy(),
            np.zeros((2, row_count, risk_count // 64 + 1), np.uint64),
            self._risks.copy(),
            np.zeros(len(self._risks), np.uint32),
            np.zeros((len(self._risks), exposure.BIN_COUNT + 1)),
            np.zeros((2, exposure.BIN_COUNT + 1)),
            *self._nested,
            self.values,
            np.zeros(self._problem.cluster_count),
            np.ones((risk_count, 2)),
            control,
        )

    def assess_placement(self, clusters: IntArray) -> Assessment:
        state = self.create_state()
        exposure.load_exposures(state, self._cluster_risks, np.maximum(clusters, 0).astype(np.uint32))
        shortfall = sum(
            float(risks["share"][0]) * exposure.compute_shortfall(risks, np.zeros(_SCORING_BIN_COUNT))
            for risks in state.risks.reshape(len(self.pipelines), -1)
        )
        excesses = state.risks["exposure"] / state.risks["slack"] - 1.0
        return Assessment(compute_expected_loss(self._problem, clusters), shortfall, state.risks["exposure"], excesses)

    def compute_score(self, assessment: Assessment, loss_allowance: float = 0.0) -> float:
        """Return the objective in units of expected loss, with a penalty on the loss above the limit."""
        excess = max(0.0, assessment.loss - self.loss_limit * (1.0 + loss_allowance))
        return assessment.loss + self.weight * assessment.shortfall + _EXCESS_WEIGHT * excess

    def is_improvement(self, incumbent: Assessment, candidate: Assessment) -> bool:
        """Return whether `candidate` justifies moving running operators."""
        incumbent_limit = self.loss_limit + _INCUMBENT_ALLOWANCE * self.loss_scale
        if incumbent.loss > incumbent_limit:
            return candidate.loss < incumbent.loss - _FACTOR_MARGIN * self.loss_scale
        score = incumbent.loss + self.weight * incumbent.shortfall
        minimum_gain = _MINIMUM_GAIN * (self.loss_scale + self.weight * incumbent.shortfall)
        return candidate.loss <= incumbent_limit and self.compute_score(candidate) < score - minimum_gain

    def find_output_risks(self, clusters: IntArray) -> BoolArray:
        """Return the risks that take down each pipeline's first output itself, which must be conceded."""
        problem = self._problem
        is_member = np.zeros((len(self.pipelines), len(problem.risk_survivals)), bool)
        np.put_along_axis(is_member, problem.cluster_risks[clusters[problem.first_outputs[self.pipelines]]], True, 1)
        return is_member.ravel()


def compute_failure_costs(problem: Problem, clusters: IntArray) -> FloatArray:
    """Return about how much the objective would fall if each operator survived the failure of its cluster.

    With a `target_coverage`, a risk above the slack causes a shortfall, which is divided over the value that it cuts.
    """
    costs: FloatArray = problem.flows.importances * problem.cluster_hazards[clusters]
    if len(find_targeted_pipelines(problem, clusters != SHED)):
        goal = ShortfallGoal(problem, clusters != SHED, clusters)
        rates = goal.probabilities * (goal.baseline.excesses > 0) / np.maximum(goal.baseline.exposures, 1e-12)
        for pipeline, row in zip(goal.pipelines, rates.reshape(len(goal.pipelines), -1), strict=True):
            members = slice(*problem.operator_offsets[pipeline : pipeline + 2])
            cluster_rates = goal.weight * problem.pipeline_weights[pipeline] * row[problem.cluster_risks].sum(axis=1)
            costs[members] += goal.values[members] * cluster_rates[clusters[members]]
    return costs
