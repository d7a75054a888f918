"""Moves shards from their present owners towards their preferred ones. Pure functions.

- A lost owner is replaced at once, and the survivor becomes the first owner.
- Any other step replaces one owner or swaps the two, and waits until the previous step has settled: until the second
  owner has seen every reading of each window that is still open.
- If no owner survives, no window counts that a former owner may have accepted a reading of.
- While no gateway is live, shards keep their owners, because one of them may return.
"""

import dataclasses
import math
from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch.membership import LEASE_MS, GatewayMember
from ridethrough.model.epoch.owners import Shard
from ridethrough.placer.gateways.preferences import GatewayPool, Range

MAX_FRAGMENTATION = 4  # shards for each distinct list of owners


@dataclasses.dataclass(frozen=True)
class ShardPlanner:
    pool: GatewayPool
    former: Mapping[int, GatewayMember]  # the previous epoch's gateways, by their current or last incarnation
    number: int  # of the new epoch
    now_ms: int
    open_ms: int  # for which a window stays open: its length and its deadline
    may_move: bool
    has_unknown_owners: bool = False  # a restore has lost earlier shards, so sources without one may have had owners
    min_start_ns: int = 0  # of a source without a shard, which an earlier deployment may have had

    def plan_shards(self, shards: Sequence[Shard], ranges: Sequence[Range]) -> tuple[Shard, ...]:
        """Return shards that partition the items of `ranges`, by their lowest item."""
        unassigned = BitMap(range(ranges[-1].stop)).difference(*(shard.sources for shard in shards), BitMap())
        if unassigned:  # without a live gateway, they join the owners that may return
            template = Shard(unassigned, (), self.number) if self.pool.live else shards[0]
            shards = [*shards, replace(template, sources=unassigned)]
        parts = [self._plan_part(part, order) for shard in shards for part, order in _split_shard(shard, ranges)]
        merged = _merge_equal(parts)
        if self.may_move and len(merged) > MAX_FRAGMENTATION * len({shard.owners for shard in merged}):
            merged = _merge_equal(self._equalize_settled(merged))
        return tuple(sorted(merged, key=lambda shard: shard.sources.min()))

    def find_step_time(self, shards: Sequence[Shard], ranges: Sequence[Range]) -> float:
        """Return the first `now_ms` at which `plan_shards` would change one of `shards`."""

        def has_step(now_ms: int) -> bool:
            planned = dataclasses.replace(self, now_ms=now_ms).plan_shards(shards, ranges)
            return any(shard.generation == self.number for shard in planned)

        times = sorted(set(map(self._find_settle_time, shards)))
        return next(filter(has_step, times)) if has_step(times[-1]) else math.inf

    def _find_settle_time(self, shard: Shard) -> int:
        """Return the Unix milliseconds from which `shard` may take its next step."""
        lead_ms = max((self.former[owner].max_lead_ms for owner in shard.owners if owner in self.former), default=0)
        return shard.changed_ms + self.open_ms + lead_ms

    def _plan_part(self, shard: Shard, order: Sequence[GatewayMember]) -> Shard:
        pool = self.pool
        if not pool.live:
            return shard
        survivors = tuple(owner for owner in shard.owners if owner in pool.live)
        if not survivors:
            return self._replace_owners(shard, order)
        if len(survivors) < 2:
            owners = pool.select_owners(survivors[0], order)
        elif self.may_move and self.now_ms >= self._find_settle_time(shard):
            owners = self._select_step(survivors[0], survivors[1], order)
        else:
            owners = survivors
        if owners == shard.owners:
            return shard
        first_join_epoch = shard.join_epochs[shard.owners.index(owners[0])]
        join_epochs = (first_join_epoch, self.number)[: len(owners)]
        return replace(shard, owners=owners, join_epochs=join_epochs, generation=self.number, changed_ms=self.now_ms)

    def _select_step(self, first: int, second: int, order: Sequence[GatewayMember]) -> tuple[int, ...]:
        pool, preferred = self.pool, self.pool.select_first(order)
        if preferred in (first, second):
            return pool.select_owners(preferred, order)
        # The preferred owner joins as the second, beside whichever present owner is less likely to fail with it.
        partners = pool.live[first], pool.live[second]
        partner = min(
            partners, key=lambda item: (item.is_draining, pool.count_shared_domains(item, pool.live[preferred]))
        )
        return partner.incarnation, preferred

    def _replace_owners(self, shard: Shard, order: Sequence[GatewayMember]) -> Shard:
        start_ns, join_epoch = shard.start_ns, 0
        if first := self._find_successor(shard):
            start_ns = max(start_ns, self.now_ms * 10**6)
        else:
            first, start_ns = self.pool.select_first(order), max(start_ns, self.min_start_ns)
            if shard.owners or self.has_unknown_owners:
                former = [self.former[owner] for owner in shard.owners if owner in self.former] or order
                start_ms = self.now_ms + LEASE_MS + max(item.max_lead_ms for item in former)
                start_ns, join_epoch = max(start_ns, start_ms * 10**6), self.number
        owners = self.pool.select_owners(first, order)
        join_epochs = (join_epoch, self.number)[: len(owners)]
        return Shard(shard.sources, owners, self.number, start_ns, self.now_ms, join_epochs)

    def _find_successor(self, shard: Shard) -> int:
        """Return the restarted first owner, if it has a record of every reading that may be ahead of the clock."""
        if (first := self.former.get(shard.owners[0]) if shard.owners else None) is None:
            return 0
        max_lead_ms = max(item.max_lead_ms for item in self.former.values())
        if shard.join_epochs[0] and self.now_ms < shard.changed_ms + LEASE_MS + max_lead_ms:
            return 0  # it was promoted, and has no record of what its predecessor accepted
        return next((key for key, item in self.pool.live.items() if item.http_address == first.http_address), 0)

    def _equalize_settled(self, shards: Sequence[Shard]) -> list[Shard]:
        groups: dict[tuple[int, ...], list[Shard]] = {}
        result = [shard for shard in shards if self.now_ms < self._find_settle_time(shard)]
        for shard in shards:
            if self.now_ms >= self._find_settle_time(shard):
                groups.setdefault(shard.owners, []).append(shard)
        for owners, group in groups.items():
            join_epochs = tuple(max(column) for column in zip(*(shard.join_epochs for shard in group), strict=True))
            start_ns = max(shard.start_ns for shard in group)
            common = Shard(BitMap(), owners, self.number, start_ns, self.now_ms, join_epochs)
            result += [replace(common, sources=shard.sources) for shard in group] if group[1:] else group
        return result


def _split_shard(shard: Shard, ranges: Sequence[Range]) -> Iterator[tuple[Shard, tuple[GatewayMember, ...]]]:
    remainder = shard.sources
    while remainder:
        item = ranges[bisect_right(ranges, remainder.min(), key=lambda item: item.stop)]
        sources = remainder & BitMap(range(item.start, item.stop))
        remainder = remainder - sources
        yield replace(shard, sources=sources), item.order


def _merge_equal(shards: Sequence[Shard]) -> list[Shard]:
    """Unite the shards that differ only in their sources."""
    merged: dict[object, Shard] = {}
    for shard in shards:
        key = (shard.owners, shard.join_epochs, shard.generation, shard.start_ns, shard.changed_ms)
        merged[key] = replace(shard, sources=shard.sources | merged[key].sources) if key in merged else shard
    for shard in merged.values():
        shard.sources.run_optimize()
    return list(merged.values())
