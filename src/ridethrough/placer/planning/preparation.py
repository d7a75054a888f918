"""Computes repairs before their failures, which takes them off the recovery path."""

from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.proposal import Proposal

PREPARED_REPAIR_COUNT = 8


def prepare_repair(state: State, settings: PlacerSettings, rank: int) -> None:
    """Store in `state` the repair for the loss of the domain with this `rank`, if there is one.

    The main output's domain comes first, because its loss costs all coverage. The others follow by load.
    """
    domains = sorted(state.domains, key=lambda clusters: clusters != state.main_domain)
    if rank < len(domains) and state.epoch.deployments and (members := state.list_members(domains[rank])):
        Proposal(state, state.specification, MembershipChange(members), settings).prepare_repair()
        live_clusters = {cluster for cluster in domains[rank] if state.list_members([cluster])}
        larger_domains = filter(live_clusters.issubset, state.domains)
        if not any(members < state.list_members(clusters) for clusters in larger_domains):
            state.prepared_failures.add(members)
