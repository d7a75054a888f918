"""Evidence about the workers' data paths: probes between workers, and reports of late links. Performs no I/O."""

import math
import random
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import Enum, auto

from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.suspicion import Suspicion
from ridethrough.transport.messages import (
    MIN_LINK_DELAY,
    PATH_PROBE_TIMEOUT,
    LinkReport,
    PathProbeRequest,
    PathProbeResult,
    Register,
)
from ridethrough.transport.node import Link

RESULT_LIFETIME = 5.0  # of a path probe, which loads two workers
PROBER_SAMPLE_SIZE = 16  # almost surely includes a third cluster


class PathState(Enum):
    PENDING = auto()
    PASSED = auto()
    FAILED = auto()


@dataclass(slots=True)
class _Path:
    byte_count: int
    state: PathState = PathState.PENDING
    prober: Register | None = None  # of the latest probe
    is_answered: bool = True
    request_time: float = -math.inf
    failure_count: int = 0

    def record_result(self, has_passed: bool) -> None:
        if not self.is_answered:
            self.state, self.is_answered = PathState.PASSED if has_passed else PathState.FAILED, True
            self.failure_count = 0 if has_passed else self.failure_count + 1


class PathVerifier:
    """Asks a worker in another cluster to connect to a worker's advertised address."""

    def __init__(self, detector: FailureDetector) -> None:
        self._detector = detector
        self._paths: dict[int, _Path] = {}
        self.lacks_coverage = False  # operators are shed, or a client reaches none of its workers
        self._probers: dict[bool, list[Register]] = {}  # by whether they are members
        self._random = random.Random(0)

    def probe_path(self, target: Register, byte_count: int, now: float) -> PathState:
        """Return the result of the latest probe with a payload of about `byte_count`, and start one if it is due."""
        path = self._paths.get(target.incarnation)
        if path is None or byte_count > 2 * path.byte_count:
            path = self._paths[target.incarnation] = _Path(byte_count)
        # A prober reports its own timeout. Its silence shows nothing, because this placer may be cut off.
        retry_time = path.request_time + PATH_PROBE_TIMEOUT * (1 if path.is_answered else 2)
        if now >= retry_time and path.state is not PathState.PASSED:
            path.prober, path.request_time = self._choose_prober(target, path), now
            path.is_answered = False
            if link := self._detector.get_link(path.prober.incarnation):
                link.send(PathProbeRequest(target.incarnation, target.address, byte_count))
        return path.state

    def check_unreachable(self, target: Register, now: float) -> bool:
        """Keep probing `target`. One prober is not enough: it may lie, or be behind a cut that detours hide."""
        self.probe_path(target, 0, now)
        return self._paths[target.incarnation].failure_count >= 2

    def record_result(self, link: Link, result: PathProbeResult) -> None:
        path = self._paths.get(result.target)
        if path and path.prober and path.prober.incarnation == self._detector.get_incarnation(link):
            path.record_result(result.has_passed)

    def discard_results(self, incarnations: Collection[int]) -> None:
        for incarnation in incarnations:
            self._paths.pop(incarnation, None)

    def remove_expired(self, now: float) -> None:
        self._probers = {}
        self.discard_results([key for key, path in self._paths.items() if now > path.request_time + RESULT_LIFETIME])

    def _choose_prober(self, target: Register, path: _Path) -> Register:
        """Draw a responsive member, if possible outside the clusters of `target` and of the previous prober.

        If the members are a minority that fails its probes and lacks coverage, their own paths may be the broken ones.
        """
        members, previous = self._detector.members, path.prober or target
        if not self._probers:
            self._probers = {True: [], False: []}
            for identity in self._detector.list_responsive_workers():
                self._probers[identity.incarnation in members].append(identity)
        probers = self._probers[True]
        is_suspect = self.lacks_coverage and path.failure_count >= 2 and target.incarnation not in members
        if not probers or (is_suspect and len(self._probers[False]) > len(members)):
            probers = self._probers[False]
        sample = self._random.sample(probers, min(len(probers), PROBER_SAMPLE_SIZE))
        clusters = (target.cluster, previous.cluster)
        return min(
            sample, key=lambda item: (item == target, item == previous, item.cluster in clusters), default=target
        )


class LateLinks:
    """A *witness* is the incarnation of a reporting worker, or the link of a reporting client."""

    def __init__(self) -> None:
        self.detour_time = -math.inf  # of the latest report of a detoured link
        self._links: dict[int | Link, dict[int, Suspicion]] = {}  # the late ones, by witness and target
        self._peer_counts: dict[int | Link, int] = {}

    def record_report(self, witness: int | Link, report: LinkReport, now: float) -> None:
        if report.rerouted:
            self.detour_time = now
        for target, delay in report.delays.items():
            if delay >= MIN_LINK_DELAY:
                self._links.setdefault(witness, {}).setdefault(target, Suspicion()).record_lateness(delay, now)
                self._peer_counts[witness] = report.peer_count

    def remove_expired(self, now: float) -> None:
        for witness, links in list(self._links.items()):
            self._links[witness] = {target: item for target, item in links.items() if item.get_score(now)}
            if not self._links[witness]:
                del self._links[witness], self._peer_counts[witness]

    @property
    def has_isolated_client(self) -> bool:
        """Whether a client finds all of its peers late."""
        return any(
            not isinstance(key, int) and len(self._links[key]) >= count for key, count in self._peer_counts.items()
        )

    def list_ends(self, members: frozenset[int]) -> frozenset[int]:
        """Return the members at either end of a late link."""
        ends: set[int | Link] = set()
        for witness, targets in self._links.items():
            if (witness in members or not isinstance(witness, int)) and not members.isdisjoint(targets):
                ends.update(targets, [witness])
        return members.intersection(ends)

    def find_culprits(self, members: frozenset[int], unreachable: Collection[int], now: float) -> Mapping[int, bool]:
        """Return the members at which two or more late links meet, and whether that is confirmed.

        Failed path probes, of one of `unreachable`, count as a link and confirm it. So do two slow links.
        A client that finds most of its peers late is no witness: the fault may be its own.
        """
        links: list[tuple[int, ...]] = [(target,) for target in unreachable]
        slow_links = []
        for witness, targets in self._links.items():
            peer_count = self._peer_counts[witness]
            for target in filter(members.__contains__, targets):
                if isinstance(witness, int) and witness in members:
                    links.append((target, witness))
                elif not isinstance(witness, int) and (2 * len(targets) <= peer_count or target in unreachable):
                    links.append((target,))
                else:
                    continue
                if targets[target].is_slow(now):
                    slow_links.append(links[-1])
        confirmed = {*unreachable, *_find_common_ends(slow_links)}
        return {key: key in confirmed for key in _find_common_ends(links)}


def _find_common_ends(links: list[tuple[int, ...]]) -> list[int]:
    """Attribute each link to its end with the most links, and return the ends that have two or more."""
    degrees = Counter(end for link in links for end in link)
    counts = Counter(max(link, key=degrees.__getitem__) for link in links)
    return [end for end, count in counts.items() if count >= 2]
