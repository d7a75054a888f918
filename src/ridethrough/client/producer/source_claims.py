"""What a producer knows about the ownership of each of its sources. `claims` decides the transitions."""

import math
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from ridethrough.client.producer.kernel_inputs import convert_input, has_only_value
from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.source_state import SourceState
from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, extend_array
from ridethrough.model.epoch.owners import Fence, InputKey
from ridethrough.transport.node import Instant

CLAIM_TIMEOUT = 2.0  # seconds after which no call waits for a claim, and no reading is accepted without a grant

NO_INPUT, SEVERAL_INPUTS = -1, -2
_DEFAULTS: dict[str, np.generic] = {
    "claimed": np.int32(NO_INPUT),  # the input through which this producer has or needs the source
    "recorded": np.int32(NO_INPUT),  # the input of its group in the epoch
    "is_member": np.False_,  # whether that group includes this producer
    "was_granted": np.False_,  # since it was claimed
    "is_superseded": np.False_,
    "suspended_for": np.int32(NO_INPUT),  # the input of a fence request in this generation
    "wait_time": np.float64(math.inf),  # since which a reading has needed a grant or the leaves' answer
    "refusal_end": np.float64(-math.inf),
    "refused_ns": np.int64(0),  # readings before this time have been refused
    "unconfirmed_ns": np.int64(0),  # the greatest of its fences; the leaves are asked while it exceeds the next
    "confirmed_ns": np.int64(0),
    "inherited_ns": np.int64(0),  # an earlier process of this owner may have acknowledged HTTP readings before it
    "deferred_ns": np.int64(0),  # the windows before it are closed once the source is claimed for SHARDED_HTTP
    "shard": np.int32(0),  # the ID of the connector shard through which this producer gets it, or 0
    "needs_binding": np.False_,  # its group in the epoch does not name that shard
}

Columns = dict[str, NDArray[Any]]


class _Selection(Columns):
    """Copies of some sources' columns, each of which is taken when it is first read."""

    def __init__(self, columns: Columns, sources: IndexArray) -> None:
        self._columns, self._sources = columns, sources

    def __missing__(self, name: str) -> NDArray[Any]:
        return self.setdefault(name, self._columns[name].take(self._sources))


class SourceHolder(Protocol):
    """The part of `ProducerCore` that claims act on."""

    sealer: StreamReducer

    @property
    def catalog_indices(self) -> IntArray: ...

    def convert_to_own(self, sources: BitMap) -> IntArray: ...

    def convert_to_pipeline(self, sources: IntArray) -> BitMap: ...

    def describe_fences(self, sources: IntArray, now: Instant) -> tuple[Fence, ...]: ...

    def apply_fence(self, fence: Fence, now: Instant) -> None: ...

    def drop_sources(self, sources: IntArray, now: Instant) -> None: ...

    def replace_owner(self, owner: int, now: Instant) -> None: ...

    def flush_windows(self, now: Instant) -> object: ...


def mark_granted(rows: Columns) -> BoolArray:
    is_granted: BoolArray = (rows["claimed"] == rows["recorded"]) & rows["is_member"]
    return is_granted


class SourceClaims:
    """Source indices are the producer's own. An input is numbered by its position in `inputs`."""

    def __init__(self) -> None:
        self.inputs: list[InputKey] = []
        self.rows: Columns = {name: np.full(0, value) for name, value in _DEFAULTS.items()}
        self.accepted = np.zeros(0, np.int32)  # by source: the input whose readings are accepted now
        self._input_indices: dict[InputKey, int] = {}

    def resize_table(self, source_count: int) -> None:
        self.rows = {
            name: extend_array(self.rows[name][:source_count], source_count, _DEFAULTS[name]) for name in self.rows
        }
        self.accepted = extend_array(self.accepted[:source_count], source_count, NO_INPUT)

    def select_rows(self, sources: IndexArray) -> Columns:
        return _Selection(self.rows, sources)

    def get_input_index(self, key: InputKey) -> int:
        if (index := self._input_indices.setdefault(key, len(self.inputs))) == len(self.inputs):
            self.inputs.append(key)
        return index

    def get_states(self, sources: IndexArray, key: InputKey, now: float) -> NDArray[np.int8]:
        """Return the `SourceState` of each of `sources`."""
        rows, index = self.select_rows(sources), self.get_input_index(key)
        is_accepted, is_claimed = self.accepted[sources] == index, rows["claimed"] == index
        is_foreign = (rows["claimed"] != NO_INPUT) | (rows["refusal_end"] > now)
        is_foreign |= (rows["recorded"] != NO_INPUT) & (rows["recorded"] != index)
        is_foreign |= (rows["recorded"] == index) & ~rows["is_member"] & (not key.is_shared)
        conditions = {
            SourceState.GRANTED: is_accepted & mark_granted(rows),
            SourceState.PENDING: is_accepted,
            SourceState.WAITING: is_claimed,
            SourceState.SUPERSEDED: rows["is_superseded"],
            SourceState.FOREIGN: is_foreign,
        }
        return np.select(list(conditions.values()), list(conditions), SourceState.UNCLAIMED).astype(np.int8)

    def mark_claimed(self) -> BoolArray:
        is_claimed: BoolArray = self.rows["claimed"] != NO_INPUT
        return is_claimed

    def mark_other_inputs(self, sources: IndexArray, key: InputKey) -> BoolArray:
        claimed = self.rows["claimed"][sources]
        is_other: BoolArray = (claimed != NO_INPUT) & (claimed != self.get_input_index(key))
        return is_other

    def accepts_sources(self, sources: IndexArray, key: InputKey) -> bool:
        """Whether the readings of all `sources` are accepted now, without a further claim."""
        return has_only_value(self.accepted, convert_input(sources, np.int64), self.get_input_index(key))

    def record_refusals(self, sources: IndexArray, timestamps: IntArray) -> None:
        """No window of these readings is whole, should their sources be accepted later."""
        np.maximum.at(self.rows["refused_ns"], sources, timestamps + 1)

    def split_by_input(self, sources: IntArray) -> list[tuple[InputKey, IntArray]]:
        """Group `sources` by their claimed input, or else by their recorded one."""
        rows = self.select_rows(sources)
        indices = np.where(rows["claimed"] == NO_INPUT, rows["recorded"], rows["claimed"])
        parts = ((key, sources[indices == index]) for index, key in enumerate(self.inputs))
        return [(key, own) for key, own in parts if len(own)]

    def list_own_sources(self, sources: IntArray) -> IntArray:
        return sources.compress((self.rows["claimed"][sources] != NO_INPUT) | self.rows["is_member"][sources])

    def mark_joinable(self, sources: IntArray, key: InputKey) -> BoolArray:
        recorded = self.rows["recorded"][sources]
        is_joinable: BoolArray = (recorded == NO_INPUT) | ((recorded == self.get_input_index(key)) & key.is_shared)
        return is_joinable

    def has_overdue_claim(self, now: float) -> bool:
        return not mark_granted(self.select_rows(np.flatnonzero(self.rows["wait_time"] <= now - CLAIM_TIMEOUT))).all()
