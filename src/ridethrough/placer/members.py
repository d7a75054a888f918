"""Changes the set of placers, one member per epoch. Performs no I/O and reads no clock.

Majorities of two consecutive sets intersect. A step begins only when the previous one is durable and etcd has applied
it, so a change can be interrupted and repeated at any point. See journal/placer-membership.md.
"""

from ridethrough.model.epoch import Epoch
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.evidence import StoreEvidence
from ridethrough.store.etcd.recovery import ClusterView
from ridethrough.transport.messages import PlacerHeartbeat

HEARTBEAT_LIFETIME = 1.0


class PlacerMembers:
    def __init__(self, config: PlacerConfig, evidence: StoreEvidence) -> None:
        self.current = self.configured = config.get_placer_set()
        self.candidates: tuple[Placer, ...] = ()  # connected too, so that they learn the members and are heard
        self._evidence = evidence
        self._heartbeats: dict[int, tuple[PlacerHeartbeat, float]] = {}

    def record_heartbeat(self, heartbeat: PlacerHeartbeat, now: float) -> None:
        """Pass every placer's, also this one's."""
        self._heartbeats[heartbeat.index] = (heartbeat, now)

    def is_configured_set_due(self, now: float) -> bool:
        """Return whether a majority of the members run with files that name the same, later set."""
        configured, indices = self.configured.indices, self.current.indices
        if configured == indices or configured[-1] < indices[-1] or set(configured) & set(self.current.removed_indices):
            return False
        heard = self._list_heartbeats(now)
        agreeing = [index for index in indices if index in heard and heard[index].configured_placers == configured]
        return 2 * len(agreeing) > len(indices)

    def select_step(self, epoch: Epoch, target: tuple[Placer, ...], now: float) -> MembershipChange | str | None:
        """Return the next change towards `target`, what it waits for, or None if `epoch` has reached it."""
        current = epoch.placers.merge_configured(self.configured)
        self._check_target(current, target)
        heard, report = self._list_heartbeats(now), self._evidence.report
        ready = {index for index, item in heard.items() if item.store and item.store.has_quorum and item.is_verified}
        voters = report.voter_indices if report.generation else current.indices
        self.candidates = tuple(placer for placer in target if placer.index not in current.indices)
        # A successor that answers at a member's address proves that it is down, although its heartbeat has not expired.
        taken = {placer.address for placer in self.candidates if placer.index in heard}
        ready -= {placer.index for placer in current.members if placer.address in taken}
        surplus = [placer for placer in current.members if placer.index not in {item.index for item in target}]
        surplus.sort(key=lambda placer: (placer.index in voters, placer.index in ready))
        if not self._evidence.is_verified:
            return "the store is being recovered"
        if reason := self._evidence.describe_missing_copies(epoch, epoch, epoch.number):
            return f"epoch {epoch.number} is not durable yet: {reason}"
        if voters != current.indices and not (surplus and surplus[0].index not in voters):
            return f"etcd's voters are {list(voters)}, not yet {list(current.indices)}"
        joining = [
            placer
            for placer in self.candidates
            if placer.index in heard and heard[placer.index].member_placers == current.indices
        ]
        if self.candidates and not joining:
            placer = self.candidates[0]
            return f"placer {placer.index} does not answer at {placer.address}; install its host"
        for placer in joining:
            if reason := _describe_unusable_etcd(placer.index, current, heard):
                return f"placer {placer.index} is not added: {reason}"
        # Removing a placer that is down never raises the quorum, whereas adding one beside it may.
        if joining and voters == current.indices and (not surplus or surplus[0].index in ready):
            members = tuple(sorted((*current.members, joining[0]), key=lambda item: item.index))
            return _create_change("add", joining[0], PlacerSet(members, current.removed))
        if not surplus:
            unready = [placer.index for placer in target if placer.index in heard.keys() - ready]
            return f"placers {unready} are catching up" if unready else None
        members = tuple(placer for placer in current.members if placer != surplus[0])
        if 2 * sum(placer.index in ready for placer in members) <= len(members):
            return f"without placer {surplus[0].index}, no majority of the placers would be ready"
        return _create_change("remove", surplus[0], PlacerSet(members, (*current.removed, surplus[0])))

    def _list_heartbeats(self, now: float) -> dict[int, PlacerHeartbeat]:
        return {index: item for index, (item, time) in self._heartbeats.items() if now < time + HEARTBEAT_LIFETIME}

    def _check_target(self, current: PlacerSet, target: tuple[Placer, ...]) -> None:
        indices, report = {placer.index for placer in target}, self._evidence.report
        if not 0 < len(target) == len(indices) == len({placer.address for placer in target}):
            raise InvalidInputError("the placers must be at least one, with distinct indices and addresses")
        if report.state == "sqlite" and not report.peer_url and indices != set(current.indices):
            raise InvalidInputError(
                f"placer {current.indices[0]} cannot run etcd; it needs the executable, and a file with an [etcd] table"
            )
        own_indices = self.configured.indices
        is_alone_in_file = len(own_indices) == 1 and own_indices[0] in indices and report.state != "external"
        if is_alone_in_file and not indices.issubset(current.indices):
            raise InvalidInputError(
                f"placer {own_indices[0]} runs with a file that names no other placer, so it could start a second "
                "store after losing its disk; install its new files, and repeat the command"
            )
        if reused := indices.intersection(current.removed_indices):
            raise InvalidInputError(
                f"placer {min(reused)} was removed, and an index is never reused; use the current site directory"
            )


def _describe_unusable_etcd(index: int, current: PlacerSet, heard: dict[int, PlacerHeartbeat]) -> str | None:
    """A member that cannot run etcd raises the quorum, and may stop the store."""
    if (report := heard[index].store) is None:
        return None
    if report.state == "stopped" and not (report.etcd_minor_version or report.stop_reason):
        return "it has not found a supported etcd yet"
    reports = {key: item.store for key, item in heard.items() if item.store and key in current.indices}
    return ClusterView(index, reports).describe_version_conflict(report)


def _create_change(action: str, placer: Placer, placers: PlacerSet) -> MembershipChange:
    return MembershipChange(cause=f"placers: {action} {placer.index} at {placer.address}", placers=placers)
