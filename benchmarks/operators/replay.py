"""Times `ridethrough replay --json` from its start to its exit, and checks every result. Each argument is one run.

python -m benchmarks.operators.replay parquet:40000:time arrow:40:source json:2000:shuffled
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import parquet

from ridethrough.model.documents.writing import write_document
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source

START_NS, RATE, LEAF_SIZE = 1_700_000_000 * 10**9, 30, 15
DEFAULT_RUNS = [
    *(f"parquet:{count}:time" for count in (40_000, 2000, 100)),
    *(f"parquet:40000:{order}" for order in ("source", "shuffled")),
    *(f"{name}:40000:time" for name in ("arrow", "json")),
]


def build_pipeline(names):
    leaves = [
        Operator(f"leaf-{start}", "aggregate", 1, tuple(names[start : start + LEAF_SIZE]))
        for start in range(0, len(names), LEAF_SIZE)
    ]
    return Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(name, rate=RATE) for name in names),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))),
        outputs=(Output("root"),),
    )


def write_recording(path, names, window_count, order):
    """Return the sum of each window's values."""
    generator, frame_count = np.random.default_rng(window_count), window_count * RATE
    values = generator.normal(60, 0.01, (frame_count, len(names))) * generator.lognormal(0, 2, len(names))
    rows = np.arange(values.size)
    rows = {"time": rows, "source": rows.reshape(values.shape).T.ravel()}.get(order, rows)
    frames, sources = np.divmod(generator.permutation(rows) if order == "shuffled" else rows, len(names))
    columns = {
        "source": pa.DictionaryArray.from_arrays(sources.astype(np.int32), names),
        "timestamp_ns": START_NS + frames * 10**9 // RATE + sources % 1000,
        "value": values[frames, sources],
    }
    table = pa.table(columns)
    if path.suffix == ".parquet":
        parquet.write_table(table, path, store_schema=False)  # the names are then plain strings to a reader
    elif path.suffix == ".arrow":
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table, max_chunksize=1 << 16)
    else:
        with path.open("w") as file:
            for batch in table.to_batches(1 << 16):
                sources, times, numbers = (column.to_numpy(zero_copy_only=False).tolist() for column in batch.columns)
                lines = zip(sources, times, numbers, strict=True)
                file.writelines(f'{{"source":"{a}","timestamp_ns":{b},"value":{c}}}\n' for a, b, c in lines)
    return values.reshape(window_count, -1).sum(axis=1)


def measure_run(run, reading_count):
    file_format, source_count, order = run.split(":")
    names = [f"substation-{index:05}" for index in range(int(source_count))]
    window_count = math.ceil(reading_count / (RATE * len(names)) / (5 if file_format == "json" else 1))
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "pipeline.json"), Path(directory, f"readings.{file_format}")
        write_document(build_pipeline(names), paths[0])
        sums = write_recording(paths[1], names, window_count, order)
        durations = []
        for _ in range(3):
            start_time = time.perf_counter()
            output = subprocess.check_output([sys.executable, "-m", "ridethrough", "replay", *paths, "--json"])
            durations.append(time.perf_counter() - start_time)
            results = [json.loads(line)["metrics"]["value"] for line in output.splitlines()]
            assert [result["count"] for result in results] == [RATE * len(names)] * window_count
            np.testing.assert_allclose([result["sum"] for result in results], sums, rtol=1e-9)
    total = window_count * RATE * len(names)
    rates = ", ".join(f"{total / seconds / 1e6:.1f}" for seconds in durations)
    print(f"{run}: {total:,} readings in {window_count:,} windows; {rates} million readings/s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="*", default=DEFAULT_RUNS, metavar="FORMAT:SOURCES:ORDER")
    parser.add_argument("--readings", type=int, default=60_000_000, help="a fifth of it for JSON lines")
    options = parser.parse_args()
    for run in options.runs:
        measure_run(run, options.readings)


if __name__ == "__main__":
    main()
