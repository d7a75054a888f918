"""Decides which of the running workers outside the epoch may join it. Performs no I/O and reads no clock.

A worker needs a free slot, responsive probe replies and a passed probe of its data path. An idle worker hides a lack of
bandwidth, so that probe carries a second of the worker's earlier traffic, and an evicted group takes it together.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection

import numpy as np

from ridethrough.model.decay import DecayingValue
from ridethrough.model.epoch import Evacuation, Symptom
from ridethrough.placer.detection.data_paths import RESULT_LIFETIME, PathState, PathVerifier
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.timeouts import HISTORY_HALF_LIFE
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import count_cluster_slots, find_target_slots
from ridethrough.transport.messages import MAX_PATH_PROBE_BYTES, Register, Votes
from ridethrough.transport.node import Instant

logger = logging.getLogger(__name__)

RETURN_TIMEOUT = 10.0  # for the other slow workers to recover too

NO_SLOT = "it is not in the inventory, or its cluster has all of its `machines` already"
SLOT_TAKEN = "another process has its cluster and index"
LATE = "it answers probes late"
UNREACHABLE = "the probe of its data path failed; check advertised_host, the firewall and the bandwidth"
EVICTED = "its group is evacuated"
WAITING = "it has recovered, and waits for the other slow workers"


class Admission:
    def __init__(
        self, detector: FailureDetector, verifier: PathVerifier, was_removed: Callable[[Register], bool]
    ) -> None:
        self.refusals: dict[Register, str] = {}
        self.pending: set[Register] = set()  # whose first path probe is running
        self._detector = detector
        self._verifier = verifier
        self._was_removed = was_removed
        self._payloads: dict[Register, DecayingValue] = {}
        self._recovery_times: dict[Register, float] = {}  # of those that were slow; infinite until they recover
        self._retry_times: dict[Evacuation, float] = {}

    @property
    def expects_join(self) -> bool:
        """Whether a running worker will join without an administrator's action."""
        return any(self.refusals.get(key) not in (NO_SLOT, SLOT_TAKEN, UNREACHABLE) for key in self._payloads)

    def review_candidates(
        self, candidates: Collection[Register], state: State, slot_count: int | None, agreed: Votes, now: Instant
    ) -> None:
        """Update `refusals` and `pending`. `slot_count` is the setting `workers_per_cluster`."""
        previous, self.refusals, self.pending = self.refusals, {}, set()
        self._payloads = {key: self._payloads.get(key) or self._create_payload(key, now) for key in candidates}
        epoch, inventory = state.epoch, state.specification.inventory
        self._retry_times = {key: time for key, time in self._retry_times.items() if key in epoch.evacuations}
        self._recovery_times = {key: time for key, time in self._recovery_times.items() if key in self._payloads}
        late = frozenset(filter(self._detector.lateness.is_stalled, agreed.late)) if state.shed_count else agreed.late
        if not candidates:
            return
        member_counts = np.add.reduceat((epoch.incarnations > 0).astype(np.int64), epoch.slot_offsets[:-1]).tolist()
        free_counts = Counter(count_cluster_slots(inventory, slot_count))
        free_counts.subtract(dict(zip(epoch.cluster_names, member_counts, strict=True)))
        claimed: defaultdict[str, set[int]] = defaultdict(set)  # machine indices by cluster, for the free slots
        evictions = {
            slot: item
            for item in epoch.evacuations
            if item.symptom is not Symptom.SLOW or not state.shed_count  # a slow worker is better than none
            for slot in find_target_slots(item.target, inventory, epoch)
        }
        groups: dict[Evacuation, list[Register]] = {}
        for identity in sorted(candidates, key=lambda item: item.index):
            slots = state.machine_slots.get(identity.cluster, {})
            slot = slots.get(identity.index)
            if slot is None:  # it would take that of a machine that is down
                slot = next((slots[key] for key in sorted(slots)[::-1] if not epoch.incarnations[slots[key]]), None)
            elif epoch.incarnations[slot]:
                self.refusals[identity] = SLOT_TAKEN
                continue
            claimed[identity.cluster].add(identity.index)
            if len(claimed[identity.cluster]) > free_counts[identity.cluster]:
                self.refusals[identity] = NO_SLOT
            elif slot in evictions:
                groups.setdefault(evictions[slot], []).append(identity)
            elif identity.incarnation in late:
                self.refusals[identity] = LATE
            else:
                self._probe_path(identity, now.monotonic)
        for eviction, group in groups.items():
            if not self._review_group(eviction, group, late, now):
                self.refusals |= dict.fromkeys(group, EVICTED)
        if not state.shed_count:
            self._hold_recovered(now.monotonic)
        for identity, reason in self.refusals.items():
            if reason not in (previous.get(identity), LATE, EVICTED, WAITING):
                logger.warning(
                    "a worker cannot join: %s", reason, extra={"worker": identity.name, "address": identity.address}
                )

    def _hold_recovered(self, now: float) -> None:
        """Refuse the workers that have recovered while others have not, so that all return in one epoch."""
        for identity, reason in self.refusals.items():
            if reason == LATE or (reason == EVICTED and identity not in self._recovery_times):
                self._recovery_times[identity] = math.inf
        for identity in filter(self._was_removed, self._payloads):  # not every worker of a slow group is seen late
            self._recovery_times.setdefault(identity, math.inf)
        recovered = {key: min(time, now) for key, time in self._recovery_times.items() if key not in self.refusals}
        self._recovery_times |= recovered
        if len(recovered) < len(self._recovery_times) and now < min(recovered.values(), default=0) + RETURN_TIMEOUT:
            self.refusals |= dict.fromkeys(recovered, WAITING)

    def _create_payload(self, identity: Register, now: Instant) -> DecayingValue:
        byte_count = min(self._detector.get_byte_rate(identity.incarnation), MAX_PATH_PROBE_BYTES)
        # It decays so that a link that is merely narrow does not exclude a worker for good.
        return DecayingValue(2 * HISTORY_HALF_LIFE, byte_count, now.monotonic)

    def _probe_path(self, identity: Register, now: float) -> PathState:
        path_state = self._verifier.probe_path(identity, int(self._payloads[identity].get_value(now)), now)
        if path_state is PathState.PENDING:
            self.pending.add(identity)
        elif path_state is PathState.FAILED:
            self.refusals[identity] = UNREACHABLE
        return path_state

    def _review_group(self, eviction: Evacuation, group: list[Register], late: frozenset[int], now: Instant) -> bool:
        """Return whether the eviction ends. Workers that are still unfit are then refused one by one."""
        responsive = [identity for identity in group if identity.incarnation not in late]
        self.refusals |= {identity: LATE for identity in group if identity.incarnation in late}
        elapsed_ms = abs(now.wall * 1000 - eviction.start_ms)  # fleet time may have stepped back
        is_due = eviction.start_ms + elapsed_ms >= eviction.release_ms
        is_due &= now.monotonic >= self._retry_times.get(eviction, 0.0)
        if 2 * len(responsive) <= len(group) or not is_due:
            return False
        states = [self._probe_path(identity, now.monotonic) for identity in responsive]
        if PathState.PENDING in states:
            return False
        weights = [self._payloads[identity].value + 1 for identity in responsive]
        passed_weight = sum(weight for weight, state in zip(weights, states, strict=True) if state is PathState.PASSED)
        if 4 * passed_weight > 3 * sum(weights) or states.count(PathState.FAILED) == 1 < len(states) - 1:
            return True
        self._verifier.discard_results([identity.incarnation for identity in group])
        self._retry_times[eviction] = now.monotonic + RESULT_LIFETIME
        return False
