"""Merges what the hosts of a run have written, and checks it."""

import itertools
import math
from collections import defaultdict
from pathlib import Path

import msgspec

from ridethrough.model.epoch import UNASSIGNED, decode_epoch
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.scenario import Action
from ridethrough.testbed.cpu_usage import HostUsage
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.records import EpochObserved, PipelineDefined, Record
from ridethrough.testbed.history.report import FaultReport, Report, Violation, WindowPoint
from ridethrough.testbed.trace.files import read_traces
from ridethrough.testbed.trace.phases import Phases, RepairEpoch, compute_phases, merge_usages

SUMMARY_SUFFIX = ".run.json"


class Step(msgspec.Struct, frozen=True):
    """An event of the timeline, as it was applied."""

    index: int  # in order of application
    action: Action
    targets: list[str]  # with dynamic targets resolved
    time: float  # Unix seconds
    duration_seconds: float  # from the first process to the last, or until an admin request returned
    error: str | None = None


class HostSummary(msgspec.Struct):
    host_index: int
    start_time: float
    end_time: float
    steps: list[Step] = []
    failures: list[Violation] = []  # faults that could not be injected, and processes that exited without one
    usage: HostUsage | None = None  # before the first fault


class LossEpisode(msgspec.Struct, frozen=True):
    """Consecutive windows whose on-time coverage was below the offered coverage, whatever the cause."""

    first_window_end_ms: int
    window_count: int
    min_coverage: float
    lost_coverage_seconds: float


class EpochSummary(msgspec.Struct, frozen=True):
    number: int
    cause: str
    detected_ms: int | None
    observed_ms: int  # when a subscriber first received it
    down_worker_count: int
    shed_count: int


class ScenarioReport(Report, kw_only=True):
    start_time: float
    host_count: int  # whose files are present
    cores: dict[str, float] = msgspec.field(default_factory=dict)  # mean use before the first fault, by process kind
    steps: list[Step]
    loss_episodes: list[LossEpisode]
    epochs: list[EpochSummary]
    phases: Phases | None = None  # of a traced run


def check_run(history_directory: Path) -> ScenarioReport:
    """Check the histories of every host under `history_directory`."""
    records = read_history(history_directory)
    summaries = read_summaries(history_directory)
    start_times = sorted({summary.start_time for summary in summaries})
    if len(start_times) != 1:
        raise InvalidInputError(f"{history_directory}: expected the files of one run, found start times {start_times}")
    host_count, end_time = len({item.host_index for item in summaries}), max(item.end_time for item in summaries)
    report = check_history(records, start_times[0], end_time, allows_external_faults=host_count > 1)
    report.violations += [failure for summary in summaries for failure in summary.failures]
    usage = merge_usages(list({item.host_index: item.usage for item in summaries if item.usage}.values()))
    merged = ScenarioReport(
        **msgspec.structs.asdict(report),
        start_time=start_times[0],
        host_count=host_count,
        cores=usage.cores if usage else {},
        steps=merge_steps(summaries),
        loss_episodes=find_loss_episodes(report.series, report.lost_coverage_seconds),
        epochs=_summarize_epochs(records),
    )
    pipeline = next((record.pipeline for record in records if isinstance(record, PipelineDefined)), None)
    if pipeline is not None and (traces := read_traces(history_directory)):
        faults = [_find_repair(merged, fault) for fault in report.faults]
        merged.phases = compute_phases(traces, pipeline, report.series, faults)
    return merged


def _find_repair(report: ScenarioReport, fault: FaultReport) -> tuple[FaultReport, RepairEpoch | None, float]:
    """Return `fault` with the epoch that removed the last of its workers, and the time of the next step."""
    own_step = min(report.steps, key=lambda step: abs(step.time - fault.time))
    end_time = min((step.time for step in report.steps if step.index > own_step.index), default=math.inf)
    if fault.commit_seconds is None or not report.epochs:
        return fault, None, end_time
    commit_ms = (fault.time + fault.commit_seconds) * 1000
    epoch = min(report.epochs, key=lambda item: abs(item.observed_ms - commit_ms))
    return fault, RepairEpoch(epoch.number, epoch.detected_ms), end_time


def merge_steps(summaries: list[HostSummary]) -> list[Step]:
    """Return one step for each event, which spans its application on every host."""
    groups = defaultdict(list)
    for step in itertools.chain.from_iterable(summary.steps for summary in summaries):
        groups[step.index].append(step)
    merged = []
    for _, steps in sorted(groups.items()):
        first = min(steps, key=lambda step: step.time)
        merged.append(
            msgspec.structs.replace(
                first,
                targets=list(dict.fromkeys(target for step in steps for target in step.targets)),
                duration_seconds=max(step.time - first.time + step.duration_seconds for step in steps),
                error=next((step.error for step in steps if step.error), None),
            )
        )
    return merged


def find_loss_episodes(series: list[WindowPoint], lost_coverage_seconds: float) -> list[LossEpisode]:
    """Split the run's `lost_coverage_seconds` among its episodes."""
    total = sum(point.lost_coverage for point in series)
    runs = itertools.groupby(series, key=lambda point: point.lost_coverage > 0)
    return [
        LossEpisode(
            points[0].window_end_ms,
            len(points),
            min(point.coverage for point in points),
            lost_coverage_seconds * sum(point.lost_coverage for point in points) / total,
        )
        for points in (list(run) for has_loss, run in runs if has_loss)
    ]


def read_summaries(history_directory: Path) -> list[HostSummary]:
    summaries = []
    for path in sorted(history_directory.rglob(f"*{SUMMARY_SUFFIX}")):
        try:
            if content := path.read_bytes():  # A power loss can leave the file empty.
                summaries.append(msgspec.json.decode(content, type=HostSummary))
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path}: {error}") from None
    return summaries


def _summarize_epochs(records: list[Record]) -> list[EpochSummary]:
    summaries: dict[bytes, EpochSummary] = {}
    for record in sorted((item for item in records if isinstance(item, EpochObserved)), key=lambda item: item.time):
        if record.data not in summaries:
            epoch = decode_epoch(record.data)
            summaries[record.data] = EpochSummary(
                epoch.number,
                epoch.cause,
                epoch.detected_ms,
                round(record.time * 1000),
                int((epoch.incarnations == 0).sum()),
                int((epoch.operator_slots == UNASSIGNED).sum()),
            )
    return list(summaries.values())
