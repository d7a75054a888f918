"""Names the detoured links by the clusters or domains of their ends. Performs no I/O."""

import itertools
from collections import Counter
from collections.abc import Sequence

from ridethrough.model.inventory import Cluster
from ridethrough.model.reports.status import DetourStatus
from ridethrough.placer.epochs.state import State
from ridethrough.transport.messages import LINK_REPORT_INTERVAL, LinkReport
from ridethrough.transport.node import Link

REPORT_LIFETIME = 5 * LINK_REPORT_INTERVAL
MAX_GROUP_COUNT = 20  # the links that need more are listed together
OTHER_ENDS = "others"


class DetourTable:
    def __init__(self) -> None:
        self._reports: dict[int | Link, tuple[LinkReport, float]] = {}  # the latest of each sender, oldest first

    def record_report(self, sender: int | Link, report: LinkReport, now: float) -> None:
        """`sender` is a worker's incarnation, or a client's link."""
        self._reports.pop(sender, None)
        self._reports[sender] = report, now

    def list_detours(self, state: State, now: float) -> list[DetourStatus]:
        if not self._reports:
            return []
        epoch = state.epoch
        slots = epoch.incarnations.nonzero()[0]
        names = [epoch.cluster_names[index] for index in epoch.find_clusters(slots).tolist()]
        clusters = dict(zip(epoch.incarnations[slots].tolist(), names, strict=True))
        link_counts: Counter[tuple[str, str]] = Counter()
        for sender, (report, _) in self._reports.items():
            if name := clusters.get(sender) if isinstance(sender, int) else f"{report.client_kind}:all":
                link_counts.update((name, clusters[key]) for key in report.rerouted if key in clusters)
        return group_links(link_counts, state.specification.inventory.clusters)

    def remove_expired(self, now: float) -> None:
        for sender in list(
            itertools.takewhile(lambda key: now > self._reports[key][1] + REPORT_LIFETIME, self._reports)
        ):
            del self._reports[sender]


def group_links(link_counts: Counter[tuple[str, str]], clusters: Sequence[Cluster]) -> list[DetourStatus]:
    """Repeatedly select the pair of groups that contains the most remaining links, and among those the smallest.

    The keys of `link_counts` are pairs of a sender and a receiver, each a cluster or a kind of client.
    """
    groups = {cluster.name: (cluster.name, *cluster.domains) for cluster in clusters}
    sizes = Counter(domain for cluster in clusters for domain in cluster.domains)
    totals: Counter[tuple[str, str]] = Counter()

    def add_links(sender: str, receiver: str, count: int) -> None:
        for pair in itertools.product(groups.get(sender, [sender]), groups[receiver]):
            totals[pair] += count

    for ends, count in link_counts.items():
        add_links(*ends, count)
    remaining = dict(link_counts)
    statuses: list[DetourStatus] = []
    while remaining and len(statuses) < MAX_GROUP_COUNT:
        source, target = min(totals, key=lambda pair: (-totals[pair], sizes[pair[0]] + sizes[pair[1]], pair))
        statuses.append(DetourStatus(source, target, totals[source, target]))
        for sender, receiver in list(remaining):
            if source in groups.get(sender, [sender]) and target in groups[receiver]:
                add_links(sender, receiver, -remaining.pop((sender, receiver)))
    return [*statuses, DetourStatus(OTHER_ENDS, OTHER_ENDS, sum(remaining.values()))] if remaining else statuses
