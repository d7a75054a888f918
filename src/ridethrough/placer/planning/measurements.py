"""What the workers report about operators, and the demands that follow from it. Performs no I/O and reads no clock.

A demand changes only when every sample of a period lies outside a band around it, so noise moves no operator.
See journal/machine-resources.md.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from ridethrough.model.reports.operator_report import (
    REPORT_INTERVAL,
    OperatorKey,
    OperatorPhase,
    OperatorReport,
    OperatorRole,
)
from ridethrough.model.resources import CPU, MEASURED_RESOURCES, MEMORY, SCALE, select_memory
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.replicas import PRIMARY, STANDBY, Replicas
from ridethrough.placer.planning.state_reports import StateReports
from ridethrough.transport.messages import OperatorReports

# How many consecutive samples must lie beyond which factor of the demand.
INCREASE_SAMPLE_COUNT, INCREASE_FACTOR = 15, 1.05
SURGE_SAMPLE_COUNT, SURGE_FACTOR = 3, 1.5
DECREASE_SAMPLE_COUNT, DECREASE_FACTOR = 30, 0.9
RESOLUTIONS = {CPU: 0.002, MEMORY: 2.0}  # smaller differences are ignored
# New demands are worth an epoch if they shift a worker's load by this share of its capacity, or if one of them doubles
# by the smaller share.
MIN_LOAD_SHIFT, MIN_DOUBLING_SHIFT = 0.05, 0.01
MEMORY_STEP_MIB = 0.5  # memory that grows by less in `MAX_SETTLING_SECONDS` is taken for constant
MAX_SETTLING_SECONDS = 600.0
MAX_SAMPLE = 1e9
COLD_START_SECONDS = 1.0  # beyond loading: starting a process and restoring a state cost about a window


class _MemoryTrend(NamedTuple):
    """Separates one process's need from a leak: growth counts once it has stopped for as long as it has lasted."""

    process: tuple[int, int]  # its worker's incarnation and its restart count
    start_time: float
    growth_time: float  # when it last exceeded `peak`
    peak: float
    settled: float  # the most that counts

    def add_sample(self, amount: float, now: float) -> "_MemoryTrend":
        if amount > self.peak + MEMORY_STEP_MIB:
            return self._replace(growth_time=now, peak=amount)
        growth_seconds = max(self.growth_time - self.start_time, SURGE_SAMPLE_COUNT * REPORT_INTERVAL)
        is_settled = now - self.growth_time >= min(growth_seconds, MAX_SETTLING_SECONDS)
        return self._replace(settled=self.peak) if is_settled else self


class _History(NamedTuple):
    sample_time: float
    samples: dict[str, tuple[float, ...]]  # by resource
    report: OperatorReport
    memory: _MemoryTrend | None


@dataclass(frozen=True, eq=False)
class ReplicaDemands:
    """Machine resources, with one row for each operator. See `Epoch.machine_demands`."""

    primary: IntArray
    warm: IntArray
    cold: IntArray
    learner: IntArray

    def is_significant(self, previous: "ReplicaDemands", replicas: Replicas, capacities: IntArray) -> bool:
        """Return whether the change from `previous` is worth an epoch. `capacities` has one row for each slot."""
        slots, shifts = replicas.slots[PRIMARY], np.abs(self.primary - previous.primary)
        standby_shifts = np.where(replicas.is_warm[:, None], self.warm - previous.warm, self.cold - previous.cold)
        load_shifts = sum_by_index(slots, shifts, len(capacities))
        load_shifts += sum_by_index(replicas.slots[STANDBY], np.abs(standby_shifts), len(capacities))
        is_doubled = (self.primary >= 2 * previous.primary) & (shifts > MIN_DOUBLING_SHIFT * capacities[slots])
        return bool(is_doubled.any() or (load_shifts > MIN_LOAD_SHIFT * capacities).any())


@dataclass(frozen=True, eq=False)
class Measurements:
    """A snapshot that a solver thread may read."""

    histories: dict[tuple[OperatorKey, OperatorRole], _History]
    round_trip: float = 0.0  # from this placer to a typical worker, which stands for that between any two clusters

    def get_report(self, key: OperatorKey) -> OperatorReport | None:
        """Return the latest sampled report of the operator's primary."""
        history = self.histories.get((key, OperatorRole.PRIMARY))
        return history.report if history else None

    def _get_samples(self, key: OperatorKey, resource: str, role: OperatorRole) -> tuple[float, ...]:
        history = self.histories.get((key, role))
        return history.samples[resource] if history else ()

    def compute_start_seconds(self, specification: Specification) -> FloatArray:
        """Return the time that each operator takes to start. It is 0 for an aggregate."""
        seconds = np.zeros(len(specification.units))
        for operator, key in specification.operator_keys.items():
            report = self.get_report(key)
            seconds[operator] = COLD_START_SECONDS + (report.load_seconds if report else 0.0)
        return seconds

    def adjust_demands(
        self,
        specification: Specification,
        demands: ReplicaDemands,
        limits: IntArray,
        surge_count: int = SURGE_SAMPLE_COUNT,
    ) -> ReplicaDemands:
        """Return `demands` after the sustained changes of use. None exceeds its row of `limits`, a whole machine."""
        primary, warm, cold = demands.primary.copy(), demands.warm.copy(), demands.cold.copy()
        problem = specification.problem
        for column, resource in enumerate(problem.resource_names):
            for operator, key in specification.operator_keys.items() if resource in MEASURED_RESOURCES else ():
                cell, samples = (operator, column), self._get_samples(key, resource, OperatorRole.PRIMARY)
                primary[cell] = _follow_samples(primary.item(cell), samples, resource, surge_count)
                if resource == CPU:
                    samples = self._get_samples(key, CPU, OperatorRole.STANDBY)
                    warm[cell] = _follow_samples(warm.item(cell), samples, CPU, INCREASE_SAMPLE_COUNT)
                elif report := self.get_report(key):
                    samples = (report.state_bytes / 2**20,) * DECREASE_SAMPLE_COUNT
                    cold[cell] = _follow_samples(cold.item(cell), samples, MEMORY, 1)
        primary = np.maximum(np.minimum(primary, limits), problem.machine_demands)
        return _limit_standby_demands(problem.resource_names, primary, warm, cold)


NO_MEASUREMENTS = Measurements({})


def _follow_samples(demand: int, samples: tuple[float, ...], resource: str, surge_count: int) -> int:
    amount, resolution = demand / SCALE, RESOLUTIONS[resource]
    for count, factor in ((surge_count, SURGE_FACTOR), (INCREASE_SAMPLE_COUNT, INCREASE_FACTOR)):
        if len(samples) >= count and min(samples[-count:]) > factor * amount + resolution:
            return round(sorted(samples[-count:])[count // 2] * SCALE)
    if len(samples) >= DECREASE_SAMPLE_COUNT and max(samples) < DECREASE_FACTOR * amount - resolution:
        return round(max(samples) * SCALE)
    return demand


def _limit_standby_demands(names: tuple[str, ...], primary: IntArray, warm: IntArray, cold: IntArray) -> ReplicaDemands:
    memory = select_memory(primary, names)
    return ReplicaDemands(primary, np.clip(warm, memory, primary), np.minimum(cold, primary), memory)


def inherit_demands(
    base: State | None, specification: Specification, operator_mapping: IntArray, is_same_kind: BoolArray
) -> ReplicaDemands:
    """Return the declared demands of `specification`, raised to the measured ones that `base` records."""
    names, declared = specification.problem.resource_names, specification.problem.machine_demands
    inherited = np.zeros((3, *declared.shape), np.int64)
    if base is not None:
        epoch, rows = base.epoch, operator_mapping[is_same_kind]
        tables = (epoch.machine_demands, epoch.warm_demands, epoch.cold_demands)
        previous = np.array([epoch.unflatten_resources(table, len(epoch.operator_slots)) for table in tables])
        previous[0] *= previous[0] > base.specification.problem.machine_demands
        for name in set(names).intersection(epoch.resource_names):
            inherited[:, is_same_kind, names.index(name)] = previous[:, rows, epoch.resource_names.index(name)]
    return _limit_standby_demands(names, np.maximum(declared, inherited[0]), inherited[1], inherited[2])


def _extend_history(history: _History | None, report: OperatorReport, incarnation: int, now: float) -> _History:
    cpu_samples, memory_samples = (history.samples[CPU], history.samples[MEMORY]) if history else ((), ())
    trend, amount, process = history.memory if history else None, report.memory_mib, (incarnation, report.restart_count)
    if report.phase is not OperatorPhase.READY or amount is None or not 0 <= amount < MAX_SAMPLE:
        amount = None
    elif trend is None or trend.process != process:
        trend = _MemoryTrend(process, now, now, amount, amount)
    if history is not None and now < history.sample_time + REPORT_INTERVAL / 2:
        return history._replace(memory=trend)  # a burst of phase changes is no sustained use
    if report.cpu is not None and 0 <= report.cpu < MAX_SAMPLE:
        cpu_samples = (*cpu_samples, report.cpu)[-DECREASE_SAMPLE_COUNT:]
    if trend is not None and amount is not None:
        trend = trend.add_sample(amount, now)
        memory_samples = (*memory_samples, min(amount, trend.settled))[-DECREASE_SAMPLE_COUNT:]
    return _History(now, {CPU: cpu_samples, MEMORY: memory_samples}, report, trend)


class ReportTable:
    """The latest report of each replica, and the recent samples of each operator's use."""

    def __init__(self) -> None:
        self.round_trip = 0.0  # see `Measurements`
        self._reports: dict[int, tuple[int, dict[OperatorKey, OperatorReport]]] = {}  # by incarnation, with the epoch
        self._histories: dict[tuple[OperatorKey, OperatorRole], _History] = {}
        self._stateful_keys: set[OperatorKey] = set()

    def record_reports(self, message: OperatorReports, state: State | None, now: float) -> None:
        """A sample counts only if `state` assigns that replica to the sender."""
        reports = {(report.pipeline, report.operator): report for report in message.operators}
        self._reports[message.incarnation] = (message.epoch, reports)
        self._stateful_keys.update(key for key, report in reports.items() if report.is_stateful and report.holds_state)
        if state is None or (slot := state.epoch.find_slot(message.incarnation)) is None:
            return
        for key, report in reports.items():
            operator = state.specification.operator_indices.get(key)
            replica = None if operator is None else state.epoch.find_replica(operator, slot)
            if replica is not None and replica.role is report.role:
                history = self._histories.get((key, report.role))
                self._histories[key, report.role] = _extend_history(history, report, message.incarnation, now)

    def is_preparing(self) -> bool:
        """Return whether a replica other than a primary, or a staged version, is loading."""
        return any(
            (report.phase is OperatorPhase.STARTING and report.role is not OperatorRole.PRIMARY)
            or (report.phase is not OperatorPhase.FAILING and not (report.is_update_ready or report.update_error))
            for _, reports in self._reports.values()
            for report in reports.values()
        )

    def find_report(self, incarnation: int, key: OperatorKey, min_epoch: int = 0) -> OperatorReport | None:
        epoch, reports = self._reports.get(incarnation, (0, {}))
        return reports.get(key) if epoch >= min_epoch else None

    def get_state_reports(self) -> StateReports:
        return StateReports(self._reports.copy(), frozenset(self._stateful_keys))

    def remove_obsolete(self, incarnations: Collection[int], keys: Collection[OperatorKey]) -> None:
        self._reports = {key: value for key, value in self._reports.items() if key in incarnations}
        self._histories = {key: value for key, value in self._histories.items() if key[0] in keys}
        self._stateful_keys.intersection_update(keys)

    def get_measurements(self) -> Measurements:
        return Measurements(self._histories.copy(), self.round_trip)
