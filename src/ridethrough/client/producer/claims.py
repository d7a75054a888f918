"""Decides through which input a producer accepts each source's readings. Performs no I/O and reads no clock.

The first reading of a source claims it. It is accepted at once if no other input has the source, and otherwise once
an epoch has granted the claim. In either case the former owners' fences apply first. A fence request suspends a source
until the pipeline's next generation. experiments/models/source_fencing.pml checks these rules.

Processes with one `id` are one owner only in succession. One that overlaps an older one becomes another owner.
"""

import logging
import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.claim_fences import ClaimFences
from ridethrough.client.producer.leaf_fences import LeafFencer
from ridethrough.client.producer.source_claims import (
    CLAIM_TIMEOUT,
    NO_INPUT,
    SEVERAL_INPUTS,
    SourceClaims,
    SourceHolder,
    mark_granted,
)
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, InputKey, Ownership, may_supersede
from ridethrough.transport.messages import (
    Claim,
    ClaimAcknowledgement,
    ClaimRefusal,
    FenceReply,
    FenceRequest,
    LeafFenceReply,
    OwnerConflict,
    Release,
)
from ridethrough.transport.node import Instant, Link
from ridethrough.transport.pool import LinkPool

logger = logging.getLogger(__name__)

RETRY_INTERVAL = 0.2  # of a message to the placers, which a new leader lacks
MAX_IDLE_TIME = 0.5  # between calls of `advance`, unless the process has stalled
REFUSAL_PERIOD = 1.0  # after which a refused source is claimed again


class ClaimTable:
    """Source indices are the producer's own."""

    def __init__(self, holder: SourceHolder, placers: LinkPool, leaves: LeafFencer, registration: Claim) -> None:
        """`registration` is the claim without sources, which names the owner and the pipeline."""
        self.registration = registration
        self._is_release_received = False
        # Set by a shard's owner, to apply what it has from the shard's previous owner. It is silent until then.
        self.prepare_answer: Callable[[Instant], None] | None = None
        self.table = SourceClaims()
        self.fences = ClaimFences(self.table, holder, leaves)
        self._holder, self._placers = holder, placers
        self._batching_delay = 0.0  # sources that appear within this time share a message
        self._view: PipelineView | None = None
        self._ownership = Ownership(registration.pipeline)
        self._requests: list[tuple[Link, FenceRequest]] = []  # of another version, which may arrive later
        self._registration_epoch = math.inf  # from which every grant has been preceded by a request to this owner
        self._is_optimistic = self._has_superseded_sources = False
        self._release: Release | None = None
        self._logged_reasons: set[str] = set()
        self._start_time = self._active_time = math.inf
        self._groups_version: tuple[int, bytes, int] | None = None  # the owner and `_version` that `table` reflects
        self._expiry_ns = 0  # while the release is pending: the start of the first window that is not due
        self._last_send_time = self._next_send_time = -math.inf

    def set_view(self, view: PipelineView, source_count: int, now: Instant) -> None:
        previous, self._view, self._batching_delay = self._view, view, self._holder.sealer.schedule.batching_delay
        self._ownership = view.record.epoch.find_ownership(self.registration.pipeline)
        self._start_time = min(self._start_time, now.monotonic)
        self.registration = replace(
            self.registration, catalog_digest=view.deployment.catalog_digest, generation=self._ownership.generation
        )
        if previous and (previous.record.epoch.placement != view.record.epoch.placement):
            self.fences.needs_leaf_requests = True
        version, self._groups_version = self._groups_version, (self.registration.owner, *self._version)
        if previous is None or version != self._groups_version:
            self.table.resize_table(source_count)
            self._read_groups(previous is None, now)
            self._schedule_claims()
        if previous is None:
            self.fences.apply_releases(self.registration.catalog_digest, now)
        self._update_optimism(now)

    def send_registration(self, link: Link) -> None:
        age = 0.0 if self._start_time == math.inf else self._active_time - self._start_time
        link.send(replace(self.registration, age=age))

    def answer_requests(self, now: Instant) -> None:
        """Answer the fence requests that arrived before their view. Call this after `set_view`."""
        requests, self._requests = self._requests, []
        for link, request in requests:
            if request.generation >= self._ownership.generation:
                self._answer_request(link, request, now)

    def reset_sources(self) -> None:
        """Call this before the first reading, and `set_view` afterwards."""
        self._view = None
        self.table.resize_table(0)

    def list_superseded(self, sources: IntArray) -> IntArray:
        is_superseded = self.table.rows["is_superseded"]
        return np.unique(sources[is_superseded[sources]]) if self._has_superseded_sources else NO_INDICES

    def claim_sources(self, sources: IndexArray, key: InputKey, now: Instant) -> BoolArray | None:
        """Mark the `sources` whose readings must be refused now, or return None if there is none.

        An index that is not in the catalog is neither claimed nor marked.
        """
        if self.table.accepts_sources(sources, key):
            return None
        index = self.table.get_input_index(key)
        is_missing = self.table.accepted.take(sources, mode="clip") != index
        is_missing &= (sources >= 0) & (sources < len(self.table.accepted))
        missing = self._holder.convert_to_own(self._holder.convert_to_pipeline(sources[is_missing].astype(np.int64)))
        if self._release is None:
            self._add_claims(missing, index, now)
        is_refused = np.zeros(len(self.table.accepted), np.bool_)
        is_refused[missing] = self.table.accepted[missing] != index
        return is_refused.take(sources, mode="clip") & is_missing if is_refused.any() else None

    def bind_sources(self, sources: IndexArray | IntArray, shards: IntArray | int) -> None:
        """Record the connector shard of each source, or 0. The placers then move the sources with their shards."""
        previous, self.table.rows["shard"][sources] = self.table.rows["shard"][sources], shards
        if (self.table.rows["shard"][sources] != previous).any():
            self._update_bindings(sources.astype(np.int64))
            self._schedule_claims()

    def is_waiting(self, sources: IndexArray, key: InputKey, now: float) -> bool:
        """Whether a claim of one of `sources`, whose readings are refused now, is undecided and not overdue.

        While any claim is overdue, a wait would probably only make the readings of the granted sources late.
        """
        if self.table.has_overdue_claim(now):
            return False
        is_claimed = self.table.rows["claimed"][sources] == self.table.get_input_index(key)
        return bool((self.table.rows["wait_time"][sources[is_claimed]] + CLAIM_TIMEOUT > now).any())

    def release_sources(self, keeps_sources: bool, now: Instant) -> None:
        """Accept no further reading, and tell the placers what this producer has sealed and accepted."""
        own, owner = self.table.list_own_sources(np.arange(len(self.table.accepted))), self.registration
        fences = self.fences.describe_fences(own, now)
        keeps_sources &= owner.owner != owner.incarnation  # no later process has that owner
        self._release = Release(owner.owner, owner.pipeline, owner.catalog_digest, fences, keeps_sources)
        self._is_release_received = not (fences or (len(own) and not keeps_sources))
        self._update_acceptance(own, now)
        self._next_send_time = -math.inf

    def handle_message(
        self,
        link: Link,
        message: ClaimAcknowledgement | ClaimRefusal | FenceRequest | OwnerConflict | Release,
        now: Instant,
    ) -> None:
        match message:
            case ClaimAcknowledgement():
                self._is_release_received |= message.is_release
                self._registration_epoch = min(self._registration_epoch, message.epoch)
                self._update_optimism(now)
            case ClaimRefusal() if message.catalog_digest == self.registration.catalog_digest:
                if message.reason not in self._logged_reasons:
                    self._logged_reasons.add(message.reason)
                    details = {"pipeline": self.registration.pipeline, "reason": message.reason}
                    logger.warning("the placers refused a claim of sources", extra=details)
                sources = self._holder.convert_to_own(message.sources)
                rows = self.table.select_rows(sources)
                sources = sources[(rows["claimed"] == self.table.get_input_index(message.input)) & ~mark_granted(rows)]
                self.table.rows["refusal_end"][sources] = now.monotonic + REFUSAL_PERIOD
                self._remove_claims(sources, now)
            case FenceRequest():
                self._answer_request(link, message, now)
            case OwnerConflict() if self.registration.incarnation not in (0, self.registration.owner):
                self._replace_owner(now)
            case Release() if message not in self.fences.releases:
                self.fences.releases.append(message)
                if self._view is not None:
                    self.fences.apply_releases(self.registration.catalog_digest, now)

    def record_leaf_reply(self, reply: LeafFenceReply, sender: str | int | None, now: Instant) -> None:
        self._update_acceptance(self.fences.record_leaf_reply(reply, sender, now), now)

    def advance(self, now: Instant) -> float:
        """Return the time of the next call."""
        if self._view is None:
            return math.inf
        self._discount_stall(now.monotonic)
        if self.fences.needs_leaf_requests:
            self._update_acceptance(self.fences.request_confirmations(self._view, now), now)
        if now.monotonic >= self._next_send_time:
            has_sent = self._send_claims(now)
            self._last_send_time = now.monotonic if has_sent else self._last_send_time
            self._next_send_time = now.monotonic + RETRY_INTERVAL if has_sent else math.inf
        return min(self._next_send_time, self.fences.leaves.send_requests(now.monotonic))

    @property
    def is_release_acknowledged(self) -> bool:
        """A process with the same ID needs no grant, so the fences of the open windows must already be in its epoch."""
        release, ownership = self._release, self._ownership
        if release is None or not self._is_release_received:
            return False
        if not release.keeps_sources or release.catalog_digest != self.registration.catalog_digest:
            return True
        kept = ownership.find_sources(release.owner)
        return not any(
            (fence.sources & kept).difference(
                BitMap().union(*(item.sources for item in ownership.fences if item.start_ns >= fence.start_ns))
            )
            for fence in release.fences
            if fence.start_ns > max(fence.closed_ns, self._expiry_ns)
        )

    @property
    def is_optimistic(self) -> bool:
        """Whether the readings of an unowned source are accepted before its grant."""
        return self._is_optimistic

    @property
    def needs_advance(self) -> bool:
        return self.fences.needs_leaf_requests or self._next_send_time <= self._last_send_time + self._batching_delay

    @property
    def _version(self) -> tuple[bytes, int]:
        return self.registration.catalog_digest, self.registration.generation

    def _replace_owner(self, now: Instant) -> None:
        """Claim the sources from the older process, like any other producer."""
        if self._release is None:
            self.registration = replace(self.registration, owner=self.registration.incarnation)
            self._placers.broadcast(self.registration)
            self.table.rows["was_granted"][:] = False  # so that none counts as superseded
            self._holder.replace_owner(self.registration.owner, now)

    def _discount_stall(self, now: float) -> None:
        """The time for which the caller has blocked the event loop makes no claim overdue."""
        if now > self._active_time + MAX_IDLE_TIME:
            wait_times = self.table.rows["wait_time"]
            wait_times[wait_times < now] = np.minimum(wait_times[wait_times < now] + now - self._active_time, now)
        self._active_time = now

    def _read_groups(self, is_first_view: bool, now: Instant) -> None:
        table, owner = self.table.rows, self.registration.owner
        table["recorded"][:], table["is_member"][:], table["suspended_for"][:] = NO_INPUT, False, NO_INPUT
        for group in self._ownership.groups:
            sources = self._holder.convert_to_own(group.sources)
            table["recorded"][sources] = self.table.get_input_index(group.input)
            table["is_member"][sources] = owner in group.owners or not group.owners
            if is_first_view and group.owners == (owner,) and not group.input.is_shared:  # of an earlier process
                self.fences.inherit_group(group, sources, now)
        self._update_bindings(np.flatnonzero((table["shard"] != 0) | table["needs_binding"]))
        self._withdraw_moved_claims(now)
        is_granted = mark_granted(table)
        lost = np.flatnonzero(table["was_granted"] & ~is_granted)
        for key, sources in self.table.split_by_input(lost):
            taken = sources[~self.table.mark_joinable(sources, key)]
            superseding = [index for index, other in enumerate(self.table.inputs) if may_supersede(other, key)]
            table["is_superseded"][taken] = np.isin(table["recorded"][taken], superseding)
            table["wait_time"][sources] = np.minimum(table["wait_time"][sources], now.monotonic)
            self._remove_claims(taken, now)
        self._has_superseded_sources = bool(table["is_superseded"].any())
        is_claimed = self.table.mark_claimed()
        is_listed = is_claimed & (self._holder.catalog_indices >= 0)
        np.putmask(table["wait_time"], ~is_listed, math.inf)  # an update has removed the source
        pending = np.flatnonzero(is_listed & ~is_granted)  # also those that an update has restored
        table["wait_time"][pending] = np.minimum(table["wait_time"][pending], now.monotonic)
        is_fenced = is_claimed if self._ownership.fences else is_claimed & (table["deferred_ns"] > 0)
        self.fences.apply_fences(np.flatnonzero(is_fenced), self._ownership, now)
        table["was_granted"] |= is_granted
        is_settled = is_granted & (self.table.accepted == table["claimed"]) & (table["wait_time"] == math.inf)
        is_settled &= table["unconfirmed_ns"] <= table["confirmed_ns"]
        self._update_acceptance(np.flatnonzero(is_claimed & ~is_settled), now)

    def _update_bindings(self, changed: IntArray) -> None:
        table, selected = self.table.rows, self._holder.convert_to_pipeline(changed)
        table["needs_binding"][changed] = table["shard"][changed] != 0
        for group in self._ownership.groups:
            if group.shards and group.sources.intersect(selected):
                sources = self._holder.convert_to_own(group.sources & selected)
                table["needs_binding"][sources[(table["shard"][sources, None] == group.shards).any(axis=1)]] = False

    def _withdraw_moved_claims(self, now: Instant) -> None:
        """Give up the sources whose shard now has other owners."""
        table, owner = self.table.rows, self.registration.owner
        if self._view is not None and len(bound := np.flatnonzero((table["shard"] != 0) & (table["claimed"] >= 0))):
            own = [shard.id for shard in self._view.record.epoch.connector_shards if owner in shard.owners]
            moved = bound[~np.isin(table["shard"][bound], own)]
            table["needs_binding"][moved] = False
            self._remove_claims(moved[~mark_granted(self.table.select_rows(moved))], now)

    def _split_by_shard(self, sources: IntArray) -> dict[int, BitMap]:
        shards = self.table.rows["shard"][sources]
        keys = np.unique(shards).tolist()
        return {key: self._holder.convert_to_pipeline(sources[shards == key]) for key in keys if key}

    def _mark_active(self, sources: IntArray, now: Instant) -> BoolArray:
        """Mark the `sources` that have accepted readings in an open window."""
        sealer = self._holder.sealer
        return sealer.find_fence_times(sources)[1] > sealer.find_expiry_ns(now.wall)

    def _add_claims(self, sources: IntArray, index: int, now: Instant) -> None:
        table, rows = self.table.rows, self.table.select_rows(sources)
        is_recorded = (rows["recorded"] == index) & rows["is_member"]
        is_free = (rows["claimed"] == NO_INPUT) | (mark_granted(rows) & ~self._mark_active(sources, now))
        is_free &= ~rows["is_superseded"] & (is_recorded | (rows["refusal_end"] <= now.monotonic))
        added = sources[is_free & (rows["claimed"] != index)]
        self._remove_claims(added[table["claimed"][added] != NO_INPUT], now)
        table["claimed"][added] = index
        self.fences.apply_fences(added, self._ownership, now)
        table["was_granted"][added] = mark_granted(self.table.select_rows(added))
        sources = sources[table["claimed"][sources] == index]
        if len(started := sources[table["wait_time"][sources] == math.inf]):
            table["wait_time"][started] = now.monotonic
            self._update_acceptance(started, now)
            self._schedule_claims()

    def _remove_claims(self, sources: IntArray, now: Instant) -> None:
        if len(sources):
            table, self.table.accepted[sources] = self.table.rows, NO_INPUT
            table["claimed"][sources], table["wait_time"][sources] = NO_INPUT, math.inf
            table["was_granted"][sources] = False
            self._holder.drop_sources(sources, now)

    def _update_optimism(self, now: Instant) -> None:
        """An owner that the leader cannot ask must not acknowledge readings that another owner's copy lacks."""
        self._discount_stall(now.monotonic)
        table, is_overdue = self.table.rows, self.table.has_overdue_claim(now.monotonic)
        is_registered = self._view is not None and self._view.record.epoch.number >= self._registration_epoch
        was_optimistic, self._is_optimistic = self._is_optimistic, is_registered and not is_overdue
        if self._is_optimistic != was_optimistic:
            self._update_acceptance(np.flatnonzero(table["claimed"] != NO_INPUT), now)

    def _update_acceptance(self, sources: IntArray, now: Instant) -> None:
        table, sealer = self.table.rows, self._holder.sealer
        for key, own in self.table.split_by_input(sources[table["claimed"][sources] != NO_INPUT]):
            rows, index = self.table.select_rows(own), self.table.get_input_index(key)
            is_granted, was_accepted = mark_granted(rows), self.table.accepted[own] == index
            # A load balancer gives two such gateways parts of one source, and one of them may be cut off.
            is_optimistic = self._is_optimistic and key != EXCLUSIVE_HTTP
            is_accepted = is_granted | (self.table.mark_joinable(own, key) & is_optimistic)
            is_accepted &= (rows["suspended_for"] == NO_INPUT) | ((rows["suspended_for"] == index) & key.is_shared)
            is_accepted &= (rows["unconfirmed_ns"] <= rows["confirmed_ns"]) & (self._release is None)
            self.table.accepted[own] = np.where(is_accepted, index, NO_INPUT)
            table["wait_time"][own[is_accepted & is_granted]] = math.inf
            if len(stopped := own[was_accepted & ~is_accepted]):  # its open windows must never be sealed as whole
                sealer.declare_gap(sealer.find_fence_times(stopped)[1], stopped, now.wall)
            if len(resumed := own[is_accepted & ~was_accepted & (rows["refused_ns"] > 0)]):
                sealer.declare_gap(table["refused_ns"][resumed], resumed, now.wall)

    def _answer_request(self, link: Link, request: FenceRequest, now: Instant) -> None:
        if self._view is None or (request.catalog_digest, request.generation) != self._version:
            self._requests = [item for item in self._requests if item[1].generation >= request.generation]
            self._requests.append((link, request))
            return
        if self.prepare_answer is not None:
            self.prepare_answer(now)
        elif self._ownership.find_forwarded_sources(self.registration.owner).intersect(request.sources):
            return
        table, index = self.table.rows, self.table.get_input_index(request.input)
        sources = self._holder.convert_to_own(request.sources)
        is_retained = self._mark_active(sources, now) & mark_granted(self.table.select_rows(sources))
        is_retained &= np.isin(
            table["claimed"][sources],
            [position for position, key in enumerate(self.table.inputs) if not may_supersede(request.input, key)],
        )
        if request.input.is_shared:  # this producer is or becomes another owner of that input
            is_retained &= table["claimed"][sources] != index
        retained, sources = sources[is_retained], sources[~is_retained]
        is_first = np.isin(table["suspended_for"][sources], (NO_INPUT, index))
        table["suspended_for"][sources] = np.where(is_first, index, SEVERAL_INPUTS)
        if len(own := self.table.list_own_sources(sources)):
            self._holder.flush_windows(now)  # the leaves refuse these rows after the grant
            self._update_acceptance(own, now)
        own = own[self.table.accepted[own] == NO_INPUT]
        link.send(
            FenceReply(
                request.sequence, self._holder.convert_to_pipeline(retained), self.fences.describe_fences(own, now)
            )
        )

    def _schedule_claims(self) -> None:
        self._next_send_time = min(self._next_send_time, self._last_send_time + self._batching_delay)

    def _send_claims(self, now: Instant) -> bool:
        """Return whether a message awaits an answer."""
        if self._release is not None:
            self._expiry_ns = self._holder.sealer.find_expiry_ns(now.wall)
            if not self.is_release_acknowledged:
                self._placers.broadcast(self._release)
            return not self.is_release_acknowledged
        self._withdraw_moved_claims(now)
        self._update_optimism(now)
        table = self.table.rows
        is_granted = mark_granted(table)
        is_needed = (table["wait_time"] < math.inf) & (~is_granted | (table["suspended_for"] != NO_INPUT))
        is_needed |= table["needs_binding"] & is_granted
        claims = [
            replace(
                self.registration,
                input=key,
                sources=self._holder.convert_to_pipeline(sources),
                shards=self._split_by_shard(sources),
            )
            for key, sources in self.table.split_by_input(np.flatnonzero(is_needed))
        ]
        claims += [self.registration] if self._registration_epoch == math.inf else []
        for claim in claims:
            self._placers.broadcast(claim)
        return bool(claims)
