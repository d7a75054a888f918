"""Times a producer's core for several shapes of input, beside one pass over the arrays. Every count and sum is checked.

Run it as `python -m benchmarks.main_job.array_data_plane.ingestion`.
"""

import statistics

import numba
import numpy as np

from benchmarks.main_job.array_data_plane.memory import Stopwatch
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.process.setup import retain_freed_memory
from tests.table_plane import START_NS, TableProducer, compile_version, make_ownership, make_views

WORKER_COUNT, WINDOW_COUNT, CALL_SIZE = 60, 12, 10_000
# The source count, the window in milliseconds, the readings per source and window, and their order.
SHAPES = {
    "reference": (10_000, 1000, 50, "by time"),
    "fast": (10_000, 100, 5, "by time"),
    "fast, rounded intervals": (10_000, 100, 6, "by time"),
    "by source": (10_000, 1000, 50, "by source"),
    "jitter": (10_000, 1000, 50, "jitter"),
    "shuffled": (10_000, 1000, 50, "shuffled"),
    "few sources": (100, 1000, 5000, "by time"),
    "a million slow sources": (1_000_000, 1000, 0.1, "by time"),
}


@numba.njit
def scan_arrays(sources, timestamps, values, sums, newest):
    for row in range(len(sources)):
        sums[sources[row]] += values[row]
        newest[sources[row]] = max(newest[sources[row]], timestamps[row])


def create_producer(source_count, window_ms):
    names = [f"s{index}" for index in range(source_count)]
    parts = np.array_split(np.arange(source_count), WORKER_COUNT)
    leaves = [
        Operator(f"leaf{i}", "aggregate", 1, tuple(names[part[0] : part[-1] + 1])) for i, part in enumerate(parts)
    ]
    root = Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))
    fields = {"sources": tuple(Source(name, 1.0) for name in names), "operators": (*leaves, root)}
    pipeline = Pipeline(name="grid", window_ms=window_ms, deadline_ms=1000, outputs=(Output("root"),), **fields)
    ownership = make_ownership("grid", {(1,): range(source_count)})
    [view] = make_views([compile_version(pipeline)], [*range(WORKER_COUNT), 0], [ownership], worker_count=WORKER_COUNT)
    return TableProducer(view, 1)


def draw_readings(generator, source_count, window_ns, count, order):
    active = np.arange(source_count) if count >= 1 else (generator.random(source_count) < count).nonzero()[0]
    count = max(int(count), 1)
    sources, offsets = np.tile(active, count), (np.arange(count) * window_ns // count).repeat(len(active))
    offsets += generator.integers(1000, size=len(offsets)) if order == "jitter" else 0
    rows = {"by source": sources.argsort(kind="stable"), "shuffled": generator.permutation(len(sources))}
    selected = rows.get(order, slice(None))
    return sources[selected], offsets[selected], generator.integers(1000, size=len(sources)).astype(float)


def measure_shape(source_count, window_ms, count, order):
    producer, window_ns, samples = create_producer(source_count, window_ms), window_ms * 10**6, []
    sources, offsets, values = draw_readings(np.random.default_rng(1), source_count, window_ns, count, order)
    producer.set_watermark(START_NS, producer.indices, START_NS / 1e9)
    totals = np.zeros(source_count), np.zeros(source_count, np.int64)
    for end_ns in range(START_NS + window_ns, START_NS + WINDOW_COUNT * window_ns, window_ns):
        stopwatch, timestamps = Stopwatch(), offsets + (end_ns - window_ns)
        for start in range(0, len(sources), CALL_SIZE):
            columns = [column[start : start + CALL_SIZE] for column in (sources, timestamps, values)]
            stopwatch.time_call("arrival", producer.reducer.add_readings, *columns, 0, end_ns / 1e9)
        frames = stopwatch.time_call("end", producer.set_watermark, end_ns, producer.indices, end_ns / 1e9)
        stopwatch.time_call("scan", scan_arrays, sources, timestamps, values, *totals)
        rows = np.frombuffer(b"".join(frame.rows for _, frame in frames)).reshape(-1, 7)
        if (rows[:, 1].sum(), rows[:, 2].sum()) != (len(values), values.sum()):
            raise AssertionError(f"the rows of the window that ends at {end_ns} have a wrong count or sum")
        samples.append(stopwatch.seconds)
    arrival, end, scan = (statistics.median(item[key] for item in samples) * 1e9 for key in ("arrival", "end", "scan"))
    return arrival / len(sources), end / source_count, (arrival + end) / len(sources), scan / len(sources)


def main():
    retain_freed_memory()
    print("| Input | On arrival, ns per reading | Window's end, ns per source | Both, ns per reading | One pass |")
    for name, shape in SHAPES.items():
        print(f"| {name} | " + " | ".join(f"{value:.1f}" for value in measure_shape(*shape)) + " |", flush=True)


if __name__ == "__main__":
    main()
