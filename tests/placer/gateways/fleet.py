"""Builds real epochs with gateways on a virtual clock."""

import math
from collections import Counter

from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline
from ridethrough.placer.gateways.members import GatewayChange
from ridethrough.placer.gateways.planning import find_step_time
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.planning.proposal import Proposal
from tests.epochs import make_state
from tests.pipelines import make_inventory, make_pipeline

SOURCE_COUNT = 360
MAX_LEAD_MS = 5000
SETTLE_MS = 2000 + MAX_LEAD_MS  # the window and the deadline are 1 s each


def make_member(index, incarnation=None, **fields):
    """Gateway N is in cluster N, and so in the power domain N modulo 3."""
    defaults = {
        "name": f"g{index}",
        "cluster": f"c{index}",
        "capacity": 1000,
        "incarnation": incarnation or 100 + index,
        "address": f"host{index}:2",
        "max_lead_ms": MAX_LEAD_MS,
        "http_address": f"host{index}:1",
    }
    return GatewayMember(**defaults | fields)


class Fleet:
    def __init__(self, *members, pipeline=None):
        self.state = make_state(pipeline or make_pipeline(leaf_size=SOURCE_COUNT // 2), make_inventory(6))
        self.now_ms = 10**6
        if members:
            self.commit(reported=members)

    @property
    def shards(self):
        return self.state.epoch.find_ownership("grid").shards

    def commit(self, failed=(), **fields):
        change = MembershipChange(cause=CauseKind.OWNERSHIP, gateways=GatewayChange(frozenset(failed), **fields))
        self.state = build_ownership_state(self.state, change, {}, self.state.epoch.number + 1, self.now_ms / 1000)[0]

    def respecify(self, pipeline=None, drained=(), connectors=None):
        current = self.state.specification
        pipelines = {"grid": compile_pipeline(pipeline)} if pipeline else current.pipelines
        specification = Specification(current.inventory_blob, pipelines, drained, connectors or current.connectors)
        proposal = Proposal(self.state, specification, MembershipChange(cause="request"), PlacerSettings())
        number = self.state.epoch.number + 1
        self.state = proposal.build_state(proposal.repair_placement(), number, self.now_ms / 1000)[0]

    def take_step(self, horizon_ms=60_000):
        """Commit the next step that is due within `horizon_ms`. Return whether there is one."""
        step_time = find_step_time(self.state.epoch, self.state.specification)
        if step_time == math.inf or step_time > self.now_ms + horizon_ms:
            return False
        self.now_ms = max(self.now_ms, step_time + 1)
        self.commit(may_move=True)
        return True

    def settle(self):
        """Return the number of steps."""
        return next(count for count in range(20) if not self.take_step())

    def index_shards(self):
        return {source: shard for shard in self.shards for source in shard.sources}

    def count_sources(self, position=0):
        return Counter(shard.owners[position] for shard in self.index_shards().values() if shard.owners[position:])
