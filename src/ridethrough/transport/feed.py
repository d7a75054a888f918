"""Receives epochs from upstream links and forwards them downstream, as deltas where possible. Performs no I/O."""

import logging
import math
from collections.abc import MutableMapping

from msgspec.structs import replace

from ridethrough.model.encoding import compress, compute_digest, decompress
from ridethrough.model.epoch import EpochRecord, decode_record
from ridethrough.transport.messages import EpochUpdate, Watch
from ridethrough.transport.node import Link, ProtocolError

logger = logging.getLogger(__name__)


def encode_update(record: EpochRecord, base: EpochRecord | None, signature: bytes = b"") -> EpochUpdate:
    return EpochUpdate(
        record.epoch.number,
        record.digest,
        base.digest if base else b"",
        compress(record.data, base.data if base else b""),
        tuple(blob for digest, blob in record.graph_blobs.items() if base is None or digest not in base.graphs),
        signature,
    )


class EpochFeed:
    """Holds the highest epoch seen. Refuses a lower one, and the same number with another digest.

    With `defers_updates`, the owner calls `send_update` for `watchers` after each epoch, in its own order.
    """

    def __init__(self, defers_updates: bool = False) -> None:
        self._defers_updates = defers_updates
        self.record: EpochRecord | None = None
        self.number = 0
        # By digest. The feeds of one client share it, so that it decodes each epoch once. They must have no watchers.
        self.shared_records: MutableMapping[bytes, EpochRecord] | None = None
        self._delta: EpochUpdate | None = None
        self._delta_base_number = 0
        self._signature = b""
        self._snapshot: EpochUpdate | None = None
        self._graph_numbers: dict[bytes, int] = {}  # by digest: the epoch since which every adopted one has the graph
        self._held_numbers: dict[Link, int] = {}
        self.watchers: dict[Link, None] = {}

    def receive_update(self, link: Link, update: EpochUpdate) -> EpochRecord | None:
        """Adopt and forward `update`. Return its record, or None if it was not adopted."""
        current = self.record
        if update.epoch <= self.number:
            if current is not None and update.epoch == self.number and update.digest != current.digest:
                logger.error("refused a second epoch with the same number", extra={"epoch": update.epoch})
            return None
        if self.shared_records is not None and (shared := self.shared_records.get(update.digest)) is not None:
            self.record, self.number = shared, shared.epoch.number
            return shared
        base = b""
        if update.base_digest:
            if current is None or current.digest != update.base_digest:
                link.send(Watch(0))
                return None
            base = current.data
        blobs = {compute_digest(blob): blob for blob in update.graph_blobs}
        data = decompress(update.payload, base)
        if compute_digest(data) != update.digest:  # only the number and the digest are signed
            raise ProtocolError(f"the payload of epoch {update.epoch} does not match its digest")
        try:
            record = decode_record(data, blobs, current)
        except KeyError:  # the sender has omitted a graph that this feed no longer holds
            link.send(Watch(0))
            return None
        self._adopt_record(record, update)
        if self.shared_records is not None:
            self.shared_records[record.digest] = record
        return record

    def publish_record(self, record: EpochRecord) -> bool:
        """Adopt and forward a committed epoch, unless it is not newer."""
        if record.epoch.number <= self.number:
            return False
        self._adopt_record(record, encode_update(record, self.record))
        return True

    def handle_watch(self, link: Link, watch: Watch) -> None:
        """Add a watcher, discarding what is known about earlier updates on `link`."""
        self._held_numbers.pop(link, None)
        self.add_watcher(link, watch.epoch)

    def add_watcher(self, link: Link, held_number: int) -> None:
        self.watchers[link] = None
        self.send_update(link, held_number)

    def send_update(self, link: Link, held_number: int = 0, max_bytes: float = math.inf) -> int:
        """Bring `link` up to date, unless it already is or the update exceeds `max_bytes`. Return the bytes sent."""
        held_number = self._held_numbers[link] = max(held_number, self._held_numbers.get(link, 0))
        if self.record is None or held_number >= self.number:
            return 0
        if self._delta is not None and held_number == self._delta_base_number:
            update = self._delta
        else:
            update = self._snapshot = self._snapshot or encode_update(self.record, None, self._signature)
            blobs = [blob for key, blob in self.record.graph_blobs.items() if self._graph_numbers[key] > held_number]
            update = replace(update, graph_blobs=tuple(blobs))
        size = len(update.payload) + sum(map(len, update.graph_blobs))
        if size > max_bytes:
            return 0
        self._held_numbers[link] = self.number
        link.send(update)
        return size

    def handle_close(self, link: Link) -> None:
        self._held_numbers.pop(link, None)
        self.watchers.pop(link, None)

    def _adopt_record(self, record: EpochRecord, update: EpochUpdate) -> None:
        if self._defers_updates:  # so that no watcher skips the previous epoch
            self._update_watchers()
        self._delta_base_number = self.number
        self._graph_numbers = {key: self._graph_numbers.get(key, record.epoch.number) for key in record.graph_blobs}
        self._delta, self._snapshot = (update, None) if update.base_digest else (None, update)
        self.record, self.number, self._signature = record, record.epoch.number, update.signature
        if not self._defers_updates:
            self._update_watchers()

    def _update_watchers(self) -> None:
        for link in self.watchers:
            self.send_update(link)
