"""The receivers and the senders' routing of each `Schedule.producer_mode` that has senders."""

from functools import partial
from typing import NamedTuple

from ridethrough.model.config import Role
from tests.simulation.clients import ReceivingProducer
from tests.simulation.gateways import create_gateway_host
from tests.simulation.scheduler import Host
from tests.simulation.senders import SOURCE_GROUPS, Sender


class Ingestion(NamedTuple):
    # `member` is a gateway in a cluster, `outside` a member in none, and `standalone` a gateway that is no member.
    receivers: tuple[str, ...]
    routings: tuple[str, ...]  # see `Sender`; each sender draws one
    max_lead_ms: int = 1500  # above every sender's lead. It bounds the loss after a failure of all owners.


INGESTIONS = {
    "gateway": Ingestion(("outside",), ("balanced",), max_lead_ms=5000),
    "redundant_gateways": Ingestion(("outside", "outside"), ("redundant",), max_lead_ms=5000),
    "balanced_gateways": Ingestion(("member", "member"), ("balanced",)),
    "three_gateways": Ingestion(("member", "member", "member"), ("balanced",)),
    "standalone_gateway": Ingestion(("standalone",), ("balanced",), max_lead_ms=5000),
    "standalone_gateways": Ingestion(("standalone", "standalone"), ("moving", "split")),
    "moving_producers": Ingestion(("producer", "producer"), ("moving", "moving", "split")),
    "mixed_inputs": Ingestion(("member", "member", "standalone", "producer"), ("moving", "moving", "split")),
}


def start_receivers(cluster):
    """Start the main pipeline's receivers, which fail as its producers do, and their senders."""
    ingestion = INGESTIONS[cluster.schedule.producer_mode]
    for index, kind in enumerate(ingestion.receivers):
        cluster_name = cluster.inventory.clusters[index].name if kind == "member" else None
        if kind == "producer":
            host = Host(f"application-{index}", Role.PRODUCER, partial(ReceivingProducer, cluster))
        else:
            host = create_gateway_host(cluster, index, cluster_name, kind != "standalone", ingestion.max_lead_ms)
        cluster.receivers.append(host)
        cluster.producers.append(host)
        cluster.hosts_by_cluster.get(cluster_name, []).append(host)
        cluster.network.start_process(host)
    for index, source_names in enumerate(SOURCE_GROUPS):
        routing = cluster.scheduler.random.choice(ingestion.routings)
        cluster.senders.append(Sender(cluster, f"sender-{index}", source_names, routing))
