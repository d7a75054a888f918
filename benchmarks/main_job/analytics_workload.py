"""The analytics workload: the reference workload, an oscillation detector on every substation, and area models.

Each stateful operator also reports the source-windows in its state, with their reading count and sum, so that
`analytics_check` can compare every result with the readings that were sent.
"""

import base64
import os
import sys
import time
from dataclasses import replace as replace_fields
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from examples.analytics.oscillation import OscillationDetector, rank_oscillations
from ridethrough.model.pipeline import Operator, Output

KINDS = {"audited-detector": "AuditedDetector", "audited-ranking": "rank_audited", "area-model": "AreaModel"}
AUDITED_WINDOWS = 60
MODEL_CPU = 0.25  # seconds for each 1 s window
MODEL_MEMORY_MIB = 100


def encode_members(members):
    members.run_optimize()
    return base64.b64encode(members.serialize()).decode()


def decode_members(text):
    return BitMap.deserialize(base64.b64decode(text))


class WindowAudit:
    """The last `AUDITED_WINDOWS` windows of a state. A member is `window % AUDITED_WINDOWS * source_count + source`."""

    def __init__(self, context):
        self._window_ms, self._source_count = context.window_ms, len(context.source_names)
        self._entries, self._members = [], BitMap()  # an entry is a window's number, reading count and sum

    def describe_state(self, window):
        """Describe the state after `window`."""
        entries, members = self._extend_state(window)
        _, counts, sums = zip(*entries, strict=True)
        return {"members": encode_members(members), "count": sum(counts), "sum": sum(sums)}

    def record_commit(self, window):
        self._entries, self._members = self._extend_state(window)

    def encode_state(self):
        data = msgspec.msgpack.encode((self._entries, self._members.serialize()))
        return len(data).to_bytes(8) + data

    def split_state(self, state):
        """Restore the audit from the start of `state`, and return the rest."""
        end = 8 + int.from_bytes(state[:8])
        self._entries, members = msgspec.msgpack.decode(state[8:end])
        self._members = BitMap.deserialize(members)
        return state[end:]

    def _extend_state(self, window):
        number, entries, members = window.window_start_ms // self._window_ms, self._entries, self._members.copy()
        while entries and entries[0][0] <= number - AUDITED_WINDOWS:
            start, entries = entries[0][0] % AUDITED_WINDOWS * self._source_count, entries[1:]
            members.remove_range(start, start + self._source_count)
        members |= window.covered.shift(number % AUDITED_WINDOWS * self._source_count)
        if window.inputs:
            statistics = [result.metrics["value"] for result in window.inputs.values()]
            count, value_sum = sum(item.count for item in statistics), sum(item.sum for item in statistics)
        else:
            count, value_sum = len(window.readings["value"].values), float(window.readings["value"].values.sum())
        return [*entries, (number, count, value_sum)], members


class AuditedDetector(OscillationDetector):
    def __init__(self, context):
        super().__init__(context)
        self.audit = WindowAudit(context)

    def evaluate_window(self, window):
        return {"ranking": super().evaluate_window(window), "audit": self.audit.describe_state(window)}

    def commit_window(self, window):
        super().commit_window(window)
        self.audit.record_commit(window)

    def encode_state(self):
        return self.audit.encode_state() + super().encode_state()

    def restore_state(self, state):
        super().restore_state(self.audit.split_state(state))


def rank_audited(window):
    audits = [result.payload["audit"] for result in window.inputs.values()]
    inputs = {name: replace_fields(result, payload=result.payload["ranking"]) for name, result in window.inputs.items()}
    members = BitMap.union(*(decode_members(audit["members"]) for audit in audits))
    totals = {key: sum(audit[key] for audit in audits) for key in ("count", "sum")}
    ranking = rank_oscillations(replace_fields(window, inputs=inputs))
    return {"ranking": ranking, "audit": {"members": encode_members(members), **totals}}


class AreaModel:
    """Stands for a heavy model: it has the given load time and CPU time per window, and 8 MB of state."""

    def __init__(self, context):
        time.sleep(context.parameters["load_seconds"])
        self.cpu_seconds = context.parameters["cpu_seconds"]
        self.weights = np.random.default_rng(0).random(1_000_000)
        self.audit = WindowAudit(context)

    def evaluate_window(self, window):
        end_time = time.thread_time() + self.cpu_seconds
        while time.thread_time() < end_time:
            np.tanh(self.weights[:50_000])
        return {"audit": self.audit.describe_state(window)}

    def commit_window(self, window):
        self.weights[window.window_start_ms % len(self.weights)] = len(window.covered)
        self.audit.record_commit(window)

    def encode_state(self):
        return self.audit.encode_state() + self.weights.tobytes()

    def restore_state(self, state):
        self.weights = np.frombuffer(self.audit.split_state(state)).copy()


def register_kinds(directory: Path, other_kinds=None):
    """Make the kinds visible to this process and its children, as installing a package would."""
    metadata_directory = directory / "analytics_workload-0.dist-info"
    metadata_directory.mkdir(exist_ok=True)
    (metadata_directory / "METADATA").write_text("Metadata-Version: 2.1\nName: analytics-workload\nVersion: 0\n")
    kinds = {kind: f"{__name__}:{name}" for kind, name in KINDS.items()} | (other_kinds or {})
    entries = (f"{kind} = {target}\n" for kind, target in kinds.items())
    (metadata_directory / "entry_points.txt").write_text("[ridethrough.operators]\n" + "".join(entries))
    sys.path.append(str(directory))
    os.environ["PYTHONPATH"] = os.pathsep.join([str(directory.absolute()), str(Path(__file__).parents[2])])


def list_models(pipeline, model_count, demand, cpu_seconds=MODEL_CPU):
    """Return `model_count` models, which take the areas of `pipeline` in turn."""
    areas = [operator.name for operator in pipeline.operators if operator.name.startswith("area-")]
    parameters = {"load_seconds": 5.0, "cpu_seconds": cpu_seconds}
    return [
        Operator(f"model-{index:03d}", "area-model", demand, inputs=(areas[index % len(areas)],), parameters=parameters)
        for index in range(model_count)
    ]


def list_detectors(pipeline):
    """Return a copy of the aggregation tree whose leaves are detectors. The last operator is its root."""
    return [
        replace(
            operator,
            name=f"oscillation-{operator.name}",
            kind="audited-detector" if operator.sources else "audited-ranking",
            inputs=tuple(f"oscillation-{name}" for name in operator.inputs),
        )
        for operator in pipeline.operators
        if operator.kind == "aggregate"
    ]


def add_outputs(pipeline, outputs, inner_operators=()):
    """Return `pipeline` with further operators. `outputs` share half of the output weight equally."""
    weight = sum(output.weight for output in pipeline.outputs) / len(outputs)
    return replace(
        pipeline,
        operators=(*pipeline.operators, *inner_operators, *outputs),
        outputs=(*pipeline.outputs, *(Output(operator.name, weight) for operator in outputs)),
    )
