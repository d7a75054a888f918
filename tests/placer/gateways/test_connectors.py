"""The division of connectors into shards, their owners, and the sources that follow them."""

import itertools
import math
import random
from collections import Counter

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.connectors import ConnectorDocument, KafkaConnector, PmuChannel, PmuConnector
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.connectors import ShardReport
from ridethrough.model.epoch.owners import InputKey, InputKind
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError
from ridethrough.placer.api.reports import build_report
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.connector_version import encode_connectors
from ridethrough.placer.gateways.connector_capacity import check_connectors
from ridethrough.placer.gateways.exposure import compute_ingestion_losses
from ridethrough.placer.gateways.planning import has_connector_step
from ridethrough.placer.gateways.rates import get_source_table
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.ownership.grants import OwnershipDraft
from ridethrough.transport.messages import Claim
from tests.placer.gateways.fleet import Fleet, make_member
from tests.placer.gateways.test_exposure import compute_rows

INPUT = InputKey(InputKind.C37118, is_redundant=True)
CHANNELS = {"value": PmuChannel(quantity="frequency")}


def make_devices(count, start=0, **fields):
    defaults = {"id_code": 1, "pipelines": ("grid",), "channels": CHANNELS, "rate": 1}
    return [
        PmuConnector(name=f"d{index}", address=f"secret-{index}:4712", **defaults | fields)
        for index in range(start, start + count)
    ]


def make_topic(**fields):
    return KafkaConnector(name="topic", brokers=("secret:9092",), topic="readings", pipelines=("grid",), **fields)


class ConnectorFleet(Fleet):
    def __init__(self, gateway_count, connectors, **fields):
        super().__init__(*(make_member(index, **fields) for index in range(gateway_count)))
        self.apply(connectors)

    def apply(self, connectors):
        check_connectors(version := encode_connectors(ConnectorDocument(tuple(connectors))), self.state)
        self.respecify(connectors=version)

    @property
    def connector_shards(self):
        return self.state.epoch.connector_shards

    def list_owners(self):
        connectors = self.state.specification.connectors.document.connectors
        return {connectors[index].name: shard.owners for shard in self.connector_shards for index in shard.connectors}

    def count_loads(self):
        return sum((Counter(dict.fromkeys(shard.owners, shard.load)) for shard in self.connector_shards), Counter())

    def move_shards(self, report=lambda shard, _: ShardReport(shard.load, 0)):
        """Commit the next planned step, and return whether there is one."""
        self.now_ms, reports = self.now_ms + 2000, {}
        for shard in self.connector_shards:
            for owner in shard.owners:
                reports.setdefault(owner, {})[shard.id] = report(shard, owner)
        if has_step := has_connector_step(self.state.epoch, self.state.specification, reports, self.now_ms):
            self.commit(may_move=True, shard_reports=reports)
        return has_step

    def settle_shards(self):
        return next(count for count in range(20) if not self.move_shards())

    def claim_sources(self, get_sources=BitMap):
        """By default, device N carries source N. Each shard's first owner claims its sources."""
        draft = OwnershipDraft(self.state.epoch.find_ownership("grid"), 1000, self.now_ms / 1000, self.connector_shards)
        for shard in self.connector_shards:
            sources = get_sources(shard.connectors)
            draft.grant_claim(Claim(shard.owners[0], "grid", b"", 0, INPUT, sources, 0, {shard.id: sources}), ())
        change, number = MembershipChange(cause=CauseKind.OWNERSHIP), self.state.epoch.number + 1
        self.state = build_ownership_state(self.state, change, {"grid": draft.ownership}, number, self.now_ms / 1000)[0]

    def check_source_owners(self):
        groups = self.state.epoch.find_ownership("grid").groups
        actual = {f"d{source}": set(group.owners) for group in groups for source in group.sources}
        assert actual == {name: set(owners) for name, owners in self.list_owners().items()}


def test_replicas_share_no_domain_and_the_load_follows_the_capacity():
    fleet = ConnectorFleet(6, make_devices(600))
    assert all(len({owner % 3 for owner in owners}) == 2 for owners in fleet.list_owners().values())
    assert all(180 <= load <= 220 for load in fleet.count_loads().values())
    fleet.commit(reported=(make_member(2, capacity=2000),))
    fleet.settle_shards()
    assert fleet.count_loads()[102] > 1.5 * fleet.count_loads()[100]


def test_an_epoch_with_19000_devices_stays_small_and_has_no_address():
    fleet = ConnectorFleet(3, [], capacity=10**6)
    size = len(fleet.state.record.data)
    fleet.apply(make_devices(19_000))
    assert len(fleet.state.record.data) - size < 5000 and b"secret" not in fleet.state.record.data


def test_a_change_of_the_document_moves_no_other_device():
    fleet = ConnectorFleet(3, devices := make_devices(300), capacity=10**6)
    for index in range(30):
        before = fleet.list_owners()
        fleet.apply(devices := [*make_devices(30, 300 + 30 * index), *devices[:-1]] if index % 2 else devices[::-1])
        assert all(before.get(name, owners) == owners for name, owners in fleet.list_owners().items())
    assert len(fleet.connector_shards) <= 128


def test_devices_that_name_one_source_share_a_shard():
    source = Fleet().state.specification.pipelines["grid"]
    first, second = ({"1": name} for name in get_source_table(source).decode_names()[:2])
    devices = make_devices(4)
    for index, sources in ((0, first), (3, second), (2, first | {"2": second["1"]})):
        devices[index] = replace(devices[index], sources=sources)
    assert [list(shard.connectors) for shard in ConnectorFleet(3, devices).connector_shards] == [[0, 2, 3], [1]]


def test_the_streams_of_a_station_that_the_gateways_discover_come_to_share_a_shard():
    fleet = ConnectorFleet(4, make_devices(2))
    fleet.claim_sources(lambda connectors: connectors | BitMap([9]))
    assert len(fleet.count_loads()) == 4
    for _ in range(3):
        before = fleet.list_owners()
        assert fleet.move_shards()
        assert all(set(before[name]).intersection(owners) for name, owners in fleet.list_owners().items())
    [shard], [group] = fleet.connector_shards, fleet.state.epoch.find_ownership("grid").groups
    assert (list(group.sources), group.shards, set(group.owners)) == ([0, 1, 9], (shard.id,), set(shard.owners))
    assert not fleet.move_shards()


def test_only_allowed_gateways_own_a_device():
    fleet = ConnectorFleet(6, make_devices(20, allowed=("power-0", "c1")))
    assert set(fleet.count_loads()) == {100, 103, 101}
    fleet.commit(failed=[100, 103, 101])
    assert set(fleet.count_loads()) == {100, 103, 101}  # one of them may return
    fleet.commit(reported=(make_member(3, 203),))
    assert set(fleet.list_owners().values()) == {(203,)}


@pytest.mark.parametrize(
    ("connectors", "error", "message"),
    [
        (make_devices(4, rate=400), PlacementRefusedError, "need 3,200 with their replicas; 3 gateways .* of 3,000"),
        (make_devices(1, rate=1001, replicas=1), PlacementRefusedError, "its shard has 1,001"),
        (make_devices(3, rate=400, allowed=("c0",)), PlacementRefusedError, "capacity in c0"),
        (make_devices(1, allowed=("c4",)), PlacementRefusedError, '"d0": no member gateway in c4'),
        ([make_topic(rate=1600)], PlacementRefusedError, "too little gateway capacity"),
        (make_devices(1, allowed=("power-9",)), InvalidInputError, "unknown cluster or domain"),
        (make_devices(1, pipelines=("gird",)), InvalidInputError, 'not deployed; did you mean "grid"'),
        (make_devices(1, sources={"1": "absent"}), InvalidInputError, 'has the source "absent"'),
        (make_devices(1, channels={"valeu": CHANNELS["value"]}), InvalidInputError, 'did you mean "value"'),
    ],
)
def test_a_document_that_cannot_run_is_refused_with_the_cause(connectors, error, message):
    with pytest.raises(error, match=message):
        ConnectorFleet(3, connectors)


def test_devices_can_be_removed_while_the_capacity_is_short():
    fleet = ConnectorFleet(3, devices := make_devices(14, rate=100))
    fleet.commit(failed=[100])
    assert max(fleet.count_loads().values()) == 1000 and all(fleet.list_owners().values())
    fleet.apply(devices[1:])
    assert len(fleet.list_owners()) == 13


def test_a_step_waits_until_the_staying_owner_has_every_device():
    fleet = ConnectorFleet(3, make_devices(1))
    first, second = fleet.list_owners()["d0"]
    fleet.respecify(drained=(f"c{first - 100}",))
    assert not fleet.move_shards(lambda _, owner: ShardReport(1, owner == second))
    assert fleet.move_shards() and fleet.list_owners()["d0"] == (second, 303 - first - second)


def test_a_single_connection_moves_only_off_a_draining_or_overloaded_gateway():
    fleet = ConnectorFleet(1, make_devices(10, replicas=1))
    fleet.commit(reported=(make_member(1),))
    assert not fleet.move_shards()
    assert fleet.move_shards(lambda *_: ShardReport(125, 0)) and fleet.count_loads() == {100: 1000, 101: 250}
    fleet.respecify(drained=("c0",))
    assert fleet.settle_shards() == 1 and set(fleet.list_owners().values()) == {(101,)}


def test_a_topic_with_one_replica_gains_its_new_owner_first():
    fleet = ConnectorFleet(1, [make_topic(rate=100, shards=2, replicas=1)])
    fleet.commit(reported=(make_member(1),))
    assert fleet.move_shards() and sorted(shard.owners for shard in fleet.connector_shards) == [(100,), (100, 101)]
    fleet.settle_shards()
    assert sorted(shard.owners for shard in fleet.connector_shards) == [(100,), (101,)]


def test_a_leaving_gateway_is_a_member_until_its_shards_have_moved():
    fleet = ConnectorFleet(2, make_devices(4))
    fleet.commit(reported=(make_member(0, is_leaving=True),))
    fleet.settle()
    assert fleet.state.epoch.gateways[0].incarnation
    fleet.settle_shards()
    assert not fleet.state.epoch.gateways[0].incarnation and set(fleet.list_owners().values()) == {(101,)}


@pytest.mark.parametrize("seed", range(10))
def test_sources_follow_their_shards_and_every_planned_step_keeps_an_owner(seed):
    generator, fleet = random.Random(seed), ConnectorFleet(5, make_devices(100) + make_devices(20, 100, replicas=3))
    fleet.claim_sources()
    for step in range(15):
        fleet.check_source_owners()
        member = generator.choice(fleet.state.epoch.gateways)
        if not member.incarnation:
            fleet.commit(reported=(make_member(int(member.name[1:]), 1000 + step),))
        elif generator.random() < 0.3:
            fleet.respecify(drained=generator.choice([(), (member.cluster,)]))
        elif sum(bool(item.incarnation) for item in fleet.state.epoch.gateways) > 2:
            fleet.commit(failed=[member.incarnation])
            assert member.incarnation not in fleet.count_loads()
        for _ in range(6):
            before = fleet.list_owners()
            has_moved = fleet.move_shards()
            fleet.check_source_owners()
            assert all(set(before[name]).intersection(owners) for name, owners in fleet.list_owners().items())
        assert not has_moved


def test_shards_count_in_the_what_if_table_the_expected_loss_and_a_drain():
    fleet = ConnectorFleet(3, make_devices(180) + make_devices(180, 180, replicas=1, allowed=("c0",)))
    fleet.claim_sources()
    share, row = sum(range(181, 361)) / sum(range(1, 361)), compute_rows(fleet.state)["power-0"]
    assert (row.gateway_share, row.shed_share) == pytest.approx((share, share))
    inventory, owners, expected = fleet.state.specification.inventory, fleet.list_owners(), 0.0
    risks = [*inventory.clusters[:3], *inventory.failure_domains]
    for outcome in itertools.product([False, True], repeat=len(risks)):
        pairs = list(zip(risks, outcome, strict=True))
        weight = math.prod(risk.failure_probability if fails else 1 - risk.failure_probability for risk, fails in pairs)
        down = {100 + index for risk, fails in pairs if fails for index in inventory.find_clusters(risk.name)}
        expected += weight * sum(index + 1 for index in range(360) if down.issuperset(owners[f"d{index}"]))
    assert compute_ingestion_losses(fleet.state)["grid"] == pytest.approx(expected / sum(range(1, 361)))
    base = fleet.state
    fleet.respecify(drained=("c0",))
    report = build_report(base, fleet.state, committed=False)
    assert report.stranded_source_counts == {"g0": 180}
    assert report.moved_source_counts.get("g0", 0) == sum(100 in item for item in fleet.list_owners().values()) - 180


def test_a_gateway_owns_runs_of_consecutive_shards_also_after_a_failure_and_a_return():
    def count_runs():
        owner_sets = [set(), *(set(shard.owners) for shard in fleet.connector_shards)]
        return sum(len(current - previous) for previous, current in itertools.pairwise(owner_sets))

    fleet = ConnectorFleet(5, make_devices(640), capacity=10**4)
    assert len(fleet.connector_shards) == 64 and count_runs() <= 12
    fleet.commit(failed=(100,))
    fleet.commit(reported=(make_member(0, 200, capacity=10**4),))
    fleet.settle_shards()
    assert count_runs() <= 20 and min(fleet.count_loads().values()) >= 200
