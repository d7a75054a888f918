"""Measures every output's LCS, and checks every payload and state, on the analytics workload with five placers.

    python -m benchmarks.main_job.analytics run DIRECTORY faults --scale 0.04 --clusters 10

For several hosts, `write` the files, pass them to `ridethrough fleet run` with DIRECTORY and the repository on
PYTHONPATH, and `check` the collected histories.
"""

import argparse
import asyncio
import itertools
import math
import statistics
import sys
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

import ridethrough
from benchmarks.main_job import analytics_workload as workload
from benchmarks.main_job import trials
from benchmarks.main_job.analytics_check import AnalyticsHistory
from ridethrough.model.documents.loading import load_scenario
from ridethrough.model.documents.writing import write_document
from ridethrough.model.pipeline import Output
from ridethrough.model.scenario import REVERSALS, Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.report import check_run
from ridethrough.testbed.scenario import ScenarioOptions, run_scenario
from ridethrough.testbed.workload import make_grid_workload

CASCADE_UTILIZATION = 0.7
STEADY_SECONDS = 8  # that are scored before the first event, and that a state must hold from before each event


def build_workload(arguments):
    sizes = {"source_count": 40_000, "readings_per_second": 2_000_000, "operator_count": 3000}
    pipeline, inventory = make_grid_workload(
        arguments.seed,
        **{name: int(size * arguments.scale) for name, size in sizes.items()},
        cluster_count=arguments.clusters,
        machines=arguments.machines,
        utilization=0.34,  # the detectors double the demand
    )
    resources = {"cpu": arguments.machine_cpu * arguments.machines, "memory_mib": 8000 * arguments.machines}
    clusters = [replace(item, capacity={"units": item.capacity, **resources}) for item in inventory.clusters]
    inventory = replace(inventory, clusters=tuple(clusters))
    demand = {
        "units": 1,
        "cpu": arguments.model_cpu / arguments.understatement,
        "memory_mib": workload.MODEL_MEMORY_MIB,
    }
    if "cascade" in arguments.scenarios:
        model_count = round(CASCADE_UTILIZATION * resources["cpu"] * len(clusters) / arguments.model_cpu)
        tree = tuple(operator for operator in pipeline.operators if operator.kind == "aggregate")
        pipeline = replace(pipeline, operators=tree, outputs=(Output("root"),))
        models = workload.list_models(pipeline, model_count, demand, arguments.model_cpu)
        return workload.add_outputs(pipeline, models), inventory
    area_count = sum(operator.name.startswith("area-") for operator in pipeline.operators)
    *detectors, ranking = workload.list_detectors(pipeline)
    models = workload.list_models(pipeline, area_count, demand, arguments.model_cpu)
    return workload.add_outputs(pipeline, [*models, ranking], detectors), inventory


def list_fault_events(arguments, *_):
    """Yield each event, and the time until the next. Every phase meets every action, with the targets in turn."""
    targets = itertools.cycle(arguments.targets)
    for phase, action in itertools.product(arguments.phases, map(Action, arguments.actions)):
        selected = tuple(next(targets).replace("leaders", "+".join(trials.LEADERS)).split("+"))
        yield TimelineEvent(0, action, targets=selected, phase=phase), arguments.outage
        yield TimelineEvent(0, REVERSALS[action], targets=selected), arguments.settle


def list_planned_events(arguments, pipeline, inventory):
    domains = inventory.failure_domains
    probabilities = [domain.failure_probability for domain in domains if domain.kind == "power"]
    ranks = dict(zip(sorted(probabilities), sorted(probabilities, reverse=True), strict=True))
    domains = [replace(item, failure_probability=ranks.get(item.failure_probability, 1e-3)) for item in domains]
    write_document(replace(inventory, failure_domains=tuple(domains)), arguments.directory / "reversed-risks.json")
    operators = [
        replace(item, parameters=item.parameters | {"version": 2}) if item.kind in workload.KINDS else item
        for item in pipeline.operators
    ]
    write_document(replace(pipeline, operators=tuple(operators)), arguments.directory / "updated.json")
    for target in ("root:power", "outputs:power"):
        yield TimelineEvent(0, Action.DRAIN, target), arguments.settle
        yield TimelineEvent(0, Action.UNDRAIN, target), arguments.settle
    yield TimelineEvent(0, Action.APPLY_INVENTORY, file="reversed-risks.json"), arguments.settle
    yield TimelineEvent(0, Action.DEPLOY, file="updated.json"), arguments.settle


def list_restart_events(arguments, _, inventory):
    for domain in (domain.name for domain in inventory.failure_domains if domain.kind == "power"):
        yield TimelineEvent(0, Action.STOP, domain), arguments.outage
        yield TimelineEvent(0, Action.RESTART, domain), arguments.settle


def list_cascade_events(arguments, *_):
    for phase in (arguments.phases * 2)[:2]:
        yield TimelineEvent(0, Action.CRASH, "outputs:power", phase=phase), arguments.settle


SCENARIOS = {
    "faults": list_fault_events,
    "planned": list_planned_events,
    "restarts": list_restart_events,
    "cascade": list_cascade_events,
}


def write_files(arguments):
    arguments.directory.mkdir(parents=True, exist_ok=True)
    workload.register_kinds(arguments.directory)
    pipeline, inventory = build_workload(arguments)
    timeline, at_s = [], arguments.warm_up
    for name in arguments.scenarios:
        for event, duration in SCENARIOS[name](arguments, pipeline, inventory):
            timeline.append(replace(event, at_s=at_s))
            at_s += duration
    scenario = Scenario(duration_s=at_s, timeline=tuple(timeline))
    for name, document in (("pipeline", pipeline), ("inventory", inventory), ("scenario", scenario)):
        write_document(document, arguments.directory / f"{name}.json")


def run_locally(arguments):
    directory = arguments.directory
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=arguments.placers),
        load=LoadProfile(seed=arguments.seed, silent_share=arguments.silent_share),
        data_directory=directory / "data",
        history_directory=directory / "history",
        base_directory=directory,
    )
    documents = (
        ridethrough.load_pipeline(directory / "pipeline.json"),
        ridethrough.load_inventory(directory / "inventory.json"),
    )
    return asyncio.run(run_scenario(*documents, load_scenario(directory / "scenario.json"), options))


def describe_interval(history, windows, first_window):
    """Return a description of `windows`, and the number of wrong results among them."""
    weights = {output.operator: output.weight for output in history.pipeline.outputs}
    by_window = [history.compute_losses(window) for window in windows]
    means = [sum(weights[name] * loss for name, loss in item.items()) / sum(weights.values()) for item in by_window]
    losses, wrong, incomplete = sum(by_window, Counter()), [], set()
    for window in windows:
        wrong_outputs, incomplete_outputs = history.check_states(window, first_window)
        wrong += wrong_outputs
        incomplete.update(incomplete_outputs)
    results = [result for window in windows for result in history.results[window].values()]
    latencies = [result.time * 1000 - result.window_end_ms for result in results] or [math.inf]
    text = f"latency {statistics.median(latencies):.0f} ms, worst {max(latencies):.0f} ms; "
    text += f"{len(wrong)} of {len(results)} results wrong; {len(incomplete)} states lack a window; "
    if not losses:
        return text + "LCS 0", len(wrong)
    worst = ", ".join(f"{name} {loss:.3f}" for name, loss in losses.most_common(4))
    text += f"mean LCS {sum(means):.3f}, root {losses['root']:.3f}, {len(losses)} outputs: {worst}"
    return text + f"\n    lost value by window: {' '.join(f'{mean:.3g}' for mean in means)}", len(wrong)


def print_intervals(report, history):
    """Print each event's outcome until the next event, and return the number of wrong results."""
    starts = [report.steps[0].time - STEADY_SECONDS, *(step.time for step in report.steps)]
    ends = [*starts[1:], report.series[-1].window_end_ms / 1000 + 1]
    titles = [f"{step.action} {' '.join(step.targets)} {step.error or ''}" for step in report.steps]
    wrong_count = 0
    for title, start, end in zip(["no fault", *titles], starts, ends, strict=True):
        windows = range(int(start) - 1, int(end) - 1)  # those that are due in the interval
        text, count = describe_interval(history, windows, windows.start - STEADY_SECONDS)
        wrong_count += count
        print(f"{start - report.start_time:.2f} s, {title}: {text}")
        for epoch in (epoch for epoch in report.epochs if start <= epoch.observed_ms / 1000 < end):
            counts = f"{epoch.down_worker_count} workers down, {epoch.shed_count} operators shed"
            print(f"    +{epoch.observed_ms / 1000 - start:.2f} s, epoch {epoch.number}: {epoch.cause[:80]}; {counts}")
    return wrong_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["run", "write", "check"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the sources, readings and operators")
    parser.add_argument("--clusters", type=int, default=60)
    parser.add_argument("--placers", type=int, default=5)
    parser.add_argument("--machines", type=int, default=1, help="of each cluster")
    parser.add_argument("--machine-cpu", type=float, default=2.6, help="the declared cores of each machine")
    parser.add_argument("--model-cpu", type=float, default=workload.MODEL_CPU)
    parser.add_argument("--understatement", type=float, default=1, help="divides the models' declared cpu")
    parser.add_argument("--silent-share", type=float, default=0)
    parser.add_argument("--targets", nargs="+", default=["root:power", "outputs:power"], help="or root:power+leaders")
    parser.add_argument("--actions", nargs="+", default=["crash", "pause", "partition"])
    parser.add_argument("--phases", type=float, nargs="+", default=[0.05, 0.35, 0.39, 0.75, 0.95])
    parser.add_argument("--warm-up", type=float, default=65, help="seconds; a detector's state is full after 60")
    parser.add_argument("--outage", type=float, default=10)
    parser.add_argument("--settle", type=float, default=20, help="seconds between a reversal and the next fault")
    arguments = parser.parse_args()
    if arguments.command != "check":
        write_files(arguments)
    if arguments.command == "write":
        return 0
    report = run_locally(arguments) if arguments.command == "run" else check_run(arguments.directory)
    wrong_count = print_intervals(report, AnalyticsHistory(read_history(arguments.directory)))
    print(trials.format_report(report))
    return bool(report.violations or wrong_count)


if __name__ == "__main__":
    sys.exit(main())
