"""Chooses the one result that a subscriber delivers for each window. Performs no I/O and reads no clock.

Windows increase and epochs never decrease. A result is one epoch's partial; candidates are never combined. A partial
that covers nothing is no result, but it supersedes its epoch's earlier ones, even those that arrive after it.
"""

import math
from dataclasses import dataclass
from functools import cached_property

from ridethrough.model.data.result import OutputScope, PipelineView, Result
from ridethrough.model.data.summary import Provenance
from ridethrough.transport.messages import Partial, Stage

_NO_PROVENANCE = Provenance()


@dataclass
class _Candidate:
    view: PipelineView
    partial: Partial
    scope: OutputScope

    @cached_property
    def coverage(self) -> float:
        return self.scope.compute_coverage(self.partial.summary.covered)

    @property
    def provenance(self) -> Provenance:
        return self.partial.summary.provenance or _NO_PROVENANCE

    def get_rank(self) -> tuple[float, int, bool, int]:
        """Among equal candidates the oldest epoch ranks highest, because delivering it excludes no other epoch."""
        return (
            self.coverage,
            len(self.partial.summary.covered),
            not self.provenance.is_provisional,
            -self.view.record.epoch.number,
        )

    def has_coverage(self, min_coverage: float) -> bool:
        if min_coverage < 1:
            return self.coverage >= min_coverage
        return len(self.partial.summary.covered) == len(self.scope.sources)  # also waits for sources of value 0


class ResultSelector:
    def __init__(self, output: str, min_coverage: float) -> None:
        self._output = output
        self._min_coverage = min_coverage
        self._candidates: dict[int, dict[int, _Candidate]] = {}  # by window, then epoch
        self._last_window: int | None = None
        self._last_epoch = 0
        self._state_start: int | None = None  # the latest that any delivered result had
        self._state_end: int | None = None  # of the last delivered result
        self._scope: OutputScope | None = None

    def add_candidate(self, view: PipelineView, window: int, partial: Partial) -> None:
        epoch = view.record.epoch.number
        if epoch < self._last_epoch or (self._last_window is not None and window <= self._last_window):
            return
        candidates = self._candidates.setdefault(window, {})
        if epoch not in candidates or candidates[epoch].partial.sequence < partial.sequence:
            scope = self._scope
            if scope is None or scope.layout is not view.layout or scope.catalog is not view.catalog:
                scope = self._scope = OutputScope(view.layout, view.catalog, self._output)
            candidates[epoch] = _Candidate(view, partial, scope)

    def collect_results(self, wall_time: float) -> tuple[list[Result], float]:
        """Return the results to deliver now, and the Unix time at which to call again."""
        results: list[Result] = []
        for window in sorted(self._candidates):
            candidates = [value for epoch, value in self._candidates[window].items() if epoch >= self._last_epoch]
            best = candidates[0] if len(candidates) == 1 else max(candidates, key=_Candidate.get_rank, default=None)
            if best is not None and best.partial.summary.covered:
                release_time = self._find_release_time(window, best)
                if wall_time < release_time:
                    return results, release_time
                results.append(self._create_result(window, best, wall_time))
            elif best is not None and best.view.layout.is_window_open(window, wall_time):
                continue
            del self._candidates[window]
        return results, math.inf

    def _find_release_time(self, window: int, candidate: _Candidate) -> float:
        layout, epoch = candidate.view.layout, candidate.view.record.epoch
        # An epoch that has just shed operators may be the outcome of a false detection that the next one undoes.
        is_stable = epoch.created_ms + layout.deadline_ms < (window + 1) * layout.window_ms
        if not candidate.has_coverage(self._min_coverage) and not (
            candidate.partial.stage == Stage.COMPLETE and is_stable
        ):
            return layout.get_release_time(window)
        state_end = candidate.provenance.max_last_window
        if state_end is not None and self._state_end is not None and state_end < self._state_end:
            return layout.get_release_time(window)  # the operator is evaluating it again, on the newer state
        if self._last_window is not None and window > self._last_window + 1:
            return layout.get_release_time(window - 1)  # a replay may still deliver the previous window
        return -math.inf

    def _create_result(self, window: int, candidate: _Candidate, wall_time: float) -> Result:
        view = candidate.view
        epoch, window_ms = view.record.epoch, view.layout.window_ms
        skipped_count = 0 if self._last_window is None else window - self._last_window - 1
        self._last_window, self._last_epoch = window, epoch.number
        slot = epoch.operator_slots.item(view.deployment.operator_offset + candidate.partial.operator)
        self._state_end, has_restarted = candidate.provenance.max_last_window, False
        if (start := candidate.provenance.start_window) is not None and (
            self._state_start is None or start > self._state_start
        ):
            self._state_start, has_restarted = start, self._state_start is not None
        return Result(
            pipeline=view.deployment.name,
            output=self._output,
            epoch=epoch.number,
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
        )
