"""Applies the former owners' fences to claimed sources, and describes this owner's. Performs no I/O."""

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.leaf_fences import LeafFencer
from ridethrough.client.producer.source_claims import NO_INPUT, SourceClaims, SourceHolder
from ridethrough.model.arrays import NO_INDICES, IntArray
from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, SHARDED_HTTP, Fence, InputKind, OwnerGroup, Ownership
from ridethrough.transport.messages import LeafFenceReply, Release
from ridethrough.transport.node import Instant


class ClaimFences:
    def __init__(self, table: SourceClaims, holder: SourceHolder, leaves: LeafFencer) -> None:
        self.leaves = leaves
        self.needs_leaf_requests = False
        self.releases: list[Release] = []  # of earlier processes with this `id`; no epoch may have their fences yet
        self._table, self._holder = table, holder

    def apply_fences(self, sources: IntArray, ownership: Ownership, now: Instant) -> None:
        self._apply_deferred(sources)
        for key, own in self._table.split_by_input(sources) if ownership.fences else ():
            listed = self._holder.convert_to_pipeline(own)
            for fence in ownership.fences:
                if fence.is_binding(key) and fence.sources.intersect(listed):
                    if fence.closed_ns or fence.start_ns:
                        self._holder.apply_fence(replace(fence, sources=fence.sources & listed), now)
                    if fence.unconfirmed_ns:  # all of its sources, since the next call may need another one
                        others = self._holder.convert_to_own(fence.sources - listed)
                        others = others[self._table.rows["claimed"][others] == NO_INPUT]
                        fenced = np.append(others, self._holder.convert_to_own(fence.sources & listed))
                        self.require_confirmation(fenced, fence.unconfirmed_ns, now)
                elif key.kind is InputKind.PRODUCER and fence.start_ns and fence.sources.intersect(listed):
                    # A replica that starts after another has closed may continue that one's stream.
                    fenced = self._holder.convert_to_own(fence.sources & listed)
                    joining = fenced[~self._table.rows["was_granted"][fenced]]
                    self._holder.sealer.declare_gap(fence.start_ns, joining, now.wall)

    def apply_releases(self, catalog_digest: bytes, now: Instant) -> None:
        """Cover no window that one of `releases` has left open. Another catalog's indices could mean any source."""
        for release in self.releases:
            listed = BitMap(range(int(self._holder.catalog_indices.max()) + 1))
            for fence in release.fences:
                sources = fence.sources & listed if release.catalog_digest == catalog_digest else listed
                self._holder.apply_fence(Fence(sources, 0, fence.start_ns), now)

    def inherit_group(self, group: OwnerGroup, sources: IntArray, now: Instant) -> None:
        """An earlier process of this owner had `sources`, so this one's answers must also fence what that one did.

        An HTTP sender does not repeat acknowledged readings, which can lead the clock by `group.max_lead_ms`.
        """
        now_ns = int(now.wall * 1e9)
        self.require_confirmation(sources, now_ns + MAX_LEAD_MS * 10**6, now)
        if group.input == EXCLUSIVE_HTTP:
            self._table.rows["inherited_ns"][sources] = now_ns + group.max_lead_ms * 10**6

    def require_confirmation(self, sources: IntArray, unconfirmed_ns: int, now: Instant) -> None:
        if len(sources := sources[self._table.rows["unconfirmed_ns"][sources] < unconfirmed_ns]):
            self._table.rows["unconfirmed_ns"][sources], self.needs_leaf_requests = unconfirmed_ns, True
            self._holder.sealer.require_replay(sources, now.wall)

    def describe_fences(self, sources: IntArray, now: Instant) -> tuple[Fence, ...]:
        fences = []
        for key, own in self._table.split_by_input(sources):
            fences += [replace(fence, input=key) for fence in self._holder.describe_fences(own, now)]
            rows = self._table.select_rows(own)
            if len(unconfirmed := own[rows["unconfirmed_ns"] > rows["confirmed_ns"]]):
                unconfirmed_ns = int(rows["unconfirmed_ns"].max())
                fences.append(Fence(self._holder.convert_to_pipeline(unconfirmed), 0, 0, unconfirmed_ns, key))
        inherited_times = self._table.rows["inherited_ns"][sources]
        expiry_ns = self._holder.sealer.find_expiry_ns(now.wall)
        if len(inherited := sources[inherited_times > expiry_ns]):
            start_ns = int(inherited_times.max())
            fences.append(Fence(self._holder.convert_to_pipeline(inherited), 0, start_ns, 0, EXCLUSIVE_HTTP))
        return tuple(fences)

    def defer_fence(self, sources: IntArray, until_ns: IntArray) -> None:
        """Close the windows before `until_ns` for forwarded readings only, now or when a source is claimed for them."""
        self._table.rows["deferred_ns"][sources] = np.maximum(self._table.rows["deferred_ns"][sources], until_ns)
        self._apply_deferred(sources)

    def request_confirmations(self, view: PipelineView, now: Instant) -> IntArray:
        """Ask the leaves about the unconfirmed fences. Return the sources that need no answer."""
        self.needs_leaf_requests, rows = False, self._table.rows
        unconfirmed = np.flatnonzero(rows["unconfirmed_ns"] > rows["confirmed_ns"])
        self.leaves.start_requests(view, self._holder.convert_to_pipeline(unconfirmed))
        return self._confirm_sources(now)

    def record_leaf_reply(self, reply: LeafFenceReply, sender: str | int | None, now: Instant) -> IntArray:
        """Return the sources whose leaves have now all answered."""
        if self.needs_leaf_requests:  # it answers an obsolete request
            return NO_INDICES
        self.leaves.record_reply(reply, sender)
        return self._confirm_sources(now)

    def _confirm_sources(self, now: Instant) -> IntArray:
        answered, fences = self.leaves.take_answers()
        for fence in fences:
            self._holder.apply_fence(fence, now)
        sources, rows = self._holder.convert_to_own(answered), self._table.rows
        rows["confirmed_ns"][sources] = rows["unconfirmed_ns"][sources]
        return sources

    def _apply_deferred(self, sources: IntArray) -> None:
        deferred_times = self._table.rows["deferred_ns"]
        for key, own in self._table.split_by_input(sources[deferred_times[sources] > 0]):
            for time_ns in np.unique(deferred_times[own]).tolist() if key == SHARDED_HTTP else ():
                closed = own[deferred_times[own] == time_ns]
                self._holder.sealer.apply_fence(closed, time_ns, time_ns)
                deferred_times[closed] = 0
