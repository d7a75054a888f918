"""Times the plain and the mapped JSON decoder per reading, on small and large messages, and checks the readings."""

import asyncio
import json
import time
from datetime import UTC, datetime

import numpy as np

from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.kernels import load_kernels
from ridethrough.model.field_mapping import FieldMapping

SOURCE_COUNT, TIME_MS, REPEAT_COUNT = 40_000, 1_800_000_000_020, 15
METRICS = ["value", "frequency", "voltage", "current"]
ISO_TIME = datetime.fromtimestamp(TIME_MS / 1000, UTC).isoformat()
SHAPES = {  # each with its mapping, and the record of a source's name and a value
    "plain": (None, lambda name, value: {"source": name, "timestamp_ns": TIME_MS * 10**6, "value": value}),
    "renamed": (
        FieldMapping(source="id", timestamp="ts", timestamp_unit="ms", value="v"),
        lambda name, value: {"id": name, "ts": TIME_MS, "v": value},
    ),
    "key": (
        FieldMapping(source="$key", timestamp="ts", timestamp_unit="s", value="v"),
        lambda _, value: {"ts": TIME_MS / 1000, "v": value},
    ),
    "nested-iso": (
        FieldMapping(source="station.id", timestamp="time", timestamp_unit="iso8601", value="data.p"),
        lambda name, value: {"station": {"id": name}, "time": ISO_TIME, "data": {"p": value}},
    ),
    "wide-iso": (
        FieldMapping(source="station", timestamp="time", timestamp_unit="iso8601", metrics={m: m for m in METRICS}),
        lambda name, value: {"station": name, "time": ISO_TIME, **dict.fromkeys(METRICS, value)},
    ),
}


def create_call(shape, schema, message_count, record_count):
    """Return a function that decodes one poll's messages as the Kafka reader does, and the expected values."""
    (mapping, create_record), generator = SHAPES[shape], np.random.default_rng(1)
    values = generator.normal(50, 10, (message_count, record_count)).round(4)
    names = [[f"sub-{index:06}" for index in row] for row in generator.integers(SOURCE_COUNT, size=values.shape)]
    records = (map(create_record, *row) for row in zip(names, values.tolist(), strict=True))
    bodies, keys = ["\n".join(map(json.dumps, row)).encode() for row in records], [row[0].encode() for row in names]
    decoder = mapping and MappedDecoder(mapping)

    async def decode_messages():
        if decoder:
            return (await decoder.decode_messages(bodies, keys, schema))[0]
        return await decode_json_lines(b"\n".join(bodies), schema)

    return decode_messages, values.ravel().repeat(len(mapping.metrics) or 1 if mapping else 1)


async def main():
    load_kernels()
    schema = Schema()
    schema.update_names([f"sub-{index:06}" for index in range(SOURCE_COUNT)], METRICS)
    for message_count, record_count in (1, 1), (20, 1), (400, 1), (5000, 1), (1, 10_000):
        calls = {shape: create_call(shape, schema, message_count, record_count) for shape in SHAPES}
        times = {shape: [] for shape in SHAPES}
        for _ in range(REPEAT_COUNT):
            for shape, (decode_messages, expected) in calls.items():
                start_ns = time.thread_time_ns()
                for _ in range(call_count := 1 + 2000 // len(expected) // 10):
                    readings = await decode_messages()
                times[shape].append((time.thread_time_ns() - start_ns) / call_count / len(expected))
                assert np.array_equal(readings.values, expected) and (readings.timestamps == TIME_MS * 10**6).all()
                assert readings.sources.min() >= 0 and readings.metrics.min() >= 0
        medians = {shape: round(float(np.median(samples))) for shape, samples in times.items()}
        print(json.dumps({"messages": message_count, "records": record_count, "ns_per_reading": medians}))


if __name__ == "__main__":
    asyncio.run(main())
