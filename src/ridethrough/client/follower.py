"""Follows one pipeline through the epochs, from the placers and from a few relays. Performs no I/O."""

import math
from collections.abc import Callable, Sequence

from ridethrough.client.confirmation import EpochConfirmation
from ridethrough.client.relay_selection import select_lease_relays, select_relays
from ridethrough.model.compiled_graph import Catalog
from ridethrough.model.data.result import PipelineView
from ridethrough.model.encoding import compute_digest, decode_blob
from ridethrough.model.epoch import UNASSIGNED, Epoch, EpochRecord
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.placers import PlacerSet
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.messages import (
    CatalogReply,
    CatalogRequest,
    EpochUpdate,
    Message,
    Ping,
    Pong,
    Refusal,
    Watch,
)
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import STEEP_BACKOFF_FACTOR, LinkPool

CATALOG_MISS_DELAY = 0.01  # before a placer is asked again
CATALOG_RETRY_INTERVAL = 0.25
CATALOG_SECONDS_PER_SOURCE = 6e-6  # a large catalog takes longer, and each retry makes another placer send it


class EpochFollower:
    """A `Node` that keeps `feed` current. With a `pipeline` name it also keeps `view`."""

    def __init__(self, placer_addresses: Sequence[str], pipeline: str | None, network: Network) -> None:
        self.relay_position = 0.5  # in [0, 1); selects the relay to watch within each part of the fleet
        self.host_cluster: str | None = None  # if possible, no watched relay shares a failure domain with it
        self.holds_lease = False  # whether a majority of the watched relays renew one
        self.feed = EpochFeed()
        self.on_epoch: Callable[[Epoch], None] = lambda _: None
        self.on_placer_link: Callable[[Link], None] = lambda _: None
        self.view: PipelineView | None = None
        self.error: RidethroughError | None = None
        self.placer_links = LinkPool(network, self._watch_placer)
        self.relay_links = LinkPool(network, self._watch_relay)
        if pipeline is not None:  # a process may have hundreds of these, and their other links deliver the repair
            self.placer_links.backoff_factor = self.relay_links.backoff_factor = STEEP_BACKOFF_FACTOR
        self.relay_addresses: set[str] = set()
        self._confirmation: EpochConfirmation | None = None
        self._relay_placement: tuple[bytes, str | None] | None = None  # for which the relays were selected
        self._relay_slots: set[int] = set()
        self._placer_addresses = self._seeds = placer_addresses
        self._placers = PlacerSet()
        self._keychain = network.keychain
        self._pipeline = pipeline
        self._is_started = False
        self._refusing_placers: set[str] = set()
        self._catalog: tuple[bytes, Catalog] | None = None
        self._requested_digest = b""
        self._request_count = 0
        self._reply_deadlines: dict[str | None, float] = {}  # of each placer that was asked for that catalog
        self._retry_interval = CATALOG_RETRY_INTERVAL
        self._next_request_time = self._next_relay_request_time = math.inf
        self._relay_request_count = 0

    def adopt_placers(self, placers: PlacerSet) -> None:
        self._placers = placers.merge_previous(self._placers)
        self._placer_addresses = self._placers.merge_seeds(self._seeds)
        self._keychain.placer_addresses = set(self._placer_addresses)

    def request_confirmation(self) -> None:
        """Make `has_current_view` wait for an `EpochConfirmation`. Call this before `advance`."""
        self._confirmation = EpochConfirmation()

    @property
    def has_current_view(self) -> bool:
        """Whether `view` is of the latest pipeline version that the client can know of."""
        return self.view is not None and not (self._confirmation or self._requested_digest or self.error)

    def send_watch(self, address: str, link: Link) -> None:
        link.send(Watch(self.feed.number))

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        placer_address = self.placer_links.get_address(link)
        match message:
            case Pong() if self._confirmation and (relay_address := self.relay_links.get_address(link)):
                self._confirmation.record_relay_answer(relay_address, now.monotonic)
            case EpochUpdate():
                if self._confirmation and placer_address:
                    self._confirmation.record_placer_answer(placer_address)
                if record := self.feed.receive_update(link, message):
                    self.adopt_placers(record.epoch.placers)
                    self.on_epoch(record.epoch)
                    self.placer_links.set_addresses(self._placer_addresses, now.monotonic)
                    if placer_address in self._placer_addresses:  # it is up, so ask it first for the catalog
                        self._request_count = self._placer_addresses.index(placer_address)
                    self._watch_relays(record, now)
                    self._update_view(record, now)
            case CatalogReply(blob=b"") if self._requested_digest:
                self._handle_catalog_miss(placer_address, now)
            case CatalogReply() if self.feed.record and compute_digest(message.blob) == self._requested_digest:
                self._catalog = (self._requested_digest, decode_blob(message.blob, Catalog))
                self._update_view(self.feed.record, now)
            case Refusal():
                if placer_address is not None:
                    self._refusing_placers.add(placer_address)
                if 2 * len(self._refusing_placers) > len(self._placer_addresses):
                    self.error = RidethroughError(f"the placers refused the connection: {message.reason}")

    def handle_close(self, link: Link, now: Instant) -> None:
        self.placer_links.handle_close(link, now.monotonic)
        self.relay_links.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        if not self._is_started:
            self._is_started = True
            self.placer_links.set_addresses(self._placer_addresses, now.monotonic)
        if now.monotonic >= self._next_request_time:
            address = self._placer_addresses[self._request_count % len(self._placer_addresses)]
            self._request_count += 1
            self._request_catalog(address, now)
            self._next_request_time = self._reply_deadlines[address]
        if now.monotonic >= self._next_relay_request_time:  # no placer has answered, and a relay may reach one
            self._next_relay_request_time = now.monotonic + self._retry_interval
            self._relay_request_count += 1
            if links := list(self.relay_links.list_links()):
                links[self._relay_request_count % len(links)].send(CatalogRequest(self._requested_digest))
        next_time = min(self._next_request_time, self._next_relay_request_time)
        if confirmation := self._confirmation:
            timeout_time = confirmation.advance(self._placer_addresses, self.relay_addresses, now.monotonic)
            next_time, self._confirmation = (
                min(next_time, timeout_time),
                None if confirmation.is_confirmed else confirmation,
            )
        return min(next_time, self.placer_links.advance(now.monotonic), self.relay_links.advance(now.monotonic))

    def _watch_placer(self, address: str, link: Link) -> None:
        self.on_placer_link(link)  # first, so that a placer's answer to it precedes the epoch
        self.send_watch(address, link)

    def _watch_relay(self, address: str, link: Link) -> None:
        self.send_watch(address, link)
        if self._confirmation:
            link.send(Ping())

    def _request_catalog(self, address: str, now: Instant) -> None:
        """Ask the placer at `address`, unless its reply may still be in transit."""
        if now.monotonic >= self._reply_deadlines.get(address, -math.inf):
            self._reply_deadlines[address] = now.monotonic + self._retry_interval
            self.placer_links.send(address, CatalogRequest(self._requested_digest))

    def _handle_catalog_miss(self, placer_address: str | None, now: Instant) -> None:
        """A miss means that the update is recent, and that probably only its committer has the catalog."""
        self._reply_deadlines[placer_address] = now.monotonic
        for address in self._placer_addresses:
            if address not in self._reply_deadlines:
                self._request_catalog(address, now)
        self._next_request_time = min(self._next_request_time, now.monotonic + CATALOG_MISS_DELAY)

    def _watch_relays(self, record: EpochRecord, now: Instant) -> None:
        if (placement := (record.placement_digest, self.host_cluster)) == self._relay_placement:
            return
        self._relay_placement = placement
        select = select_lease_relays if self.holds_lease else select_relays
        self._relay_slots = select(record.epoch, self.host_cluster, self._relay_slots, self.relay_position)
        self.relay_addresses = set(map(record.epoch.get_address, self._relay_slots))
        self.relay_links.set_addresses(self.relay_addresses, now.monotonic)

    def _update_view(self, record: EpochRecord, now: Instant) -> None:
        self._requested_digest, self._next_request_time, self._next_relay_request_time = b"", math.inf, math.inf
        if self._pipeline is None:
            return
        deployment = record.epoch.find_deployment(self._pipeline)
        if deployment is None:
            names = ", ".join(deployment.name for deployment in record.epoch.deployments) or "none"
            self.error = InvalidInputError(f"pipeline {self._pipeline!r} is not deployed (deployed: {names})")
        elif self.view is not None and (record.get_instances(deployment).slots == UNASSIGNED).all():
            return  # this epoch can deliver nothing, while workers that only the placers have lost may still be running
        elif self._catalog is not None and self._catalog[0] == deployment.catalog_digest:
            self.view = PipelineView(record, deployment, record.graphs[deployment.graph_digest], self._catalog[1])
            self.error = None
        else:
            self._requested_digest, self._next_request_time = deployment.catalog_digest, now.monotonic
            self._reply_deadlines = {}
            source_count = record.graphs[deployment.graph_digest].source_count
            self._retry_interval = max(CATALOG_RETRY_INTERVAL, CATALOG_SECONDS_PER_SOURCE * source_count)
            self._next_relay_request_time = now.monotonic + self._retry_interval
