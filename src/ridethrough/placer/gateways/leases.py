"""Finds the gateways that may still renew their lease beyond a partition. Performs no I/O and reads no clock.

Without placers, most of its watched relays renew a gateway's lease. A relay that the placers hear passes on the epoch
that replaces the gateway. If most are silent too, they may be cut off with it, so its HTTP sources must not move to an
owner of which it does not know. Times are on the observer clock.
"""

from collections.abc import Callable

import numpy as np

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import SHARDED_HTTP
from ridethrough.placer.epochs.state import State
from ridethrough.transport.messages import LeaseRequest

RETENTION_PERIOD = 10.0  # seconds, for the request of a gateway that no epoch lists yet
MAX_NAME_COUNT = 4  # in a reason


class LeaseTable:
    def __init__(self, get_state: Callable[[], State | None], is_worker_silent: Callable[[int], bool]) -> None:
        """`is_worker_silent` takes the incarnation of a worker that the epoch still has."""
        self._get_state, self._is_worker_silent = get_state, is_worker_silent
        self._requests: dict[int, tuple[float, LeaseRequest]] = {}  # the latest of each owner, with its time

    def record_request(self, request: LeaseRequest, now: float) -> None:
        if request.owner not in self._requests and (state := self._get_state()) is not None:
            groups = (group.owners for item in state.epoch.ownerships for group in item.groups)
            listed = {item.incarnation or item.last_incarnation for item in state.epoch.gateways}.union(*groups)
            self._requests = {
                key: item for key, item in self._requests.items() if key in listed or now < item[0] + RETENTION_PERIOD
            }
        self._requests[request.owner] = now, request

    def describe_lease(self, owner: int) -> str | None:
        """Return why the silent `owner` may keep its lease, or None if it cannot.

        If it has been silent since this placer started, all workers stand for its relays.
        """
        if (state := self._get_state()) is None:
            return None
        epoch, specification, addresses = state.epoch, state.specification, state.epoch.get_address_table()
        relays = addresses[addresses != b""].tolist()
        if owner in self._requests:
            relays = [address.encode() for address in self._requests[owner][1].relay_addresses]
        slots = np.isin(addresses, relays).nonzero()[0].tolist()
        drained = {index for name in specification.drained for index in specification.inventory.find_clusters(name)}
        silent = [
            slot
            for slot in slots
            if (not (incarnation := epoch.incarnations.item(slot)) or self._is_worker_silent(incarnation))
            and epoch.find_cluster(slot) not in drained
        ]
        if 2 * len(silent) <= len(relays):
            return None
        names = ", ".join(map(epoch.format_worker_name, silent[:MAX_NAME_COUNT]))
        return (
            f"may still accept readings, because unreachable workers such as {names} may renew its lease; "
            "if they have failed, restart them or drain their clusters"
        )

    def find_join_refusal(self, joining: GatewayMember) -> str | None:
        """For a gateway that would be the only responsive member. The former ones need no confirmation from it."""
        if (state := self._get_state()) is None or not (owners := _list_shard_owners(state.epoch)):
            return None
        members = {item.incarnation or item.last_incarnation: item for item in state.epoch.gateways}
        # A process that serves an owner's address shows that this owner confirms no other one's lease.
        if any(members[key].http_address == joining.http_address for key in owners & members.keys()):
            return None
        reasons = ((item.name, self.describe_lease(key)) for key, item in members.items() if not item.is_leaving)
        return next((f"the unreachable gateway {name!r} {reason}" for name, reason in reasons if reason), None)

    def find_removal_refusal(self, member: int, join_epoch: int) -> str | None:
        """For a failed `member`. `join_epoch` is the earliest of the responsive ones, which would get its shards."""
        if member not in self._requests or self._requests[member][1].epoch >= join_epoch:  # it needs their confirmation
            return None
        state = self._get_state()
        return self.describe_lease(member) if state is not None and _list_shard_owners(state.epoch) else None


def _list_shard_owners(epoch: Epoch) -> set[int]:
    """Omit the pipelines without forwarded readings."""
    ownerships = (item for item in epoch.ownerships if any(group.input == SHARDED_HTTP for group in item.groups))
    return {owner for item in ownerships for shard in item.shards for owner in shard.owners}
