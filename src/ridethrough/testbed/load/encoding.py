"""Encodes batches as the bodies of a gateway's `/readings` and `/watermark` requests."""

import importlib.util

import msgspec
import numpy as np

from ridethrough.gateway.formats.records import Reading
from ridethrough.model.arrays import IntArray
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.schedule import Batch, WindowSchedule


class JsonEncoder:
    content_type = "application/x-ndjson"

    def __init__(self, pipeline: Pipeline) -> None:
        self._names = np.array([source.name for source in pipeline.sources], dtype=object)

    def list_readings(self, batch: Batch) -> list[Reading]:
        metrics = [batch.metric] * len(batch.values)
        return list(map(Reading, self._names[batch.sources], batch.timestamps.tolist(), batch.values.tolist(), metrics))

    def encode_batch(self, batch: Batch) -> bytes:
        return msgspec.json.Encoder().encode_lines(self.list_readings(batch))

    def encode_watermark(self, schedule: WindowSchedule) -> bytes:
        names = self._names[schedule.reporting_sources].tolist()
        return msgspec.json.encode({"timestamp_ns": schedule.end_ns, "sources": names})


class ArrowEncoder(JsonEncoder):
    """Its batches may contain only `sources`. Watermarks are always JSON."""

    content_type = "application/vnd.apache.arrow.stream"

    def __init__(self, pipeline: Pipeline, sources: IntArray) -> None:
        import pyarrow as pa

        super().__init__(pipeline)
        self._dictionary = pa.array(self._names[sources], pa.string())
        self._dictionary_indices = np.zeros(len(self._names), np.int32)
        self._dictionary_indices[sources] = np.arange(len(sources))

    def encode_batch(self, batch: Batch) -> bytes:
        import pyarrow as pa

        columns = {
            "source": pa.DictionaryArray.from_arrays(self._dictionary_indices[batch.sources], self._dictionary),
            "metric": pa.DictionaryArray.from_arrays(np.zeros(len(batch.sources), np.int8), [batch.metric]),
            "timestamp_ns": batch.timestamps,
            "value": batch.values,
        }
        record_batch, sink = pa.record_batch(columns), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, record_batch.schema) as writer:
            writer.write_batch(record_batch)
        return bytes(sink.getvalue())


def create_encoder(pipeline: Pipeline, sources: IntArray) -> JsonEncoder:
    """Use Arrow if its extra is installed."""
    return ArrowEncoder(pipeline, sources) if importlib.util.find_spec("pyarrow") else JsonEncoder(pipeline)
