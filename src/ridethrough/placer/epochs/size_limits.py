"""Refuses a deployment whose messages would exceed the frame limit."""

from collections.abc import Iterable

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.encoding import decode_blob
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import reads_source_means
from ridethrough.placer.epochs.specification import PipelineVersion, Specification
from ridethrough.transport.framing import MAX_FRAME_BYTES

MAX_CONTENT_BYTES = MAX_FRAME_BYTES - (4 << 20)  # the rest is for an epoch's tables, or a partial's bitmaps
MAX_OWNERSHIP_BYTES = 1 << 20  # of those tables


def check_message_sizes(version: PipelineVersion, others: Iterable[PipelineVersion], base: Specification) -> None:
    """Raise `InvalidInputError` unless `version` can be deployed beside `others`, in an epoch that follows `base`."""
    # An epoch that stages an update has the graphs of both versions.
    graphs = {item.graph_digest: base.blobs[item.graph_digest] for item in (*base.deployments, *base.staged)}
    graphs |= {item.graph_blob.digest: item.graph_blob.data for item in (*others, version)}
    _check_size(
        "the compressed graphs and parameters of all pipelines, with both versions of an updated one,",
        sum(map(len, graphs.values())),
        "load large parameters from a file on the workers, or undeploy a pipeline",
    )
    _check_size("the compressed sources and operator names", len(version.catalog_blob.data), "split the pipeline")
    row_bytes = 8 * (1 + len(version.graph.pipeline.metrics))
    if len(version.graph.source_values) * row_bytes > MAX_CONTENT_BYTES:
        graph = decode_blob(version.graph_blob.data, CompiledGraph)
        for spec in graph.specs.values():
            for index, name in spec.input_names.items() if reads_source_means(spec.kind) else ():
                _check_size(
                    f"the source means of input {name!r} of operator {spec.name!r}",
                    len(graph.list_upstream_sources(index)) * row_bytes,
                    "give the operator several smaller inputs",
                )


def _check_size(subject: str, byte_count: int, remedy: str) -> None:
    if byte_count > MAX_CONTENT_BYTES:
        raise InvalidInputError(
            f"{subject} take {byte_count:,} bytes, and the limit is {MAX_CONTENT_BYTES:,}; {remedy}"
        )
