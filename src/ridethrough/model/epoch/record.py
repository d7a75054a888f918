"""A decoded epoch with its encoding, its compiled graphs and its loads."""

from dataclasses import dataclass
from functools import cached_property
from weakref import WeakValueDictionary

import numpy as np

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.encoding import compute_digest, decode_blob, make_decoder
from ridethrough.model.epoch.instances import Instances, add_copies, find_copied_operators
from ridethrough.model.epoch.placement import FORMAT_VERSION, UNASSIGNED, Deployment, Epoch
from ridethrough.model.errors import RidethroughError
from ridethrough.model.resources import select_memory


def _add_loads(loads: IntArray, slot_range: slice, slots: IndexArray | None, demands: IntArray) -> None:
    if slots is not None:
        operators = ((slots >= slot_range.start) & (slots < slot_range.stop)).nonzero()[0]
        np.add.at(loads, slots[operators] - slot_range.start, demands[operators])


_EPOCH_DECODER = make_decoder(Epoch, accepts_runs=True)


@dataclass(frozen=True, eq=False)
class EpochRecord:
    """An epoch with its encoding and the graphs that it names, keyed by digest."""

    epoch: Epoch
    data: bytes
    digest: bytes
    graphs: dict[bytes, CompiledGraph]
    graph_blobs: dict[bytes, bytes]

    @property
    def placement_digest(self) -> bytes:
        """The digest of the epoch that `Epoch.placement` names."""
        return self.epoch.inherited_digest or self.digest

    def get_demands(self) -> IntArray:
        demands = [self.graphs[deployment.graph_digest].demands for deployment in self.epoch.deployments]
        return np.concatenate([np.zeros(0, dtype=np.int64), *demands])

    def get_machine_demands(self) -> IntArray:
        return self.epoch.unflatten_resources(self.epoch.machine_demands, len(self.epoch.operator_slots))

    @cached_property
    def is_aggregate(self) -> BoolArray:
        is_aggregate = np.ones(len(self.epoch.operator_slots), np.bool_)
        for deployment in self.epoch.deployments:
            is_aggregate[deployment.operators][list(self.graphs[deployment.graph_digest].specs)] = False
        return is_aggregate

    @cached_property
    def is_copied(self) -> BoolArray:
        """See `find_copied_operators`."""
        epoch = self.epoch
        is_copied = np.zeros(len(epoch.operator_slots), np.bool_)
        if epoch.secondary_slots is not None:
            for deployment in epoch.deployments:
                graph, operators = self.graphs[deployment.graph_digest], deployment.operators
                slots = epoch.operator_slots[operators], epoch.secondary_slots[operators]
                is_copied[operators] = find_copied_operators(graph, *slots)
        return is_copied

    @cached_property
    def copy_slots(self) -> IndexArray | None:
        """`Epoch.secondary_slots`, with UNASSIGNED for the shared operators."""
        slots = self.epoch.secondary_slots
        return None if slots is None else np.where(self.is_copied, slots, UNASSIGNED)

    @cached_property
    def _instances(self) -> dict[str, Instances]:
        return {}

    def get_instances(self, deployment: Deployment) -> Instances:
        """Return what both epochs compute for `deployment`."""
        if (instances := self._instances.get(deployment.name)) is None:
            epoch, graph, operators = self.epoch, self.graphs[deployment.graph_digest], deployment.operators
            slots, offset = epoch.operator_slots[operators], deployment.operator_offset
            if epoch.secondary_slots is not None:
                secondary_slots, offset = epoch.secondary_slots[operators], 2 * offset
                if (is_copied := self.is_copied[operators]).any():
                    graph, slots = add_copies(graph, is_copied), np.concatenate([slots, secondary_slots[is_copied]])
            instances = self._instances[deployment.name] = Instances(graph, slots, offset)
        return instances

    def _select_idle_standbys(self) -> IndexArray | None:
        """Return `Epoch.standby_slots` without the workers that also run the operator's copy, which count once."""
        slots = self.epoch.standby_slots
        if slots is None or self.copy_slots is None:
            return slots
        return np.where(slots == self.copy_slots, UNASSIGNED, slots)

    def compute_slot_loads(self, slot_range: slice) -> IntArray:
        """Return the `units` on each slot of `slot_range`: of both epochs' operators."""
        epoch, demands = self.epoch, self.get_demands()
        loads = np.zeros(slot_range.stop - slot_range.start, dtype=np.int64)
        _add_loads(loads, slot_range, epoch.operator_slots, demands)
        _add_loads(loads, slot_range, self.copy_slots, demands)
        return loads

    def compute_machine_loads(self, slot_range: slice | None = None) -> IntArray:
        """Return the machine resources of all replicas and copies, with one row for each slot of `slot_range`."""
        epoch, count = self.epoch, len(self.epoch.operator_slots)
        slot_range = slot_range or slice(0, len(epoch.incarnations))
        warm, cold = (epoch.unflatten_resources(amounts, count) for amounts in (epoch.warm_demands, epoch.cold_demands))
        standby_demands = cold if epoch.warm_standbys is None else np.where(epoch.warm_standbys[:, None], warm, cold)
        loads = np.zeros((slot_range.stop - slot_range.start, len(epoch.resource_names)), dtype=np.int64)
        _add_loads(loads, slot_range, epoch.operator_slots, self.get_machine_demands())
        _add_loads(loads, slot_range, self.copy_slots, self.get_machine_demands())
        _add_loads(loads, slot_range, self._select_idle_standbys(), standby_demands)
        _add_loads(loads, slot_range, epoch.learner_slots, select_memory(warm, epoch.resource_names))
        return loads

    def compute_cluster_loads(self) -> IntArray:
        loads = self.compute_slot_loads(slice(0, len(self.epoch.incarnations)))
        return np.add.reduceat(loads, self.epoch.slot_offsets[:-1])


def decode_epoch(data: bytes) -> Epoch:
    epoch: Epoch = _EPOCH_DECODER.decode(data)
    if epoch.format_version != FORMAT_VERSION:
        raise RidethroughError(
            f"epoch {epoch.number} has format version {epoch.format_version}; this release reads {FORMAT_VERSION}"
        )
    return epoch


_decoded_graphs: WeakValueDictionary[bytes, CompiledGraph] = WeakValueDictionary()  # by blob


def _decode_graph(blob: bytes) -> CompiledGraph:
    """A process follows the epochs once for each pipeline that it uses, and each epoch has every pipeline's graph."""
    if (graph := _decoded_graphs.get(blob)) is None:
        graph = _decoded_graphs[blob] = decode_blob(blob, CompiledGraph)
    return graph


def decode_record(data: bytes, graph_blobs: dict[bytes, bytes], previous: EpochRecord | None) -> EpochRecord:
    """Decode an epoch. Each graph comes from `previous` or else from `graph_blobs`; KeyError if from neither."""
    epoch = decode_epoch(data)
    graphs, blobs = {}, {}
    for deployment in (*epoch.deployments, *epoch.staged_deployments):
        digest = deployment.graph_digest
        if previous is not None and digest in previous.graphs:
            graphs[digest], blobs[digest] = previous.graphs[digest], previous.graph_blobs[digest]
        else:
            graphs[digest], blobs[digest] = _decode_graph(graph_blobs[digest]), graph_blobs[digest]
    return EpochRecord(epoch, data, compute_digest(data), graphs, blobs)
