"""Selects the gateways that own each connector shard. Pure functions.

- A lost owner is replaced at once. A further replica is added only where it fits the capacity.
- With a short deadline, takeovers are *paced*, because connecting to a shard's devices and workers delays the others.
  A gateway that has shards then gains one more in each planned step, and none while it is busy or while a failed
  gateway may still return. That one then gets its own shards back, and no other has connected to them in vain.
- A planned step replaces one owner, once another has read the shard as completely. So it loses no window, and a device
  never has more connections than `replicas`. A topic with one replica gains its new owner first.
- A device with one replica loses its open window in any move, so it leaves only a draining or overloaded gateway.
- Two shards with streams of one station move to the same owners, and then merge.
- A gateway owns runs of consecutive shards. Those usually share leaves, and it sends a frame to each of its leaves.
- While no gateway can reach a shard, it keeps its owners, because one of them may return.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from statistics import fmean

from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.connectors import PmuConnector, ShardedConnector
from ridethrough.model.epoch.connectors import ConnectorShard, ShardReport
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import Ownership
from ridethrough.placer.epochs.connector_version import ConnectorVersion
from ridethrough.placer.gateways.connector_division import get_constraints
from ridethrough.placer.gateways.preferences import GatewayPool

REPORT_DELAY_MS = 1000  # after a shard's change, within which a report may describe an owner's earlier term
RETURN_TIMEOUT_MS = 15_000  # after a failure; a restart takes less. Its shards have one owner for this long.
MIN_IMBALANCE = 1.2  # of two gateways' utilizations, below which no shard moves between them
MAX_MERGED_SHARE = 0.5  # of a gateway's capacity; overlapping concentrators could otherwise form one shard
MAX_CPU_UTILIZATION = 0.7  # above it, a gateway is busy: a further shard's work would delay its windows

ShardReports = Mapping[int, Mapping[int, ShardReport]]  # by owner and shard ID


def has_one_connection(connector: ShardedConnector) -> bool:
    return isinstance(connector, PmuConnector) and connector.replicas == 1


class OwnerPlanner:
    def __init__(self, pool: GatewayPool, version: ConnectorVersion, now_ms: int, is_paced: bool = False) -> None:
        self.loads = Counter[int]()  # by incarnation
        self._pool, self._version, self._now_ms, self._is_paced = pool, version, now_ms, is_paced
        self._busy_owners = set[int]()
        self._owners: dict[int, Sequence[int]] = {}  # by shard ID, as planned so far
        self._adjacent_ids: dict[int, list[int]] = defaultdict(list)
        self._fair_utilization = 0.0  # of every gateway, once each shard has the owner that is being added
        self._live = {item.incarnation: item for item in pool.members if item.incarnation}

    def plan_owners(
        self,
        shards: Sequence[ConnectorShard],
        reports: ShardReports | None = None,
        ownerships: Sequence[Ownership] = (),
    ) -> tuple[ConnectorShard, ...]:
        """Return `shards` with their next owners. Planned steps need `reports`, and merges `ownerships`."""
        planned = [self._remove_lost_owners(_measure_load(shard, reports or {})) for shard in shards]
        for shard in planned:
            self._add_load(shard, shard.owners, 1)
        previous, self._owners = planned.copy(), {shard.id: shard.owners for shard in planned}
        self._busy_owners = _list_busy_owners(reports or {}) if self._is_paced else set()
        for first, second in pairwise(self._owners):
            self._adjacent_ids[first].append(second)
            self._adjacent_ids[second].append(first)
        heavy_load = 2 * fmean(
            [shard.load for shard in planned] or [0]
        )  # such shards are hard to fit, so they go first
        order = sorted(range(len(planned)), key=lambda index: -max(planned[index].load, heavy_load))
        for position in range(max((self._version.get_template(shard).replicas for shard in shards), default=0)):
            self._fair_utilization = self._compute_fair_utilization(planned, position + 1)
            for index in order:  # every shard gets a first owner before a replica takes the capacity
                if len(planned[index].owners) == position:
                    planned[index] = self._add_owner(planned[index])
        merging = set[int]()
        if reports is not None:
            order.sort(key=lambda index: not any(map(self._is_draining, planned[index].owners)))
            merging = self._merge_shards(planned, ownerships, reports)
            for index in order:
                planned[index] = planned[index] if index in merging else self._take_step(planned[index], reports)
        if self._is_paced:
            for index in self._list_deferred_steps(previous, planned, reports is not None) - merging:
                planned[index] = previous[index]
        return tuple(shard for shard in planned if shard.connectors)

    def list_candidates(self, shard: ConnectorShard) -> list[GatewayMember]:
        """Return the gateways that can become owners. Drained ones count only if `shard` would have no owner."""
        allowed = self._version.get_template(shard).allowed
        staying = [item for item in self._live.values() if not item.is_leaving and self._pool.is_allowed(item, allowed)]
        return [item for item in staying if not item.is_draining] or ([] if shard.owners else staying)

    def _list_deferred_steps(
        self, previous: Sequence[ConnectorShard], planned: Sequence[ConnectorShard], may_move: bool
    ) -> set[int]:
        """Return the indices of the shards whose new owner must wait. Planning all steps first keeps the runs whole."""
        loaded, deferred = {owner for shard in previous for owner in shard.owners}, set[int]()
        is_due = may_move and all(self._now_ms >= shard.changed_ms + REPORT_DELAY_MS for shard in previous)
        failed = (item for item in self._pool.members if not item.incarnation and not item.is_leaving)
        is_due &= all(self._now_ms >= item.down_ms + RETURN_TIMEOUT_MS for item in failed)
        blocked = self._busy_owners.copy() if is_due else loaded.copy()
        for index in sorted(range(len(previous)), key=lambda index: len(previous[index].owners)):
            before, after = set(previous[index].owners), set(planned[index].owners)
            if not before or after <= before or any(map(self._is_draining, before)):
                continue
            keeps_only_busy = not before <= after and set() < before & after <= self._busy_owners
            if keeps_only_busy or not blocked.isdisjoint(after - before):
                deferred.add(index)
            else:
                blocked |= (after - before) & loaded
        return deferred

    def _is_draining(self, owner: int) -> bool:
        return owner in self._live and self._live[owner].is_draining

    def _add_load(self, shard: ConnectorShard, owners: Sequence[int], sign: int) -> None:
        for owner in owners:
            self.loads[owner] += sign * max(shard.load, 1)

    def _set_owners(self, shard: ConnectorShard, owners: Sequence[int]) -> ConnectorShard:
        self._add_load(shard, shard.owners, -1)
        self._add_load(shard, owners, 1)
        self._owners[shard.id] = owners
        changed_ms = shard.changed_ms if set(owners) <= set(shard.owners) else self._now_ms
        return replace(shard, owners=tuple(owners), changed_ms=changed_ms)

    def _get_utilization(self, member: GatewayMember, added: ConnectorShard | None = None) -> float:
        return (self.loads[member.incarnation] + (max(added.load, 1) if added else 0)) / member.capacity

    def _compute_fair_utilization(self, shards: Sequence[ConnectorShard], owner_count: int) -> float:
        counts = (max(len(item.owners), min(owner_count, self._version.get_template(item).replicas)) for item in shards)
        load = sum(max(shard.load, 1) * count for shard, count in zip(shards, counts, strict=True))
        return load / max(sum(item.capacity for item in self._live.values() if not item.is_draining), 1)

    def _count_adjacent_shards(self, member: GatewayMember, shard: ConnectorShard) -> int:
        return sum(member.incarnation in self._owners[key] for key in self._adjacent_ids[shard.id])

    def _count_shared_domains(self, member: GatewayMember, owners: Sequence[int]) -> int:
        return sum(self._pool.count_shared_domains(member, self._live[owner]) for owner in owners)

    def _remove_lost_owners(self, shard: ConnectorShard) -> ConnectorShard:
        connector = self._version.get_template(shard)
        live = (self._live[owner] for owner in shard.owners if owner in self._live)
        owners = tuple(item.incarnation for item in live if self._pool.is_allowed(item, connector.allowed))
        if has_one_connection(connector):  # its `replicas` may have been higher
            owners = owners[:1]
        if owners == shard.owners or not (owners or self.list_candidates(replace(shard, owners=()))):
            return shard
        return replace(shard, owners=owners, changed_ms=self._now_ms if self._is_paced else shard.changed_ms)

    def _select_owner(self, shard: ConnectorShard, staying: Sequence[int], must_fit: bool) -> GatewayMember | None:
        def rank_candidate(item: GatewayMember) -> tuple[bool, int, bool, float]:
            utilization = self._get_utilization(item, shard)
            has_room = (utilization + self._get_utilization(item)) / 2 <= self._fair_utilization
            continues_run = has_room and self._count_adjacent_shards(item, shard) > 0
            is_full = utilization > 1 or item.incarnation in self._busy_owners
            return is_full, self._count_shared_domains(item, staying), not continues_run, utilization

        candidates = (item for item in self.list_candidates(shard) if item.incarnation not in shard.owners)
        best = min(candidates, key=rank_candidate, default=None)
        return None if best is None or (must_fit and self._get_utilization(best, shard) > 1) else best

    def _add_owner(self, shard: ConnectorShard) -> ConnectorShard:
        if len(shard.owners) >= self._version.get_template(shard).replicas or self._has_lost_owner(shard):
            return shard
        member = self._select_owner(shard, shard.owners, must_fit=bool(shard.owners))
        return self._set_owners(shard, (*shard.owners, member.incarnation)) if member else shard

    def _has_lost_owner(self, shard: ConnectorShard) -> bool:
        return not self._live.keys() >= set(shard.owners)

    def _is_settled(self, shard: ConnectorShard) -> bool:
        return self._now_ms >= shard.changed_ms + REPORT_DELAY_MS and not self._has_lost_owner(shard)

    def _merge_shards(
        self, shards: list[ConnectorShard], ownerships: Sequence[Ownership], reports: ShardReports
    ) -> set[int]:
        """Take a step for disjoint pairs that carry a common source, and return their indices.

        A shard that has merged into another has no connectors.
        """
        indices, merging = {shard.id: index for index, shard in enumerate(shards)}, set[int]()
        for pair in sorted({pair for item in ownerships for group in item.groups for pair in pairwise(group.shards)}):
            if indices.keys() >= set(pair) and merging.isdisjoint(positions := [indices[key] for key in pair]):
                light, heavy = sorted(positions, key=lambda index: shards[index].load)
                if self._can_merge(shards[light], shards[heavy]):
                    merging.update(positions)
                    shards[light], shards[heavy] = self._take_merge_step(shards[light], shards[heavy], reports)
        return merging

    def _can_merge(self, light: ConnectorShard, heavy: ConnectorShard) -> bool:
        templates, owners = list(map(self._version.get_template, (light, heavy))), {*light.owners, *heavy.owners}
        if (
            not all(isinstance(item, PmuConnector) for item in templates)
            or len(set(map(get_constraints, templates))) > 1
        ):
            return False
        if self._has_lost_owner(light) or self._has_lost_owner(heavy) or any(map(self._is_draining, owners)):
            return False
        return len(heavy.owners) >= max(len(light.owners), 1) and all(
            light.load + heavy.load <= MAX_MERGED_SHARE * member.capacity
            and (member.incarnation in light.owners or self._get_utilization(member, light) <= 1)
            for member in map(self._live.__getitem__, heavy.owners)
        )

    def _take_merge_step(
        self, light: ConnectorShard, heavy: ConnectorShard, reports: ShardReports
    ) -> tuple[ConnectorShard, ConnectorShard]:
        if set(light.owners) == set(heavy.owners):
            changed_ms, connectors = max(light.changed_ms, heavy.changed_ms), light.connectors | heavy.connectors
            merged = replace(heavy, connectors=connectors, load=light.load + heavy.load, changed_ms=changed_ms)
            return replace(light, connectors=BitMap()), merged
        successor = next(owner for owner in heavy.owners if owner not in light.owners)
        for owner in light.owners if self._is_settled(light) else ():
            if owner not in heavy.owners and (len(light.owners) == 1 or _is_dispensable(light, owner, reports)):
                return self._set_owners(light, [*(key for key in light.owners if key != owner), successor]), heavy
        return light, heavy

    def _take_step(self, shard: ConnectorShard, reports: ShardReports) -> ConnectorShard:
        if not self._is_settled(shard):
            return shard
        connector, members = self._version.get_template(shard), [self._live[owner] for owner in shard.owners]
        members.sort(key=lambda item: -self._get_utilization(item))
        if len(members) <= connector.replicas:  # otherwise a move is under way, from the fuller one
            members.sort(key=lambda item: self._count_adjacent_shards(item, shard))
        for member in sorted(members, key=lambda item: not item.is_draining):
            staying = [owner for owner in shard.owners if owner != member.incarnation]
            if staying and not _is_dispensable(shard, member.incarnation, reports):
                if member.is_draining:
                    break
                continue
            if len(staying) >= connector.replicas:
                return self._set_owners(shard, staying)
            successor = self._select_owner(shard, staying, must_fit=bool(staying) or not member.is_draining)
            if successor and (member.is_draining or self._is_improvement(shard, member, successor, staying)):
                needs_overlap = not staying and not has_one_connection(connector)
                return self._set_owners(shard, (*(shard.owners if needs_overlap else staying), successor.incarnation))
            if member.is_leaving or (member.is_draining and not all(map(self._is_draining, staying))):
                return self._set_owners(shard, staying)
        return shard

    def _is_improvement(
        self, shard: ConnectorShard, member: GatewayMember, successor: GatewayMember, staying: Sequence[int]
    ) -> bool:
        """`successor` has the capacity for `shard`."""
        utilization = self._get_utilization(member)
        if utilization > 1 or has_one_connection(self._version.get_template(shard)):
            return utilization > 1 and shard.load > 0
        if gain := self._count_shared_domains(member, staying) - self._count_shared_domains(successor, staying):
            return gain > 0
        is_imbalanced = utilization > MIN_IMBALANCE * self._get_utilization(successor)
        # A move must leave a margin, or the noise in the measured loads would reverse it.
        margin = max(shard.load, 1) / member.capacity / 4
        return is_imbalanced and shard.load > 0 and self._get_utilization(successor, shard) < utilization - margin


def _list_reports(shard: ConnectorShard, reports: ShardReports) -> dict[int, ShardReport]:
    return {owner: reports[owner][shard.id] for owner in shard.owners if shard.id in reports.get(owner, ())}


def _list_busy_owners(reports: ShardReports) -> set[int]:
    return {
        owner
        for owner, by_shard in reports.items()
        if any(report.cpu_utilization > MAX_CPU_UTILIZATION for report in by_shard.values())
    }


def _measure_load(shard: ConnectorShard, reports: ShardReports) -> ConnectorShard:
    """An owner that lacks a part of the shard gives only a lower bound."""
    own = _list_reports(shard, reports).values()
    lower_bounds = [shard.load] if all(item.pending_count for item in own) else []
    return replace(shard, load=max([*lower_bounds, *(item.load for item in own)]))


def _is_dispensable(shard: ConnectorShard, owner: int, reports: ShardReports) -> bool:
    """Whether another owner has read `shard` at least as completely."""
    counts = {key: report.pending_count for key, report in _list_reports(shard, reports).items()}
    own_count = counts.pop(owner, 0)
    return min(counts.values(), default=own_count + 1) <= own_count
