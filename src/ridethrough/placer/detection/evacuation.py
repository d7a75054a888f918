"""Selects the smallest workers, clusters or domains that explain the fleet's lateness. Performs no I/O."""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.decay import DecayingValue
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch, Evacuation, Symptom
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import find_target_slots
from ridethrough.solver.objective import compute_live_value
from ridethrough.transport.node import Instant

# Lateness is shared, and no evacuation would end it, if it is this scattered or this common outside the chosen groups.
MAX_GROUP_COUNT = 4
MAX_UNEXPLAINED_SHARE = 0.25
MIN_DOMAIN_CLUSTER_SHARE = 0.75
EVACUATION_INTERVAL = 1.0  # doubles with each recent evacuation, in case the lateness moves with the operators
MIN_DURATION, MAX_DURATION, DURATION_FACTOR = 5.0, 480.0, 8.0  # the factor applies for each recent one of the target
HISTORY_HALF_LIFE = 120.0
# The assumed share of the value through a group that misses its deadline.
LOST_SHARES = {Symptom.SLOW: 0.0, Symptom.LATE_LINKS: 0.5, Symptom.STALLED: 0.5, Symptom.UNREACHABLE: 1.0}


def explain_lateness(state: State, slow: frozenset[int], late: frozenset[int]) -> dict[str, frozenset[int]]:
    """Return the members of groups that together contain the `slow` members, by target.

    A cluster or domain is chosen only if some of its members are `late`, and most are `late` or `slow`. A domain's
    must be spread over its clusters. Evacuated workers count as `late`, so a group does not leave piece by piece.
    """
    epoch, groups = state.epoch, {}
    keys = epoch.incarnations.copy()  # an evacuated slot gets a negative one
    for item in epoch.evacuations:
        for slot in find_target_slots(item.target, state.specification.inventory, epoch):
            keys[slot] = keys[slot] or -1 - slot
    evacuated = frozenset(keys[keys < 0].tolist())
    clusters = [frozenset(part.tolist()) - {0} for part in np.split(keys, epoch.slot_offsets[1:-1])]
    late, affected = late | evacuated, late | evacuated | slow
    candidates: list[tuple[str, frozenset[int]]] = list(zip(epoch.cluster_names, clusters, strict=True))
    for name, indices in state.domain_clusters.items():
        live = [clusters[index] for index in indices if clusters[index]]
        if sum(not affected.isdisjoint(members) for members in live) >= max(MIN_DOMAIN_CLUSTER_SHARE * len(live), 2):
            candidates.append((name, frozenset().union(*live)))
    for name, members in sorted(candidates, key=lambda item: (-len(item[1] & affected), len(item[1]))):
        if 2 * len(members & affected) > len(members) and not (slow.isdisjoint(members) or late.isdisjoint(members)):
            groups[name], slow, affected = members - evacuated, slow - members, affected - members
    for incarnation in sorted(slow):
        slot = epoch.find_slot(incarnation) or 0
        groups[f"worker:{epoch.format_worker_name(slot)}"] = frozenset({incarnation})
    return groups


def is_worthwhile(base: State, change: MembershipChange, clusters: IntArray) -> bool:
    """Return whether the evacuation `change`, whose placement is `clusters`, saves at least the value that it sheds."""
    was_live, is_live = base.clusters != UNASSIGNED, clusters != UNASSIGNED
    if is_live[was_live].all():
        return True
    is_exposed = np.isin(base.epoch.incarnations[base.epoch.operator_slots], list(change.failed))
    total, remaining, unexposed = (
        compute_live_value(base.specification.problem, mask) for mask in (was_live, is_live, was_live & ~is_exposed)
    )
    return total - remaining <= min(LOST_SHARES[item.symptom] for item in change.evacuations) * (total - unexposed)


def _is_partly_evacuated(state: State, target: str) -> bool:
    epoch, inventory = state.epoch, state.specification.inventory
    slots = set(find_target_slots(target, inventory, epoch))
    return any(slots.intersection(find_target_slots(item.target, inventory, epoch)) for item in epoch.evacuations)


class EvacuationPolicy:
    def __init__(self) -> None:
        self._counts: dict[str, DecayingValue] = {}  # of each target's recent evacuations
        self._total_count = DecayingValue(HISTORY_HALF_LIFE)
        self._recorded: tuple[Evacuation, ...] = ()
        self._next_time = -math.inf

    def record_epoch(self, epoch: Epoch, now: float) -> None:
        """Every placer calls this, so that the backoff survives a leader change."""
        added, self._recorded = set(epoch.evacuations).difference(self._recorded), epoch.evacuations
        for evacuation in added:
            self._counts.setdefault(evacuation.target, DecayingValue(HISTORY_HALF_LIFE)).add_amount(1, now)
        if added:
            self._next_time = now + EVACUATION_INTERVAL * 2 ** self._total_count.get_value(now)
            self._total_count.add_amount(1, now)

    def extend_repair(
        self, state: State, repair: MembershipChange, late: frozenset[int], members: frozenset[int], now: Instant
    ) -> MembershipChange:
        """Add the groups whose other members are mostly `late`. They would time out too, in many further epochs."""
        failed, late = frozenset(repair.failed), late.difference(repair.failed)
        groups = explain_lateness(state, failed, late).values() if late or state.epoch.evacuations else ()
        symptoms = {key: Symptom.STALLED for group in groups if not group <= failed for key in group & failed}
        if not symptoms or isinstance(change := self.select_evacuation(state, symptoms, late, members, now), str):
            return repair
        return replace(change, failed=failed.union(change.failed), detected_ms=repair.detected_ms)

    def select_evacuation(
        self, state: State, symptoms: Mapping[int, Symptom], late: frozenset[int], members: frozenset[int], now: Instant
    ) -> MembershipChange | str:
        """Return the evacuation of the slow members, which are the keys of `symptoms`, or why it is withheld."""
        slow = frozenset(symptoms)
        groups = explain_lateness(state, slow, late | slow) if 2 * len(slow) <= len(members) else {}
        if now.monotonic < self._next_time and not any(_is_partly_evacuated(state, target) for target in groups):
            return "the effect of the previous evacuation is awaited"
        removed = frozenset().union(*groups.values())
        is_explained = len(late - removed) <= max(MAX_UNEXPLAINED_SHARE * len(members - removed), 1)
        if not (0 < len(groups) <= MAX_GROUP_COUNT and 2 * len(removed) <= len(members) and is_explained):
            return "the lateness is shared by much of the fleet"
        evacuations, now_ms = [], int(now.wall * 1000)
        for target, group in groups.items():
            count = self._counts[target].get_value(now.monotonic) if target in self._counts else 0.0
            duration = min(MIN_DURATION * DURATION_FACTOR**count, MAX_DURATION)
            symptom = max((symptoms[key] for key in group & slow), key=list(Symptom).index)
            evacuations.append(Evacuation(target, symptom, now_ms, now_ms + int(duration * 1000)))
        return MembershipChange(failed=removed, cause=CauseKind.EVACUATION, detected_ms=now_ms, evacuations=evacuations)
