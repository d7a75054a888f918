"""The operator that holds the states of a pipeline's alarms. See journal/alarms.md.

1. A window is *usable* for an alarm if its output has the statistic and `min_coverage`.
2. A *run* is a series of usable windows that agree on the condition. It sets the state once it spans `for_ms`.
3. Up to `MAX_GAP_MS` of other windows change nothing. A longer gap ends the run, and is `unknown` from its start.
4. After a gap, a window that agrees with the earlier state resumes it, with its `since_ms`.
"""

import math

import msgspec
from msgspec.structs import replace
from pyroaring import FrozenBitMap

from ridethrough.model.alarms import decode_parameters
from ridethrough.model.analytics import decode_runs
from ridethrough.model.arrays import FloatArray
from ridethrough.model.data.alarms import AlarmChange, AlarmReport, AlarmState
from ridethrough.model.data.result import compute_coverage, convert_bitmap, convert_sources
from ridethrough.model.pipeline import Alarm
from ridethrough.operators.interface import OperatorContext, OperatorWindow

MAX_GAP_MS = 2000  # longer than a failover, which can lose short windows
RETAINED_CHANGE_COUNT, RETAINED_CHANGE_MS = 256, 3_600_000  # for a gateway that has missed reports


class _Progress(msgspec.Struct, array_like=True, gc=False):
    """The state of one alarm."""

    current: AlarmChange
    last_known: AlarmChange  # the latest change that a run has caused
    usable_end_ms: int = 0
    run_state: AlarmState = "unknown"
    run_start_ms: int = 0

    def skip_windows(self, until_ms: int, window_ms: int, changes: list[AlarmChange]) -> None:
        """Record that no further window that ends by `until_ms` is usable."""
        if until_ms - self.usable_end_ms > MAX_GAP_MS:
            self.run_state = "unknown"
            if self.current.state != "unknown":
                end_ms = self.usable_end_ms + window_ms
                self.current = AlarmChange(self.current.alarm, "unknown", end_ms, end_ms)
                changes.append(self.current)

    def add_window(
        self, state: AlarmState, start_ms: int, end_ms: int, for_ms: int, changes: list[AlarmChange]
    ) -> None:
        self.usable_end_ms = end_ms
        if state != self.run_state:
            self.run_state, self.run_start_ms = state, start_ms
        if state != self.last_known.state and end_ms - self.run_start_ms >= for_ms:
            self.last_known = AlarmChange(self.current.alarm, state, end_ms, end_ms)
        if state == self.last_known.state != self.current.state:
            self.current = replace(self.last_known, window_end_ms=end_ms)
            changes.append(self.current)


class _State(msgspec.Struct, array_like=True):
    alarms: list[Alarm]
    progress: list[_Progress]
    changes: list[AlarmChange]


class _Scope:
    def __init__(self, source_runs: list[int], source_values: FloatArray) -> None:
        self._sources = FrozenBitMap(convert_sources(decode_runs(source_runs)))
        self._values = source_values
        self._total_value = float(source_values[convert_bitmap(self._sources)].sum())

    def compute_coverage(self, covered: FrozenBitMap) -> float:
        return compute_coverage(self._sources, covered, self._values, self._total_value)


class AlarmOperator:
    def __init__(self, context: OperatorContext) -> None:
        parameters = decode_parameters(context.parameters)
        values = parameters.decode_source_values()
        self._alarms, self._deadline_ms, self._window_ms = parameters.alarms, parameters.deadline_ms, context.window_ms
        self._scopes = {name: _Scope(runs, values) for name, runs in parameters.source_runs.items()}
        # The host commits a window at its deadline, so an evaluation's state has the windows up to this long before it.
        self._lag_ms = math.ceil(self._deadline_ms / self._window_ms) * self._window_ms
        self._progress = [_Progress(AlarmChange(alarm.name), AlarmChange(alarm.name)) for alarm in self._alarms]
        self._changes: list[AlarmChange] = []

    def evaluate_window(self, window: OperatorWindow) -> AlarmReport:
        """The report includes `window` only if no earlier window can still be added to the state."""
        states, end_ms = self._classify_window(window), window.window_start_ms + self._window_ms
        progress, changes = [replace(item) for item in self._progress], self._changes.copy()
        if self._lag_ms == self._window_ms:
            self._apply_window(progress, changes, states, window.window_start_ms)
        else:
            for item in progress:
                item.skip_windows(end_ms - self._lag_ms, self._window_ms, changes)
        gap_starts = (
            item.usable_end_ms if state == "unknown" else end_ms for item, state in zip(progress, states, strict=True)
        )
        return AlarmReport(
            end_ms,
            end_ms + MAX_GAP_MS + self._lag_ms + self._deadline_ms,
            [item.current for item in progress],
            [start_ms + self._window_ms for start_ms in gap_starts],
            changes,
            0 if self._lag_ms == self._window_ms else self._lag_ms,
        )

    def commit_window(self, window: OperatorWindow) -> None:
        changes, oldest_ms = self._changes, window.window_start_ms - RETAINED_CHANGE_MS
        self._apply_window(self._progress, changes, self._classify_window(window), window.window_start_ms)
        # Every change stays until a report has had it, however many alarms change together.
        unreported_ms = window.window_start_ms - 2 * MAX_GAP_MS - 2 * self._lag_ms
        while changes and (changes[0].window_end_ms or 0) < (
            unreported_ms if len(changes) > RETAINED_CHANGE_COUNT else min(oldest_ms, unreported_ms)
        ):
            del changes[0]

    def encode_state(self) -> bytes:
        return msgspec.msgpack.encode(_State(list(self._alarms), self._progress, self._changes))

    def restore_state(self, state: bytes) -> None:
        """After an update, an alarm keeps the state of its name. If its definition has changed, its run restarts."""
        stored = msgspec.msgpack.decode(state, type=_State)
        by_name = {alarm.name: (alarm, item) for alarm, item in zip(stored.alarms, stored.progress, strict=True)}
        for index, alarm in enumerate(self._alarms):
            initial = _Progress(AlarmChange(alarm.name), AlarmChange(alarm.name))
            previous, item = by_name.get(alarm.name, (alarm, initial))
            self._progress[index] = item if previous == alarm else replace(item, run_state="unknown")
        names = {alarm.name for alarm in self._alarms}
        self._changes = [change for change in stored.changes if change.alarm in names]

    def _classify_window(self, window: OperatorWindow) -> list[AlarmState]:
        """Return whether each alarm's condition holds, or `unknown` if the window is not usable for it."""
        coverages = {name: self._scopes[name].compute_coverage(item.covered) for name, item in window.inputs.items()}
        states: list[AlarmState] = []
        for alarm in self._alarms:
            is_covered = coverages.get(alarm.output, -1) >= alarm.min_coverage
            statistics = window.inputs[alarm.output].metrics.get(alarm.metric or "") if is_covered else None
            value = getattr(statistics, alarm.statistic, None)
            if value is None or math.isnan(value):
                states.append("unknown")
            else:
                is_below = alarm.below is not None and value < alarm.below
                states.append("active" if is_below or (alarm.above is not None and value > alarm.above) else "clear")
        return states

    def _apply_window(
        self, progress: list[_Progress], changes: list[AlarmChange], states: list[AlarmState], start_ms: int
    ) -> None:
        end_ms = start_ms + self._window_ms
        for alarm, item, state in zip(self._alarms, progress, states, strict=True):
            item.skip_windows(end_ms if state == "unknown" else start_ms, self._window_ms, changes)
            if state != "unknown":
                item.add_window(state, start_ms, end_ms, alarm.for_ms, changes)
