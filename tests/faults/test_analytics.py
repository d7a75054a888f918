"""Every kind but `estimate` on a running cluster, through silent sources and the loss of a power domain."""

import asyncio
import math
import time

import numpy as np
import pytest

import ridethrough
from ridethrough.model.pipeline import Analytic, Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.analytics import PayloadChecker, list_source_names
from tests.faults.test_estimate import INVENTORY
from tests.polling import wait_until
from tests.replay.recordings import assert_equal_results, run_replay, write_parquet

pytestmark = pytest.mark.cluster

WINDOW_MS, SPAN_WINDOWS = 200, 5
SOURCE_COUNT, SILENT = 2400, [2, 3, 4, 1700]
# With so many metrics, the tree has two partitions. No source has the unused ones.
METRICS = ("angle", "voltage", *(f"unused-{index}" for index in range(62)))
NAMES = [f"s{index}" for index in range(SOURCE_COUNT)]
HAS_VOLTAGE = np.arange(SOURCE_COUNT) % 5 != 4
LEAVES = [Operator(f"leaf-{index}", "aggregate", 10, tuple(NAMES[800 * index :][:800])) for index in range(3)]
ANALYTICS = (
    Analytic("highest", "top_k", "leaf-0", "angle", k=5),
    Analytic("lowest", "bottom_k", "root", "voltage", "nominal", k=20),
    Analytic("outside", "count_outside", "leaf-0", "voltage", min=2, max=190),
    Analytic("spread", "quantiles", "root", "voltage", quantiles=(0.05, 0.5, 1)),
    Analytic("separation", "difference", ("leaf-2", "leaf-0"), "angle"),
    Analytic("excess", "difference", ("leaf-0", "root"), "voltage"),
    Analytic("slip", "rate_of_change", "root", "angle", span_ms=SPAN_WINDOWS * WINDOW_MS),
    Analytic("swing", "oscillation", "leaf-1", "voltage", k=2, span_ms=24 * WINDOW_MS),
)
PIPELINE = Pipeline(
    name="grid",
    window_ms=WINDOW_MS,
    deadline_ms=1000,
    metrics=METRICS,
    angle_metrics=("angle",),
    sources=tuple(
        Source(name, metrics=METRICS[:2], attributes={"nominal": 1 + index % 2})
        if HAS_VOLTAGE[index]
        else Source(name, metrics=METRICS[:1])
        for index, name in enumerate(NAMES)
    ),
    operators=(*LEAVES, Operator("root", "aggregate", 10, inputs=tuple(leaf.name for leaf in LEAVES))),
    outputs=(Output("root"),),
    analytics=ANALYTICS,
)


def compute_values(window, metric):
    """The voltages have ties, and three of them oscillate. The angles turn, so they cross ±π."""
    generator = np.random.default_rng(window)
    if metric == "voltage":
        voltages = generator.integers(200, size=SOURCE_COUNT).astype(float)
        voltages[800:803] += np.array([4000, 16_000, 8000]) * np.sin(math.tau * (window % 100 * 0.27))
        return voltages
    angles = window % 1000 * 0.3 + np.arange(SOURCE_COUNT) // 800 + generator.normal(0, 0.1, SOURCE_COUNT)
    return (angles + math.pi) % math.tau - math.pi


def check_results(analytic, results):
    def get_means(window):
        rows = zip(NAMES, compute_values(window, analytic.metric).tolist(), HAS_VOLTAGE, strict=True)
        return {name: value for name, value, has_voltage in rows if has_voltage or analytic.metric == "angle"}

    checker = PayloadChecker(PIPELINE, analytic, get_means)
    for result in results:
        names = {NAMES[index] for index in result.covered}
        assert not result.metrics or result.metrics["angle"].count == len(names)
        checker.check_payload(result.window_start_ms // WINDOW_MS, names, result.payload)


async def send_readings(producer, is_sending, senders_by_window):
    window = 0
    while True:
        window = max(window + 1, int(time.time() * 1000) // WINDOW_MS)
        senders_by_window[window] = set(is_sending.nonzero()[0].tolist())
        for metric, is_selected in (("angle", is_sending), ("voltage", is_sending & HAS_VOLTAGE)):
            sources = is_selected.nonzero()[0]
            timestamps = np.full(len(sources), window * WINDOW_MS * 10**6)
            await producer.send(sources, timestamps, compute_values(window, metric)[sources], metric=metric)
        await asyncio.sleep((window + 1) * WINDOW_MS / 1000 - time.time() + 0.001)
        await producer.advance_watermark((window + 1) * WINDOW_MS * 10**6)


def check_replay(path, senders_by_window, results):
    """A replay of the sent readings equals each live result that has the same covered set."""
    rows = []
    for window, senders in senders_by_window.items():
        for metric in METRICS[:2]:
            values, time_ns = compute_values(window, metric).tolist(), window * WINDOW_MS * 10**6
            selected = (index for index in senders if metric == "angle" or HAS_VOLTAGE[index])
            rows += [(NAMES[index], metric, time_ns, values[index]) for index in selected]
    replayed = {(item.output, item.window_start_ms): item for item in run_replay(PIPELINE, write_parquet(path, rows))}
    for output, live in results.items():
        if output == "swing":  # it also depends on the earlier windows that the crash has cost
            continue
        pairs = ((item, replayed[output, item.window_start_ms]) for item in live)
        comparable = [pair for pair in pairs if pair[0].covered == pair[1].covered]
        assert len(comparable) >= 12, output  # three for each of the test's phases
        for pair in comparable:
            assert_equal_results(*pair)


async def test_every_kind_is_exact_through_silent_sources_and_the_loss_of_a_domain(tmp_path):
    results, is_sending, senders_by_window = {item.name: [] for item in ANALYTICS}, np.ones(SOURCE_COUNT, bool), {}
    scopes = {item.name: {n for root in item.roots for n in list_source_names(PIPELINE, root)} for item in ANALYTICS}

    async def collect_results(client, output):
        async for result in client.subscribe("grid", output):
            results[output].append(result)

    async def wait_for_senders(failed_cluster=None):
        """Wait until three new results of each output cover exactly the sources that are sending."""
        start_ms, silent = time.time() * 1000, {NAMES[index] for index in (~is_sending).nonzero()[0]}

        def list_pending_outputs():
            return [
                name
                for name, rows in results.items()
                if len(rows) < 3
                or rows[-3].window_start_ms < start_ms
                or any(set(row.missing) != silent & scopes[name] or row.cluster == failed_cluster for row in rows[-3:])
                or (failed_cluster and rows[-1].warming_up)
            ]

        await wait_until(lambda: not list_pending_outputs(), list_pending_outputs, 30)

    options = ClusterOptions(placer_count=3)
    async with LocalCluster(INVENTORY, options) as cluster, ridethrough.connect(cluster.client_config) as client:
        assert {"grid/lowest:2", "grid/spread:2", "grid/slip:2"} <= set((await client.admin.deploy(PIPELINE)).added)
        async with client.producer("grid") as producer, asyncio.TaskGroup() as group:
            tasks = [group.create_task(collect_results(client, name)) for name in results]
            tasks.append(group.create_task(send_readings(producer, is_sending, senders_by_window)))
            await wait_for_senders()
            is_sending[SILENT] = False
            await wait_for_senders()
            await wait_until(lambda: not results["slip"][-1].provisional, lambda: results["slip"][-1], 30)
            first_index, failed_cluster = len(results["slip"]), results["slip"][-1].cluster
            await cluster.inject_fault("crash", failed_cluster.removeprefix("on-"))
            await wait_for_senders(failed_cluster)
            is_sending[SILENT] = True
            await wait_for_senders(failed_cluster)
            for task in tasks:
                task.cancel()

    for analytic in ANALYTICS:
        check_results(analytic, results[analytic.name])
    check_replay(tmp_path / "readings.parquet", senders_by_window, results)
    assert ["s801", "s802"] in [[entry["source"] for entry in result.payload] for result in results["swing"]]
    assert not any(result.state and result.state.restarted for result in results["slip"][first_index:])
    narrowed = []
    for result in results["slip"]:
        window = result.window_start_ms // WINDOW_MS
        current, earlier = (senders_by_window.get(number, set()) for number in (window, window - SPAN_WINDOWS))
        assert set(result.covered) <= current & earlier
        if current - earlier == set(SILENT) and len(result.covered) == len(earlier):
            narrowed.append(result.missing_reasons)
    assert narrowed and all(reasons == {NAMES[index]: "incomplete" for index in SILENT} for reasons in narrowed)
