from collections import Counter

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.placer.epochs.connector_version import NO_CONNECTORS, encode_connectors
from ridethrough.placer.gateways.connector_division import divide_connectors
from ridethrough.placer.gateways.connector_owners import OwnerPlanner
from ridethrough.placer.gateways.preferences import GatewayPool
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.hosting.topology import build_topology
from ridethrough.testbed.ingest import build_connectors, select_gateways
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from tests.faults.workload import make_workload
from tests.placer.gateways.fleet import make_member


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (ScenarioOptions(ingest="http"), "at least one --gateway"),
        (ScenarioOptions(ingest="paired-http", cluster=ClusterOptions(gateway_clusters=(None,))), "at least two"),
        (
            ScenarioOptions(ingest="c37118", producer_copies=2, cluster=ClusterOptions(gateway_clusters=(None,))),
            "--producer-copies is 2",
        ),
    ],
)
def test_inconsistent_options_are_refused_before_any_process_starts(options, message):
    with pytest.raises(InvalidInputError, match=message):
        ScenarioRun(*make_workload(), options)


def test_each_concentrator_has_two_gateways_in_different_power_domains():
    pipeline, inventory = make_workload()
    model = LoadModel(PipelineIndex(pipeline), LoadProfile(has_frame_rates=True))
    clusters = inventory.clusters[:4]  # two in each power domain
    ports = iter(range(1000))
    topology = build_topology(
        *(inventory, ["host"], lambda _: next(ports)),
        placer_count=1,
        producer_clusters=(None, None),
        gateway_clusters=[cluster.name for cluster in clusters],
    )
    members = [make_member(index, cluster=item.name, capacity=10**7) for index, item in enumerate(clusters)]
    version = encode_connectors(build_connectors(model, topology))
    shards = divide_connectors(version, {}, NO_CONNECTORS, ())
    domains = {member.incarnation: cluster.domains[0] for member, cluster in zip(members, clusters, strict=True)}
    readers = Counter(
        (connector.address, connector.id_code, domains[owner])
        for shard in OwnerPlanner(GatewayPool(members, inventory), version, 0).plan_owners(shards)
        for connector in map(version.document.connectors.__getitem__, shard.connectors)
        for owner in shard.owners
    )
    assert set(readers.values()) == {1}
    assert set(Counter(key[:2] for key in readers).values()) == {2}
    assert all((model.compute_counts(window) == model.mean_counts).all() for window in range(11))
    assert (model.mean_counts >= model.index.required_counts).all()
    assert model.mean_counts.sum() == pytest.approx(model.index.rates.sum(), rel=0.05)


def test_paired_senders_use_every_gateway_equally_and_two_power_domains_each():
    clusters = (inventory := make_workload()[1]).clusters[:4]  # two in each power domain
    pairs = [select_gateways("paired-http", inventory, [item.name for item in clusters], share) for share in range(4)]
    assert all(clusters[first].domains[0] != clusters[second].domains[0] for first, second in pairs)
    assert sorted(index for pair in pairs for index in pair) == [0, 0, 1, 1, 2, 2, 3, 3]
