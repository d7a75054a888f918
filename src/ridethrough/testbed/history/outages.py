"""When each worker was down, and when the placers had no majority, according to the injector's records."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from itertools import pairwise
from typing import NamedTuple

from ridethrough.model.scenario import Action
from ridethrough.testbed.history.records import FaultApplied, HealthPolled

MERGE_INTERVAL = 1.0  # several hosts record their parts of one fault within this many seconds
CATCH_UP_SECONDS = 10.0  # with a majority of the others, after which a placer with a lost disk must count again


class Fault(NamedTuple):
    record: FaultApplied
    return_times: dict[str, float]  # of each worker that the fault took down


class Membership(NamedTuple):
    """From `time` on, only the hosts of the placers at `positions` are members."""

    time: float
    positions: set[int]


class _Silence(NamedTuple):
    """From `time` on, `placers` do not answer the subscriber's polls."""

    time: float
    placers: set[int]


_Event = FaultApplied | HealthPolled | Membership | _Silence


class _State(NamedTuple):
    start_time: float
    down_workers: frozenset[str] = frozenset()
    has_majority: bool = True
    is_observed: bool = True  # the subscriber is up and on the majority side
    has_shifted_clock: bool = False
    are_commits_observed: bool = True  # `is_observed`, and a placer that could lead has a path to the subscriber
    is_majority_answering: bool = True  # the subscriber's polls, which also show faults from outside the testbed


class _EvidenceTracker:
    """Placers that restart without a quorum count once all are up, or most clusters' workers have kept running."""

    def __init__(self, cluster_count: float) -> None:
        self._cluster_count = cluster_count
        self._down_workers: frozenset[str] = frozenset()
        self._down_placers: set[int] = set()
        self._crashed_placers: set[int] = set()  # that have not been ready since
        self._crash_times: dict[str, float] = {}  # by cluster, of a worker
        self._loss_time = math.inf  # of the quorum, while evidence is awaited

    def update_state(
        self, record: _Event, members: set[int], down_placers: set[int], down_workers: frozenset[str]
    ) -> bool:
        """Return whether the placers have evidence after `record`."""
        if isinstance(record, HealthPolled):
            self._crashed_placers -= {record.placer} - down_placers
        elif isinstance(record, FaultApplied) and record.action in (Action.CRASH, Action.STOP):
            self._crashed_placers |= down_placers - self._down_placers
            self._crash_times |= dict.fromkeys(_list_clusters(down_workers - self._down_workers), record.time)
        self._down_placers, self._down_workers = down_placers, down_workers
        if 2 * len(members & (self._crashed_placers | down_placers)) < len(members):
            self._loss_time = math.inf
        elif members & self._crashed_placers:
            self._loss_time = min(self._loss_time, record.time)
        if self._loss_time == math.inf or members.isdisjoint(down_placers):
            return True
        # A relay that crashed shortly before may not have been replaced.
        restarted = {name for name, time in self._crash_times.items() if time > self._loss_time - CATCH_UP_SECONDS}
        return 2 * len(restarted | _list_clusters(down_workers)) < self._cluster_count


def _list_clusters(workers: Iterable[str]) -> set[str]:
    return {worker.partition("/")[0] for worker in workers}


class OutageTimeline:
    def __init__(
        self,
        records: Iterable[FaultApplied],
        polls: Sequence[HealthPolled],
        placer_count: int,
        worker_count: float,
        cluster_count: float = math.inf,
        memberships: Iterable[Membership] = (),
        allows_external_faults: bool = False,
    ) -> None:
        self.faults: list[Fault] = []
        self._worker_count = worker_count
        self._states = [_State(-math.inf)]
        self._causes: dict[str, Fault] = {}  # by down worker
        self._down_placers: set[int] = set()
        self._catch_up_seconds: dict[int, float] = {}  # remaining, by placer
        self._evidence = _EvidenceTracker(cluster_count)
        self._clock_jump_times = [-math.inf]
        latest: dict[str, FaultApplied] = {}  # by host
        shifted_targets: set[str] = set()
        members = set(range(placer_count))
        silent_placers: set[int] = set()
        silences = _list_silences(polls if allows_external_faults else ())
        events: list[_Event] = [*records, *_select_ready_polls(polls), *silences, *memberships]
        for record in sorted(events, key=lambda record: record.time):
            down_workers = self._states[-1].down_workers
            if isinstance(record, FaultApplied):
                latest[record.observer] = record
                self._update_clocks(record, shifted_targets)
                down_workers = frozenset(worker for item in latest.values() for worker in item.down_workers)
                self._update_workers(record, down_workers)
            elif isinstance(record, Membership):
                members = record.positions
            elif isinstance(record, _Silence):
                silent_placers = record.placers
            down_placers = {placer for item in latest.values() for placer in item.down_placers}
            voters = members - self._update_placers(record, down_placers)
            cut_links = {frozenset(link) for item in latest.values() for link in item.cut_placer_links}
            leaders = _find_possible_leaders(voters, cut_links, len(members))
            unobserved_placers = {placer for item in latest.values() for placer in item.unobserved_placers}
            is_observed = not any(item.is_subscriber_down for item in latest.values())
            are_commits_observed = is_observed and not (leaders and leaders <= unobserved_placers)
            has_evidence = self._evidence.update_state(record, members, down_placers, down_workers)
            flags = bool(leaders) and has_evidence, is_observed, bool(shifted_targets), are_commits_observed
            is_majority_answering = 2 * len(members & silent_placers) <= len(members)
            self._states.append(_State(record.time, down_workers, *flags, is_majority_answering))

    def _update_clocks(self, record: FaultApplied, shifted_targets: set[str]) -> None:
        if record.action == Action.SHIFT_CLOCK:
            shifted_targets.add(record.target)
            self._clock_jump_times.append(record.time)
        elif record.action == Action.RESET and shifted_targets:
            shifted_targets.discard(record.target)
            self._clock_jump_times.append(record.time)

    def _update_workers(self, record: FaultApplied, down_workers: frozenset[str]) -> None:
        previous = self._states[-1].down_workers
        for worker in previous - down_workers:
            self._causes.pop(worker).return_times[worker] = record.time
        fault = Fault(record, {}) if record.is_reversal else self._add_fault(record)
        for worker in down_workers - previous:
            self._causes[worker] = fault
            fault.return_times[worker] = math.inf

    def _update_placers(self, record: _Event, down_placers: set[int]) -> set[int]:
        """Return the placers that cannot vote after `record`."""
        if (previous := self._states[-1]).has_majority:
            for placer in self._catch_up_seconds.keys() - self._down_placers:
                self._catch_up_seconds[placer] -= record.time - previous.start_time
        if isinstance(record, HealthPolled):
            self._catch_up_seconds.pop(record.placer, None)
        elif isinstance(record, FaultApplied) and record.has_lost_disk:
            self._catch_up_seconds.update(dict.fromkeys(self._down_placers - down_placers, CATCH_UP_SECONDS))
        self._down_placers = down_placers
        return down_placers | {placer for placer, seconds in self._catch_up_seconds.items() if seconds > 0}

    def _add_fault(self, record: FaultApplied) -> Fault:
        for fault in reversed(self.faults):
            first = fault.record
            if record.time - first.time > MERGE_INTERVAL:
                break
            if (first.action, first.target) == (record.action, record.target) and first.observer != record.observer:
                return fault
        self.faults.append(Fault(record, {}))
        return self.faults[-1]

    def _find_states(self, start: float, end: float) -> list[_State]:
        first, stop = (bisect_right(self._states, time, key=lambda state: state.start_time) for time in (start, end))
        return self._states[first - 1 : max(first, stop)]

    def has_shifted_clock(self, start: float, end: float) -> bool:
        """Return whether an epoch that the subscriber first saw in the interval may have a shifted clock's times."""
        index = bisect_right(self._states, start, key=lambda state: state.start_time) - 1
        while not self._states[index].are_commits_observed:
            start, index = self._states[index].start_time, index - 1
        return any(state.has_shifted_clock for state in self._find_states(start, end))

    def find_last_clock_jump(self, time: float) -> float:
        return self._clock_jump_times[bisect_right(self._clock_jump_times, time) - 1]

    def are_commits_observed(self, start: float, end: float) -> bool:
        return all(state.are_commits_observed for state in self._find_states(start, end))

    def is_majority_answering(self, start: float, end: float) -> bool:
        return all(state.is_majority_answering for state in self._find_states(start, end))

    def is_repairable(self, start: float, end: float) -> bool:
        return all(map(self._allows_repair, self._find_states(start, end)))

    def find_down_workers(self, start: float, end: float) -> frozenset[str]:
        """Return the workers that were down, and unreachable from the subscriber, for the whole interval."""
        states = self._find_states(start, end)
        if not all(state.is_observed for state in states):
            return frozenset()
        return reduce(frozenset.intersection, (state.down_workers for state in states))

    def measure_repairable_time(self, start: float, end: float, min_commit_time: float) -> float:
        """Return the seconds of the interval in which a placer majority and a worker were up.

        After `min_commit_time`, time in which no commit could reach the subscriber is omitted. Silent placers may also
        have hung, so their time is omitted only for an epoch that is known to have been created.
        """

        def hides_commits(state: _State) -> bool:
            return not state.are_commits_observed or not (state.is_majority_answering or min_commit_time == -math.inf)

        states = self._find_states(start, end)
        bounds = pairwise([start, *(state.start_time for state in states[1:]), max(start, end)])
        return math.fsum(
            max((min(state_end, min_commit_time) if hides_commits(state) else state_end) - state_start, 0.0)
            for state, (state_start, state_end) in zip(states, bounds, strict=True)
            if self._allows_repair(state)
        )

    def _allows_repair(self, state: _State) -> bool:
        return state.has_majority and len(state.down_workers) < self._worker_count


def _find_possible_leaders(voters: set[int], cut_links: set[frozenset[int]], placer_count: int) -> set[int]:
    """Return the `voters` that can collect a majority of the votes. A leader's peers need no links to each other."""
    vote_counts = {leader: sum(frozenset((leader, peer)) not in cut_links for peer in voters) for leader in voters}
    return {leader for leader, vote_count in vote_counts.items() if 2 * vote_count > placer_count}


def _select_ready_polls(polls: Iterable[HealthPolled]) -> Iterator[HealthPolled]:
    """Yield each poll at which a placer became ready, which means that its store member votes."""
    ready_placers: set[tuple[str, int]] = set()
    for poll in polls:
        key = poll.observer, poll.placer
        if poll.health is None or not poll.health.is_ready:
            ready_placers.discard(key)
        elif key not in ready_placers:
            ready_placers.add(key)
            yield poll


def _list_silences(polls: Iterable[HealthPolled]) -> Iterator[_Silence]:
    placers: set[int] = set()
    for poll in sorted(polls, key=lambda poll: poll.time):
        if (poll.health is None) != (poll.placer in placers):
            placers = placers ^ {poll.placer}
            yield _Silence(poll.time, placers)
