"""Decides when slow workers, clusters or domains are evicted. Performs no I/O and reads no clock.

No eviction may move load that would overload its destination in turn. So a group stays if its own CPU use explains its
lateness, or if it became late upon receiving the operators of an evicted group. Epochs call an eviction an
*evacuation*.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.decay import DecayingValue
from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch, Evacuation, Symptom
from ridethrough.placer.detection.data_paths import LateLinks, PathVerifier
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.groups import (
    MAX_UNEXPLAINED_SHARE,
    explain_lateness,
    is_partly_evicted,
    split_clusters,
)
from ridethrough.placer.detection.lateness import find_moved_operators
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.detection.timeouts import HISTORY_HALF_LIFE
from ridethrough.placer.epochs.state import State
from ridethrough.solver.objective import compute_live_value
from ridethrough.transport.messages import Votes
from ridethrough.transport.node import Instant

MAX_GROUP_COUNT = 4  # lateness that is more scattered is shared, and no eviction would end it
EVICTION_INTERVAL = 2.0  # it doubles with each recent eviction
EFFECT_SECONDS = 1.5  # in which moved operators make their new workers late: an activation and a window
# The readmission backoff. The factor applies for each recent eviction, because an idle target may be responsive.
MIN_BACKOFF, MAX_BACKOFF, BACKOFF_FACTOR = 5.0, 480.0, 8.0
# The assumed share of the value through a group that misses its deadline.
LOST_SHARES = {Symptom.SLOW: 0.0, Symptom.LATE_LINKS: 0.5, Symptom.STALLED: 0.5, Symptom.UNREACHABLE: 1.0}


def is_worthwhile(base: State, change: MembershipChange, clusters: IntArray) -> bool:
    """Return whether the eviction `change`, whose placement is `clusters`, saves at least the value that it sheds."""
    was_live, is_live = base.clusters != UNASSIGNED, clusters != UNASSIGNED
    if is_live[was_live].all():
        return True
    is_exposed = np.isin(base.epoch.incarnations[base.epoch.operator_slots], list(change.failed))
    total, remaining, unexposed = (
        compute_live_value(base.specification.problem, mask) for mask in (was_live, is_live, was_live & ~is_exposed)
    )
    return total - remaining <= min(LOST_SHARES[item.symptom] for item in change.evacuations) * (total - unexposed)


class EvictionPolicy:
    def __init__(self, detector: FailureDetector, verifier: PathVerifier) -> None:
        self.late_links = LateLinks()
        self._detector, self._verifier = detector, verifier
        self._epoch: Epoch | None = None
        self._counts: dict[str, DecayingValue] = {}  # of each target's recent evictions
        self._total_count = DecayingValue(2 * HISTORY_HALF_LIFE)
        self._eviction_time = self._next_time = self._refusal_time = -math.inf
        self._late: frozenset[int] = frozenset()  # at the last selection
        self._overloaded: frozenset[int] = frozenset()  # late ever since their cluster received evicted operators

    def record_epoch(self, epoch: Epoch, now: float) -> None:
        """Every placer calls this, so that the backoff survives a leader change."""
        previous, self._epoch = self._epoch, epoch
        if not (added := set(epoch.evacuations).difference(previous.evacuations if previous else ())):
            return
        for item in added:
            self._counts.setdefault(item.target, DecayingValue(2 * HISTORY_HALF_LIFE)).add_amount(1, now)
        self._eviction_time, self._next_time = now, now + EVICTION_INTERVAL * 2 ** self._total_count.get_value(now)
        self._total_count.add_amount(1, now)
        if previous and len(previous.operator_slots) == len(slots := epoch.operator_slots):
            is_moved = find_moved_operators(previous, epoch)
            clusters = split_clusters(epoch, epoch.incarnations)
            receivers = (clusters[index] for index in set(epoch.find_clusters(slots[is_moved]).tolist()))
            self._overloaded = self._overloaded.union(*(item for item in receivers if item.isdisjoint(self._late)))

    def record_refusal(self, now: float) -> None:
        """The selected eviction was not committed, because `is_worthwhile` was False."""
        self._refusal_time = now

    def extend_repair(
        self, state: State, repair: MembershipChange, late: frozenset[int], now: Instant
    ) -> MembershipChange:
        """Add the groups whose other members are mostly `late`. They would time out too, in many further epochs.

        A failed domain is explained already, and implicates no group with which it shares clusters.
        """
        failed, late = frozenset(repair.failed), late.difference(repair.failed)
        rest = self._detector.exclude_failed_domains(failed)
        groups = explain_lateness(state, rest, late).values() if rest and (late or state.epoch.evacuations) else ()
        symptoms = {key: Symptom.STALLED for group in groups if not group <= failed for key in group & rest}
        if not symptoms or isinstance(change := self._select_groups(state, symptoms, late, now), str):
            return repair
        return replace(change, failed=failed.union(change.failed), detected_ms=repair.detected_ms)

    def select_eviction(self, state: State, agreed: Votes, now: Instant) -> MembershipChange | str | None:
        """Return the eviction of the slow members, why it is withheld, or None if there are none."""
        detector, members = self._detector, self._detector.members
        ends = self.late_links.list_ends(members) - agreed.failed
        unreachable = {
            identity.incarnation
            for identity in filter(None, map(detector.get_identity, sorted(ends)))
            if self._verifier.check_unreachable(identity, now.monotonic)
        }
        culprits = self.late_links.find_culprits(members, unreachable, now.monotonic)
        symptoms = {
            key: Symptom.STALLED if detector.lateness.is_stalled(key) else Symptom.SLOW for key in agreed.slow & members
        }
        for incarnation, is_confirmed in culprits.items():
            detector.sample_worker(incarnation, now)
            if is_confirmed:
                symptoms[incarnation] = Symptom.UNREACHABLE if incarnation in unreachable else Symptom.LATE_LINKS
        late = (agreed.late & members).union(culprits)
        self._update_overloaded(late, now.monotonic)
        if (
            overdue := detector.lateness.list_overdue_workers(now.monotonic) & late
        ):  # a late domain is not an accident of one machine
            for target, group in explain_lateness(state, overdue, late).items():
                if len(state.domain_clusters.get(target, ())) > 1:
                    symptoms = dict.fromkeys(group & overdue, Symptom.STALLED) | symptoms
        return self._select_groups(state, symptoms, late, now) if symptoms else None

    def _update_overloaded(self, late: frozenset[int], now: float) -> None:
        self._late = late
        if now >= self._eviction_time + EFFECT_SECONDS:
            self._overloaded &= late if now < self._eviction_time + HISTORY_HALF_LIFE else frozenset()

    def _select_groups(
        self, state: State, symptoms: Mapping[int, Symptom], late: frozenset[int], now: Instant
    ) -> MembershipChange | str:
        """The keys of `symptoms` are the slow members."""
        if now.monotonic < self._refusal_time + EVICTION_INTERVAL:
            return "it would shed more value than it saves"
        members, slow = self._detector.members, frozenset(symptoms)
        groups = explain_lateness(state, slow, late | slow) if 2 * len(slow) <= len(members) else {}
        if now.monotonic < self._next_time and not any(is_partly_evicted(state, target) for target in groups):
            return "the effect of the previous evacuation is awaited"
        removed = frozenset().union(*groups.values())
        max_count = MAX_UNEXPLAINED_SHARE * len(members - removed)  # of late workers that would remain
        if set(symptoms.values()) == {Symptom.SLOW}:  # little is lost, so it must stand out
            max_count = min(max_count, len(removed) / 2)
        is_explained = len(late - removed) <= max(max_count, 1)
        if not (0 < len(groups) <= MAX_GROUP_COUNT and 2 * len(removed) <= len(members) and is_explained):
            return "the lateness is shared by much of the fleet"
        evictions, now_ms = [], int(now.wall * 1000)
        for target, group in groups.items():
            symptom = max((symptoms[key] for key in group & slow), key=list(Symptom).index)
            if self._is_overloaded(group & slow, symptom):
                removed -= group
                continue
            count = self._counts[target].get_value(now.monotonic) if target in self._counts else 0.0
            backoff = min(MIN_BACKOFF * BACKOFF_FACTOR**count, MAX_BACKOFF)
            evictions.append(Evacuation(target, symptom, now_ms, now_ms + int(backoff * 1000)))
        if not evictions:
            return "its own operators overload the slow group, and would overload the next"
        return MembershipChange(failed=removed, cause=CauseKind.EVACUATION, detected_ms=now_ms, evacuations=evictions)

    def _is_overloaded(self, slow: frozenset[int], symptom: Symptom) -> bool:
        """Whether most of `slow` are busy, or late because of evicted operators. Those cut no link."""
        overloaded = frozenset() if symptom is Symptom.UNREACHABLE else self._overloaded
        return 2 * sum(key in overloaded or self._detector.lateness.is_busy(key) for key in slow) >= len(slow)
