"""Encodes batches as the bodies of a gateway's `/readings` and `/watermark` requests."""

import importlib.util

import msgspec
import numpy as np
import zstandard

from ridethrough.gateway.formats.records import Reading
from ridethrough.model.arrays import NO_INDICES, IntArray
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.schedule import Batch

JSON_HEADERS = {"Content-Type": "application/json"}


class JsonEncoder:
    content_type = "application/x-ndjson"

    def __init__(self, pipeline: Pipeline) -> None:
        self._names = np.array([source.name for source in pipeline.sources], dtype=object)
        self._watermark_sources, self._encoded_names = NO_INDICES, b"[]"

    def list_readings(self, batch: Batch) -> list[Reading]:
        metrics = [batch.metric] * len(batch.values)
        return list(map(Reading, self._names[batch.sources], batch.timestamps.tolist(), batch.values.tolist(), metrics))

    def encode_batches(self, batches: list[Batch]) -> bytes:
        return b"".join(map(msgspec.json.Encoder().encode_lines, map(self.list_readings, batches)))

    def encode_request(self, batches: list[Batch]) -> tuple[bytes, dict[str, str]]:
        """Return a body and its headers. A smaller body needs fewer round trips, most of all on a new connection."""
        body = zstandard.compress(self.encode_batches(batches), 1)
        return body, {"Content-Type": self.content_type, "Content-Encoding": "zstd"}

    def encode_watermark(self, timestamp_ns: int, sources: IntArray) -> bytes:
        if not np.array_equal(sources, self._watermark_sources):
            self._watermark_sources, self._encoded_names = sources, msgspec.json.encode(self._names[sources].tolist())
        return b'{"timestamp_ns":%d,"sources":%s}' % (timestamp_ns, self._encoded_names)


class ArrowEncoder(JsonEncoder):
    """Its batches may contain only `sources`. Watermarks are always JSON."""

    content_type = "application/vnd.apache.arrow.stream"

    def __init__(self, pipeline: Pipeline, sources: IntArray) -> None:
        import pyarrow as pa

        super().__init__(pipeline)
        self._dictionary = pa.array(self._names[sources], pa.string())
        self._dictionary_indices = np.zeros(len(self._names), np.int32)
        self._dictionary_indices[sources] = np.arange(len(sources))

    def encode_batches(self, batches: list[Batch]) -> bytes:
        import pyarrow as pa

        metrics, *parts = zip(*batches, strict=True)
        sources, timestamps, values = map(np.concatenate, parts)
        metric_indices = np.arange(len(batches), dtype=np.int16).repeat([len(batch.sources) for batch in batches])
        columns = {
            "source": pa.DictionaryArray.from_arrays(self._dictionary_indices.take(sources), self._dictionary),
            "metric": pa.DictionaryArray.from_arrays(metric_indices, pa.array(metrics, pa.string())),
            "timestamp_ns": timestamps,
            "value": values,
        }
        record_batch, sink = pa.record_batch(columns), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, record_batch.schema) as writer:
            writer.write_batch(record_batch)
        return bytes(sink.getvalue())


def create_encoder(pipeline: Pipeline, sources: IntArray) -> JsonEncoder:
    """Use Arrow if its extra is installed."""
    return ArrowEncoder(pipeline, sources) if importlib.util.find_spec("pyarrow") else JsonEncoder(pipeline)
