"""What the administrator has asked for: the inventory, the pipelines, the connectors and the drained targets."""

import copy
import threading
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.code_versions import find_code_versions
from ridethrough.model.compiled_graph import CompiledGraph, build_catalog, compile_graph
from ridethrough.model.encoding import compress, compute_digest, decode_blob, decompress, encode_blob
from ridethrough.model.epoch import UNASSIGNED, Deployment
from ridethrough.model.graph import PipelineGraph, build_graph, build_operator_graph
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import AGGREGATE_KIND, Operator, Pipeline
from ridethrough.placer.epochs.connector_version import NO_CONNECTORS, ConnectorVersion
from ridethrough.solver.joint.planner import find_eligible
from ridethrough.solver.problem import Problem

_SOURCES_KEY, _OPERATORS_KEY = b',"sources":', b',"operators":['


@dataclass(frozen=True)
class Blob:
    data: bytes

    @cached_property
    def digest(self) -> bytes:
        return compute_digest(self.data)


PipelineBlobs = tuple[Blob, Blob, Blob]  # the pipeline, its graph and its catalog


class StoredOperator(Operator, frozen=True):
    sources: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]


class StoredPipeline(Pipeline, frozen=True, kw_only=True):
    """A pipeline whose lists of sources stay JSON text: they can be compared, and cost no object per source."""

    sources: msgspec.Raw  # type: ignore[assignment]
    operators: tuple[StoredOperator, ...]


class _CatalogValues(msgspec.Struct):
    source_values: FloatArray


@dataclass(frozen=True, eq=False)
class PipelineVersion:
    graph: PipelineGraph  # every `sources` field of `graph.pipeline` is empty, because a placer needs no source name
    pipeline_blob: Blob
    graph_blob: Blob
    catalog_blob: Blob

    @property
    def name(self) -> str:
        return self.graph.pipeline.name

    @property
    def blobs(self) -> PipelineBlobs:
        return self.pipeline_blob, self.graph_blob, self.catalog_blob


_decoding_lock = threading.Lock()
_decoded_versions: WeakValueDictionary[bytes, PipelineVersion] = WeakValueDictionary()


def encode_document(document: Pipeline | Inventory) -> Blob:
    return Blob(compress(msgspec.json.encode(document)))


def encode_pipeline(pipeline: Pipeline) -> PipelineBlobs:
    graph = build_graph(pipeline)
    code_versions = find_code_versions({operator.kind for operator in pipeline.operators})
    compiled = replace(compile_graph(graph), code_versions=code_versions)
    return encode_document(pipeline), Blob(encode_blob(compiled)), Blob(encode_blob(build_catalog(graph)))


def compile_pipeline(pipeline: Pipeline) -> PipelineVersion:
    return decode_pipeline(*encode_pipeline(pipeline))


def decode_stored_pipeline(pipeline_blob: Blob) -> StoredPipeline:
    """Decode the output of `encode_document`. The sources are cut out first: scanning them would hold the GIL."""
    text = decompress(pipeline_blob.data)
    # A JSON string cannot contain an unescaped quote, and an attribute of a source is never a list.
    start, end = text.index(_SOURCES_KEY) + len(_SOURCES_KEY), text.index(_OPERATORS_KEY)
    view = memoryview(text)
    stored = msgspec.json.decode(b"[]".join((view[:start], view[end:])), type=StoredPipeline)
    return replace(stored, sources=msgspec.Raw(view[start:end]))


def decode_pipeline(pipeline_blob: Blob, graph_blob: Blob, catalog_blob: Blob) -> PipelineVersion:
    """Calls with equal blobs share one result: an epoch arrives from another placer and from the store at once."""
    digests = pipeline_blob.digest + graph_blob.digest + catalog_blob.digest
    with _decoding_lock:
        if (version := _decoded_versions.get(digests)) is None:
            version = _decoded_versions[digests] = _build_version(pipeline_blob, graph_blob, catalog_blob)
        return version


def _build_version(pipeline_blob: Blob, graph_blob: Blob, catalog_blob: Blob) -> PipelineVersion:
    stored = decode_stored_pipeline(pipeline_blob)
    operators = tuple(Operator(**asdict(replace(operator, sources=()))) for operator in stored.operators)
    pipeline = Pipeline(**asdict(replace(stored, sources=(), operators=operators)))
    compiled = decode_blob(graph_blob.data, CompiledGraph)
    source_edges = compiled.find_edges(np.arange(compiled.source_count))
    graph = build_operator_graph(pipeline, source_edges, decode_blob(catalog_blob.data, _CatalogValues).source_values)
    return PipelineVersion(graph, pipeline_blob, graph_blob, catalog_blob)


class Specification:
    """Immutable. Construction builds the solver's problem, so it belongs outside the event loop."""

    def __init__(
        self,
        inventory_blob: Blob,
        pipelines: dict[str, PipelineVersion],
        drained: tuple[str, ...],
        connectors: ConnectorVersion = NO_CONNECTORS,
    ) -> None:
        self.inventory_blob = inventory_blob
        self.inventory = msgspec.json.decode(decompress(inventory_blob.data), type=Inventory)
        self.pipelines = pipelines
        self.drained = drained
        self.connectors = connectors
        self.problem = Problem([version.graph for version in pipelines.values()], self.inventory)
        self.deployments = tuple(
            Deployment(
                version.name,
                version.pipeline_blob.digest,
                version.graph_blob.digest,
                version.catalog_blob.digest,
                int(offset),
                len(version.graph.demands),
            )
            for version, offset in zip(pipelines.values(), self.problem.operator_offsets, strict=False)
        )
        self.blobs = {inventory_blob.digest: inventory_blob.data}
        for version in pipelines.values():
            for blob in version.blobs:
                self.blobs[blob.digest] = blob.data
        if connectors.digest:
            self.blobs[connectors.digest] = connectors.data
        self.version = (inventory_blob.digest, self.deployments, drained, connectors.digest)
        operators = [operator for version in pipelines.values() for operator in version.graph.pipeline.operators]
        self.kinds = np.array([operator.kind for operator in operators], np.str_)
        self.is_aggregate: BoolArray = self.kinds == AGGREGATE_KIND
        self.units = np.array([operator.units for operator in operators], np.int64)
        self.allows_standby_epoch = find_eligible(self.problem)  # by operator
        keys = [(name, item.name) for name, version in pipelines.items() for item in version.graph.pipeline.operators]
        # The pipeline's and its own name, of each operator that is not an aggregate.
        self.operator_keys = {index: key for index, key in enumerate(keys) if operators[index].kind != AGGREGATE_KIND}
        self.operator_indices = {key: index for index, key in self.operator_keys.items()}
        self.staged: tuple[Deployment, ...] = ()
        self._deployed_blobs = self.blobs
        self._measured_problem = self.problem
        self.restrictions: dict[frozenset[str], list[int]] = {}  # the operators with each `allowed` set
        for index, operator in enumerate(operators):
            if operator.allowed is not None:
                self.restrictions.setdefault(frozenset(operator.allowed), []).append(index)

    def replace_staged(self, staged: tuple[Deployment, ...], blobs: Mapping[bytes, bytes]) -> "Specification":
        """Return this specification with `staged` as `Epoch.staged_deployments`, whose blobs are in `blobs`."""
        if staged == self.staged:
            return self
        specification = copy.copy(self)
        digests = [digest for item in staged for digest in item.digests]
        specification.staged, specification.blobs = staged, self._deployed_blobs | {key: blobs[key] for key in digests}
        return specification

    def build_problem(self, machine_demands: IntArray, worker_counts: IntArray) -> Problem:
        """Return `problem` with an epoch's demands and workers. The last result is cached, for the next repair."""
        problem = self._measured_problem
        if not (
            np.array_equal(machine_demands, problem.machine_demands)
            and np.array_equal(worker_counts, problem.machine_counts)
        ):
            problem = self._measured_problem = self.problem.replace_resources(machine_demands, worker_counts)
        return problem

    def map_operators(self, previous: "Specification") -> IntArray:
        """Return the index that each operator has in `previous`, or UNASSIGNED if it is new."""
        indices = np.full(len(self.problem.demands), UNASSIGNED)
        previous_offsets = {deployment.name: deployment.operator_offset for deployment in previous.deployments}
        for deployment in self.deployments:
            if deployment.name in previous_offsets:
                graph, old_graph = self.pipelines[deployment.name].graph, previous.pipelines[deployment.name].graph
                if graph is old_graph:
                    local = np.arange(deployment.operator_count)
                else:
                    local = np.array([old_graph.operator_indices.get(name, -1) for name in graph.operator_indices])
                indices[deployment.operators] = np.where(
                    local < 0, UNASSIGNED, local + previous_offsets[deployment.name]
                )
        return indices

    @cached_property
    def main_output(self) -> int | None:
        """The operator of the output with the highest weight."""
        outputs = []
        for deployment in self.deployments:
            graph = self.pipelines[deployment.name].graph
            weights = graph.output_weights * graph.pipeline.weight / graph.output_weights.sum()
            outputs.append((weights.max(), deployment.operator_offset + int(graph.output_operators[weights.argmax()])))
        return max(outputs)[1] if outputs else None
