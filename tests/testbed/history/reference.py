"""Builds the history of a correct system by aggregating the load generator's raw readings directly."""

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.data.result import Statistics
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch import Deployment, Epoch, decode_epoch
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.history import records
from ridethrough.testbed.history.observation import describe_inventory, describe_pipeline, hash_source_list
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import WindowSchedule

START = 1_800_000_000  # both a Unix time and a window
PIPELINE = Pipeline(
    name="grid",
    window_ms=1000,
    deadline_ms=1000,
    metrics=("power", "frequency"),
    sources=tuple(Source(f"s{index}", index + 1.0, 10.0 * (index + 1)) for index in range(4)),
    operators=(
        Operator("west", "aggregate", 10, sources=("s0", "s1")),
        Operator("east", "aggregate", 10, sources=("s2", "s3")),
        Operator("root", "aggregate", 10, inputs=("west", "east")),
        Operator("alerts", "anomaly", 10, inputs=("west", "east")),
    ),
    outputs=(Output("root"), Output("alerts")),
)
INVENTORY = Inventory(
    clusters=tuple(Cluster(name=name, machines=2, capacity=30, failure_probability=0.01) for name in "abc")
)
PROFILE = LoadProfile(start_time=START)
MODEL = LoadModel(PipelineIndex(PIPELINE), PROFILE)


def make_epoch(
    previous,
    time,
    slots=(0, 2, 4, 5),
    down_slots=(),
    detected_time=None,
    pipeline=PIPELINE,
    cause="",
    secondary_slots=None,
):
    """Return the observation of the commit that follows the observation `previous`."""
    epoch = Epoch(
        number=(0 if previous is None else decode_epoch(previous.data).number) + (2 if secondary_slots else 1),
        previous_digest=b"" if previous is None else compute_digest(previous.data),
        cause=cause,
        created_ms=int(time * 1000),
        detected_ms=None if detected_time is None else int(detected_time * 1000),
        inventory_digest=describe_inventory(INVENTORY).digest,
        deployments=(Deployment("grid", describe_pipeline(pipeline).digest, b"", b"", 0, 4),),
        drained_targets=(),
        cluster_names=("a", "b", "c"),
        capacities=np.full(3, 1000),
        slot_offsets=np.array([0, 2, 4, 6]),
        incarnations=np.array([0 if slot in down_slots else slot + 1 for slot in range(6)]),
        addresses=b"",
        schedulable=np.ones(6, dtype=bool),
        relay_slots=np.array([0, 2, 4]),
        operator_slots=np.array(slots),
        secondary_slots=secondary_slots and np.array(secondary_slots),
    )
    return records.EpochObserved("recorder", time, ENCODER.encode(epoch))


def get_readings(window, metric):
    schedule = WindowSchedule(MODEL, window, 0, np.arange(4))
    batches = [item for tick in range(10) for item in schedule.make_batches(tick) if item.metric == metric]
    return np.concatenate([item.sources for item in batches]), np.concatenate([item.values for item in batches])


def compute_statistics(sources, values):
    total = sum(values[sources == source].mean() for source in set(sources))
    return Statistics(
        len(values), *map(float, (values.sum(), values.min(), values.max(), values.mean(), values.std(), total))
    )


def make_result(window, covered=(0, 1, 2, 3), transform=lambda *readings: readings, **changes):
    metrics = {}
    for metric in PIPELINE.metrics:
        sources, values = get_readings(window, metric)
        is_covered = np.isin(sources, covered)
        metrics[metric] = compute_statistics(*transform(sources[is_covered], values[is_covered]))
    result = records.ResultReceived(
        observer="recorder",
        time=window + 1.05,
        pipeline="grid",
        output="root",
        epoch=1,
        cluster="c",
        window_start_ms=window * 1000,
        window_end_ms=window * 1000 + 1000,
        skipped_windows=0,
        source_list_digest=hash_source_list(("s0", "s1", "s2", "s3")),
        covered=BitMap(covered),
        coverage=sum(index + 1 for index in covered) / 10,
        metrics=metrics,
        anomalies=[],
        warming_up=False,
    )
    return replace(result, **changes)


FIRST_EPOCH = make_epoch(None, START - 1)


def make_history(*extra_records, window_count=1, profile=PROFILE):
    """Return `extra_records` with the documents, the first epoch and `window_count` windows of load."""
    definition = describe_pipeline(PIPELINE)
    windows = range(START, START + window_count)
    return [
        definition,
        describe_inventory(INVENTORY),
        records.RecordingStarted("recorder", START - 1, 5),
        FIRST_EPOCH,
        records.LoadStarted("producer", START - 1, definition.digest, profile, 0, 1, START),
        *(
            records.WindowSent("producer", window, group, 0.0, 200, BitMap())
            for window in windows
            for group in range(4)
        ),
        *extra_records,
        records.RecordingStopped("recorder", START + window_count + 1),
    ]
