"""Chooses the one result that a subscriber delivers for each window. Performs no I/O and reads no clock.

Windows increase and commits never decrease. A result is one epoch's partial; candidates are never combined. A partial
that covers nothing is no result, but it supersedes its epoch's earlier ones, even those that arrive after it.

Ownership epochs continue the computation of the epoch that placed the operators, so candidates are told apart by
`Epoch.placement`. A result names the latest epoch of its placement that the subscriber had when it arrived.

The two epochs of a commit are equal candidates: the first complete one is delivered, or else the better one. Only a
provisional result of the standby epoch waits for the primary's until the release time.
"""

import math
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from pyroaring import BitMap

from ridethrough.model.data.result import OutputScope, PipelineView, Result
from ridethrough.model.data.summary import Provenance
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.messages import Partial, Stage

_NO_PROVENANCE = Provenance()


def _has_overlapping_inputs(scope: OutputScope, output: int) -> bool:
    """Whether a source has several paths to `output`, which is not an aggregate."""
    graph = scope.graph
    if output not in graph.specs:
        return False
    is_upstream = graph.find_upstream(output, np.ones(len(graph.levels), np.bool_))
    is_tree = np.diff(graph.input_offsets)[is_upstream].sum() < is_upstream.sum()
    return not (is_tree and graph.leaf_sizes[is_upstream].sum() == len(scope.sources))


@dataclass
class _Candidate:
    view: PipelineView
    partial: Partial
    scope: OutputScope
    has_overlap: bool
    schedule: WindowSchedule
    _converted: tuple[OutputScope, float] | None = field(default=None, init=False)  # caches `convert_coverage`

    @cached_property
    def coverage(self) -> float:
        return self.scope.compute_coverage(self.partial.summary.covered)

    @property
    def is_secondary(self) -> bool:
        return self.partial.operator >= self.view.deployment.operator_count

    @property
    def is_fallback(self) -> bool:
        """Whether it is delivered only if the primary epoch's result is missing or worse."""
        return self.is_secondary and self.provenance.is_provisional

    @property
    def is_final(self) -> bool:
        """Whether neither epoch of its commit can cover a further source."""
        if self.partial.stage != Stage.COMPLETE:
            return False
        if (
            not self.is_secondary
            and self.view.instances.get_secondary_instance(self.partial.operator) == self.partial.operator
        ):
            return True
        epoch, operators = self.view.record.epoch, self.view.deployment.operators
        is_shed, is_other_shed = (
            epoch.get_operator_slots(item)[operators] == UNASSIGNED
            for item in (self.is_secondary, not self.is_secondary)
        )
        return not (self.provenance.failed_operators or (is_shed & ~is_other_shed).any())

    @property
    def provenance(self) -> Provenance:
        return self.partial.summary.provenance or _NO_PROVENANCE

    def convert_coverage(self, scope: OutputScope) -> float:
        """Return the coverage by the sources and values of `scope`, which may be of another pipeline version."""
        if scope is self.scope:
            return self.coverage
        if self._converted is None or self._converted[0] is not scope:
            covered, names = self.partial.summary.covered, self.scope.catalog.source_names
            if names != scope.catalog.source_names:
                indices = scope.source_indices
                covered = BitMap([indices[names[index]] for index in covered if names[index] in indices])
            self._converted = scope, scope.compute_coverage(covered)
        return self._converted[1]

    def get_rank(self, scope: OutputScope) -> tuple[float, ...]:
        """Among equal candidates the oldest commit ranks highest, because delivering it excludes no other commit."""
        return (
            self.convert_coverage(scope),
            len(self.partial.summary.covered),
            self.has_coverage(1),
            not self.provenance.is_provisional,
            not self.is_fallback,
            -self.view.record.epoch.placement.number,
            not self.is_secondary,
        )

    def has_coverage(self, min_coverage: float) -> bool:
        # One of several overlapping inputs can cover every source while the others' findings are still missing.
        if self.partial.stage != Stage.COMPLETE and self.has_overlap:
            return False
        if min_coverage < 1:
            return self.coverage >= min_coverage
        return len(self.partial.summary.covered) == len(self.scope.sources)  # also waits for sources of value 0


class ResultSelector:
    _schedule: WindowSchedule  # of the graph of `_scope`

    def __init__(self, output: str, min_coverage: float) -> None:
        self._output = output
        self._min_coverage = min_coverage
        self._candidates: dict[int, dict[tuple[int, int], _Candidate]] = {}  # by window, then placement and instance
        self._last_window: int | None = None  # that overlaps a delivered result
        self._last_end_ms: int | None = None
        self._has_restarted_windows = False  # since the last result
        self._last_epoch = self._last_result_epoch = 0  # the first is the number of that result's placement
        self._min_deadline_ms = math.inf  # of the candidates since there were none
        self._state_start: int | None = None  # the latest that any delivered result had
        self._state_end: int | None = None  # of the last delivered result
        self._scope: OutputScope | None = None
        self._has_overlap = False

    def restart_windows(self, window_ms: int) -> None:
        """Continue with windows of another length, from the first that starts after the last result's."""
        self._candidates, self._has_restarted_windows = {}, True
        self._state_start = self._state_end = None
        if self._last_end_ms is not None:
            self._last_window = (self._last_end_ms - 1) // window_ms

    def add_candidate(self, view: PipelineView, window: int, partial: Partial) -> None:
        epoch = view.record.epoch.placement.number
        if epoch < self._last_epoch or (self._last_window is not None and window <= self._last_window):
            return
        self._min_deadline_ms = min(self._min_deadline_ms if self._candidates else math.inf, view.graph.deadline_ms)
        candidates, key = self._candidates.setdefault(window, {}), (epoch, partial.operator)
        if key not in candidates or candidates[key].partial.sequence < partial.sequence:
            scope = self._scope
            if scope is None or scope.graph is not view.graph or scope.catalog is not view.catalog:
                scope = self._scope = OutputScope(view.graph, view.catalog, self._output)
                self._schedule = WindowSchedule.from_graph(view.graph)
                self._has_overlap = _has_overlapping_inputs(scope, view.graph.outputs[self._output])
            candidates[key] = _Candidate(view, partial, scope, self._has_overlap, self._schedule)

    def collect_results(self, wall_time: float) -> tuple[list[Result], float]:
        """Return the results to deliver now, and the Unix time at which to call again."""
        results: list[Result] = []
        due = (math.inf, -math.inf)
        for window in sorted(self._candidates):
            best = self._select_candidate(window)
            if best is not None and best.partial.summary.covered:
                release_time = self._find_release_time(window, best)
                if wall_time < release_time and best.view.graph.deadline_ms > self._min_deadline_ms:
                    due = due if due[1] > window else self._find_next_due(window)
                    release_time = min(release_time, due[0])
                if wall_time < release_time:
                    return results, release_time
                results.append(self._create_result(window, best, wall_time))
            elif best is not None and best.schedule.is_window_open(window, wall_time):
                continue
            del self._candidates[window]
        return results, math.inf

    def _select_candidate(self, window: int) -> _Candidate | None:
        candidates = self._candidates[window]
        if (newest := max(candidates))[0] < self._last_epoch:
            return None
        if len(candidates) == 1:
            return candidates[newest]
        eligible = (candidate for (epoch, _), candidate in candidates.items() if epoch >= self._last_epoch)
        return max(eligible, key=lambda candidate: candidate.get_rank(candidates[newest].scope))

    def _find_next_due(self, window: int) -> tuple[float, float]:
        """Return the earliest release time among the later windows, whose deadline may be shorter, and that window."""
        later = ((other, self._select_candidate(other)) for other in self._candidates if other > window)
        schedules = {other: best.schedule for other, best in later if best and best.partial.summary.covered}
        self._min_deadline_ms = min((item.deadline_ms for item in schedules.values()), default=math.inf)
        times = ((schedule.get_release_time(other), other) for other, schedule in schedules.items())
        return min(times, default=(math.inf, math.inf))

    def _find_release_time(self, window: int, candidate: _Candidate) -> float:
        schedule, epoch = candidate.schedule, candidate.view.record.epoch
        # An epoch that has just shed operators may be the outcome of a false detection that the next one undoes.
        is_stable = epoch.placement.created_ms + schedule.deadline_ms < (window + 1) * schedule.window_ms
        if candidate.is_fallback or not (
            candidate.has_coverage(self._min_coverage) or (is_stable and candidate.is_final)
        ):
            return schedule.get_release_time(window)
        state_end = candidate.provenance.max_last_window
        if state_end is not None and self._state_end is not None and state_end < self._state_end:
            return schedule.get_release_time(window)  # the operator is evaluating it again, on the newer state
        if self._last_window is not None and window > self._last_window + 1 and not self._has_restarted_windows:
            return schedule.get_release_time(window - 1)  # a replay may still deliver that window
        return -math.inf

    def _create_result(self, window: int, candidate: _Candidate, wall_time: float) -> Result:
        view = candidate.view
        epoch, window_ms = view.record.epoch, view.graph.window_ms
        skipped_count = 0 if self._last_window is None else window - self._last_window - 1
        self._last_window, self._last_epoch = window, epoch.placement.number
        self._last_result_epoch = max(self._last_result_epoch, epoch.number)
        self._last_end_ms, self._has_restarted_windows = (window + 1) * window_ms, False
        slot = view.instances.slots.item(candidate.partial.operator)
        self._state_end, has_restarted = candidate.provenance.max_last_window, False
        if (start := candidate.provenance.start_window) is not None and (
            self._state_start is None or start > self._state_start
        ):
            self._state_start, has_restarted = start, self._state_start is not None
        return Result(
            pipeline=view.deployment.name,
            output=self._output,
            epoch=self._last_result_epoch - candidate.is_secondary,
            window_start_ms=window * window_ms,
            window_end_ms=(window + 1) * window_ms,
            coverage=candidate.coverage,
            latency_ms=wall_time * 1000 - (window + 1) * window_ms,
            skipped_windows=skipped_count,
            cluster=epoch.cluster_names[epoch.find_cluster(slot)],
            _summary=candidate.partial.summary,
            _view=view,
            _scope=candidate.scope,
            _has_restarted=has_restarted,
            _is_secondary=candidate.is_secondary,
        )
