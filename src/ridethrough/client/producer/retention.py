"""A window's sealed rows, which a producer keeps until their deadline, and their acknowledgements. Performs no I/O."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from ridethrough.client.producer.receivers import find_receivers
from ridethrough.client.producer.routing import RoutingTable
from ridethrough.client.producer.sealed_rows import ROW_INSUFFICIENT, SealedRows
from ridethrough.model.arrays import NO_INDICES, BoolArray, IntArray
from ridethrough.operators import table_format as wire
from ridethrough.transport.messages import RowFrame


class SentFrame(NamedTuple):
    frame: RowFrame
    address: str
    table: RoutingTable


def _list_sent_sources(rows: bytes, table: RoutingTable) -> IntArray:
    graph = table.view.graph
    width = wire.compute_row_width(len(graph.metrics), bool(graph.angle_metrics))
    return table.own_indices.take(np.frombuffer(rows, np.int64)[::width] & wire.INDEX_MASK)


class RetainedWindow:
    def __init__(self, window: int) -> None:
        self.window = window
        self.released: list[SealedRows] = []
        self.held: list[SealedRows] = []  # by their sources' release limits
        self.deferred: list[SealedRows] = []  # until the report time
        self.unsealed: list[SealedRows] = []  # the reports at the report time, which a later part may supersede
        self.unacknowledged: dict[int, SentFrame] = {}  # those with rows, by the `id` of the frame
        self.send_time = 0.0  # the Unix time of the latest frame
        self._acknowledged: list[tuple[bytes, RoutingTable]] = []  # the rows of each such frame

    def convert_parts(self, convert: Callable[[SealedRows], SealedRows]) -> None:
        for parts in (self.released, self.held, self.deferred, self.unsealed):
            parts[:] = [part for part in map(convert, parts) if not part.is_empty]

    def record_acknowledgement(self, frame: RowFrame) -> None:
        if sent := self.unacknowledged.pop(id(frame), None):
            self._acknowledged.append((frame.rows, sent.table))

    def list_row_sources(self, parts: Iterable[SealedRows] | None = None) -> IntArray:
        words = np.concatenate(
            [NO_INDICES, *(part.rows[:, 0] for part in parts or (*self.released, *self.held, *self.deferred))]
        )
        sources: IntArray = words[words & ROW_INSUFFICIENT == 0] & wire.INDEX_MASK
        return sources

    def mark_in_transit(self, sources: IntArray, table: RoutingTable, is_owned: BoolArray) -> BoolArray:
        """Mark the `sources` whose row waits for its grant or release, or for a worker of the current `table`."""
        if (is_waiting := ~is_owned[sources]).any():
            rows = find_receivers(table.view, table.pipeline_indices[sources])[0]
            is_waiting &= (np.bincount(rows, minlength=len(sources)) > 0) & ~self.mark_received(sources, len(is_owned))
        if not (self.held or self.deferred or self.unacknowledged):
            return is_waiting
        is_pending = np.zeros(len(is_owned), np.bool_)
        for frame, address, sent_table in self.unacknowledged.values():
            sent = _list_sent_sources(frame.rows, sent_table)
            if sent_table is not table:
                sent = np.intersect1d(sent, table.list_sources(sent_table.incarnations[address]))
            is_pending[sent] = True
        if self.held or self.deferred:
            is_pending[self.list_row_sources((*self.held, *self.deferred))] = True
        return is_waiting | (is_pending[sources] & table.has_edges[sources])

    def mark_received(self, sources: IntArray, source_count: int) -> BoolArray:
        """Mark the `sources` whose row a worker of any epoch has acknowledged."""
        is_received = np.zeros(source_count, np.bool_)
        for rows, table in self._acknowledged:
            is_received[_list_sent_sources(rows, table)] = True
        return is_received[sources]

    def mark_undelivered(
        self, sources: IntArray, table: RoutingTable, is_owned: BoolArray
    ) -> tuple[BoolArray, BoolArray]:
        """Mark the `sources` whose row is in transit, and those whose row has no worker and has never had one."""
        is_lost = ~table.has_edges[sources]
        if is_lost.any():
            is_lost &= ~self.mark_received(sources, len(is_owned))
        return self.mark_in_transit(sources, table, is_owned), is_lost


class DeliveryCheck:
    """Follows the rows that were sealed when it was created, through any later epochs."""

    def __init__(
        self, windows: Iterable[RetainedWindow], get_routes: Callable[[], tuple[RoutingTable, BoolArray]]
    ) -> None:
        """`get_routes` returns the current table, and which sources are owned."""
        self._get_routes = get_routes
        self._windows = []  # with the sources of each, and which of them must reach a worker even if they are shed
        for retained in windows:
            sources = retained.list_row_sources()
            self._windows.append((retained, sources, retained.mark_in_transit(sources, *get_routes())))

    def list_undelivered(self) -> list[tuple[int, int]]:
        """Return pairs of a window and a positive count of its undelivered sources."""
        counts = []
        for retained, sources, is_required in self._windows:
            is_in_transit, is_lost = retained.mark_undelivered(sources, *self._get_routes())
            if len(undelivered := sources[is_in_transit | (is_lost & is_required)]):  # unless they were dropped
                counts.append((retained.window, int(np.isin(undelivered, retained.list_row_sources()).sum())))
        return [entry for entry in counts if entry[1]]
