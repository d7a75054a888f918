"""Loads an operator kind and calls it. This is all that an operator's process runs."""

import time
import traceback
from collections.abc import Callable
from functools import cache, cached_property, lru_cache
from itertools import chain
from typing import Any
from weakref import WeakKeyDictionary

import msgspec

from ridethrough.model.code_versions import find_code_versions
from ridethrough.model.compiled_graph import CompiledGraph, OperatorSpec
from ridethrough.model.data.operator_state import OperatorOutput
from ridethrough.model.data.summary import Annotation
from ridethrough.model.encoding import compute_digest, decode_blob
from ridethrough.model.pipeline import ANALYTIC_KIND_PREFIX, ANOMALY_KIND, OPERATOR_ENTRY_POINT_GROUP
from ridethrough.operators.analytics.loading import load_analytic
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from ridethrough.operators.inputs import decode_window
from ridethrough.operators.interface import Classification, NarrowedOutput, OperatorContext

MAX_PAYLOAD_BYTES = 1 << 20
MAX_PAYLOAD_DEPTH = 200  # far below the recursion limit, so that every process can encode and decode a payload
MAX_ERROR_LENGTH = 500
STATE_METHODS = ("commit_window", "encode_state", "restore_state")

Kind = Callable[..., Any]  # a function of an `OperatorWindow`, or a class


class Definition(msgspec.Struct, frozen=True, eq=False, dict=True):
    """Everything that an instance of an operator is constructed from."""

    name: str
    kind: str
    parameters: dict[str, Any]
    input_names: tuple[str, ...]
    schema_digest: bytes  # covers the fields below
    source_count: int
    source_name_blob: bytes
    metrics: tuple[str, ...]
    angle_metrics: tuple[str, ...]
    window_ms: int
    deadline_ms: int = 1000  # in no digest, because the instance does not see it
    parameter_digest: bytes = b""  # of `parameters`, if it is known
    code_version: str = ""  # that the kind must have; empty for a built-in one, or if an earlier release deployed it

    @property
    def versioned_kind(self) -> str:
        """The argument of `load_versioned_kind`. The name of an entry point has no equals sign."""
        return f"{self.kind}=={self.code_version}" if self.code_version else self.kind

    @cached_property
    def digest(self) -> bytes:
        """Starts with the schema digest."""
        fields = (self.versioned_kind, self.parameter_digest or self.parameters, self.input_names)
        return self.schema_digest + compute_digest(msgspec.msgpack.encode(fields))


# By operator name. Hashing large parameters again for each epoch would stall the worker.
_parameter_digests: WeakKeyDictionary[CompiledGraph, dict[str, bytes]] = WeakKeyDictionary()


def build_definition(graph: CompiledGraph, spec: OperatorSpec) -> Definition:
    digests = _parameter_digests.setdefault(graph, {})
    if spec.name not in digests:
        digests[spec.name] = compute_digest(msgspec.msgpack.encode(spec.parameters))
    return Definition(
        spec.name,
        spec.kind,
        spec.parameters,
        tuple(spec.input_names.values()),
        graph.operator_schema_digest,
        graph.source_count,
        graph.source_name_blob,
        graph.metrics,
        graph.angle_metrics,
        graph.window_ms,
        graph.deadline_ms,
        digests[spec.name],
        graph.code_versions.get(spec.kind, ""),
    )


class Request(msgspec.Struct, array_like=True):
    """Steps that run in the order of these fields. `buffers` holds their arguments in the same order."""

    restores_state: bool = False
    commit_count: int = 0
    encodes_state: bool = False
    evaluates_window: bool = False
    buffers: list[memoryview] = []


class Reply(msgspec.Struct, array_like=True):
    """The answer to a request, or to loading the operator."""

    error: str = ""
    traceback: str = ""
    is_fatal: bool = False  # the instance is unusable: its process has exited, or its state may be inconsistent
    is_loaded: bool = False  # it has the constructor's state; after a move, this also cancels the pending request
    is_stateful: bool = False
    output: OperatorOutput | None = None
    commit_seconds: float = 0.0  # for each window
    encoding_seconds: float = 0.0
    evaluation_seconds: float = 0.0
    queue_seconds: float = 0.0  # waiting for a core, which `evaluation_seconds` excludes
    load_seconds: float = 0.0
    call_seconds: float = 0.0  # of all steps, without the wait for a core
    cpu_seconds: float = 0.0  # of this call; the launcher replaces it with the operator's total
    buffers: list[memoryview] = []  # the encoded state, if it was requested


@cache
def load_kind(kind: str) -> Kind:
    if kind == ANOMALY_KIND:
        return AnomalyClassifier
    if kind.startswith(ANALYTIC_KIND_PREFIX):
        return load_analytic(kind)
    from importlib.metadata import entry_points

    for entry_point in entry_points(group=OPERATOR_ENTRY_POINT_GROUP, name=kind):
        loaded: Kind = entry_point.load()
        return loaded
    raise LookupError(f"operator kind {kind!r} is not installed on this worker")


@cache
def _check_code_version(kind: str, expected: str) -> None:
    """A process that has passed this check keeps the code that it imports, whatever is installed later."""
    if (installed := find_code_versions([kind]).get(kind, expected)) != expected:
        raise LookupError(
            f"operator kind {kind!r} has version {installed} on this worker, but was deployed with {expected}; "
            "install the same version on every worker and placer, and run `ridethrough deploy`"
        )


def load_versioned_kind(versioned_kind: str) -> Kind:
    kind, _, code_version = versioned_kind.partition("==")
    if code_version:
        _check_code_version(kind, code_version)
    return load_kind(kind)


@lru_cache(maxsize=4)
def _decode_source_names(blob: bytes, schema_digest: bytes, source_count: int) -> tuple[str, ...]:
    if not blob:  # a graph of store format 1, whose sources must not be confused with those of another schema
        return tuple(f"{schema_digest[:4].hex()}:{index}" for index in range(source_count))
    return decode_blob(blob, tuple[str, ...])


def build_context(definition: Definition) -> OperatorContext:
    names = _decode_source_names(definition.source_name_blob, definition.schema_digest, definition.source_count)
    return OperatorContext(
        definition.name,
        definition.parameters,
        names,
        definition.metrics,
        definition.window_ms,
        definition.angle_metrics,
        definition.input_names,
    )


def describe_exception(step: str, error: BaseException) -> Reply:
    message = f"{step} raised {type(error).__name__}: {error}"[:MAX_ERROR_LENGTH]
    trace = "".join(traceback.format_exception(error))[-16 * MAX_ERROR_LENGTH :]
    return Reply(message.encode(errors="replace").decode(), trace.encode(errors="replace").decode(), is_fatal=True)


def _check_depth(payload: Any) -> None:
    """`payload` is decoded JSON, so its only containers are lists and dictionaries."""
    values = [payload]
    for _ in range(MAX_PAYLOAD_DEPTH + 1):
        containers = [item.values() if type(item) is dict else item for item in values if type(item) in (dict, list)]
        if not containers:
            return
        values = list(chain.from_iterable(containers))
    raise ValueError(f"the payload's nesting exceeds the limit of {MAX_PAYLOAD_DEPTH} levels")


def _convert_output(value: Any, source_count: int) -> OperatorOutput:
    result = value if isinstance(value, Classification) else Classification([], payload=value)
    encoded = msgspec.json.encode(result.payload, enc_hook=lambda array: array.tolist())
    if len(encoded) > MAX_PAYLOAD_BYTES:
        raise ValueError(f"the payload has {len(encoded)} bytes; the limit is {MAX_PAYLOAD_BYTES}")
    exclusions = None
    if isinstance(result, NarrowedOutput) and (excluded := result.excluded):
        exclusions = excluded.serialize(), excluded.shift(Annotation.INCOMPLETE * source_count).serialize()
    # The round trip rejects here what the wire format or the JSON form of a result could not represent later.
    fields = (msgspec.json.decode(encoded), result.anomalies, bool(result.warming_up), exclusions)
    if encoded.count(b"[") + encoded.count(b"{") > MAX_PAYLOAD_DEPTH:
        _check_depth(fields[0])
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields, enc_hook=float), type=OperatorOutput)


class Executor:
    """One instance of an operator."""

    def __init__(self, kind: Kind, context: OperatorContext) -> None:
        self._context = context
        self.operator: Any = kind(context) if hasattr(kind, "evaluate_window") else None
        self._evaluate_window: Kind = kind if self.operator is None else self.operator.evaluate_window
        missing = [name for name in STATE_METHODS if not hasattr(self.operator, name)]
        if 0 < len(missing) < len(STATE_METHODS):
            raise TypeError(f"the class lacks {' and '.join(missing)}; state needs all of {', '.join(STATE_METHODS)}")
        self.is_stateful = not missing

    def evaluate_window(self, data: memoryview) -> OperatorOutput:
        return _convert_output(
            self._evaluate_window(decode_window(data, self._context)), len(self._context.source_names)
        )

    def commit_window(self, data: memoryview) -> None:
        self.operator.commit_window(decode_window(data, self._context))

    def handle_request(self, request: Request) -> Reply:
        reply, buffers, step = Reply(), iter(request.buffers), "restore_state"
        try:
            if request.restores_state:
                self.operator.restore_state(bytes(next(buffers)))
            step, start_time = "commit_window", time.perf_counter()
            for _ in range(request.commit_count):
                self.commit_window(next(buffers))
            reply.commit_seconds = (time.perf_counter() - start_time) / max(request.commit_count, 1)
            if request.encodes_state:
                step, start_time = "encode_state", time.perf_counter()
                reply.buffers = [memoryview(self.operator.encode_state()).cast("B")]
                reply.encoding_seconds = time.perf_counter() - start_time
        except BaseException as error:
            return describe_exception(step, error)
        if request.evaluates_window:
            start_time = time.perf_counter()
            try:
                reply.output = self.evaluate_window(next(buffers))
            except BaseException as error:  # also `SystemExit`, and the panic of a Rust extension
                failure = describe_exception("evaluate_window", error)
                reply.error, reply.traceback = failure.error, failure.traceback
            reply.evaluation_seconds = time.perf_counter() - start_time
        return reply
