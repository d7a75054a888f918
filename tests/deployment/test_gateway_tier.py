import pytest

from ridethrough.deployment.gateway_tier import plan_gateway_tier
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.workload import make_grid_workload

SETTINGS = """
archive = { data_directory = "archive" }
pmu_defaults = { pipeline = "grid", channels = { value = { quantity = "frequency" } } }

[kafka]
brokers = ["kafka.example:9093"]
inputs = [{ topic = "readings", pipeline = "grid" }]
outputs = [{ topic = "results", pipeline = "grid", output = "root" }]
"""


@pytest.fixture
def inventory():
    return make_grid_workload(source_count=400, readings_per_second=400, operator_count=100)[1]


@pytest.fixture
def plan_tier(tmp_path, inventory):
    def plan_rows(rows, shard_count=None):
        (tmp_path / "tier.toml").write_text(SETTINGS)
        (tmp_path / "devices.csv").write_text("\n".join(["Address;ID code;Source;Station", *rows]))
        return plan_gateway_tier(inventory, tmp_path / "tier.toml", tmp_path / "devices.csv", shard_count)

    return plan_rows


def test_every_device_has_two_gateways_that_share_no_domain(plan_tier, inventory):
    tier = plan_tier([f"pmu-{index}.example:4712;7;sub-{index}" for index in range(12_000)])
    domains = {cluster.name: {cluster.name, *cluster.domains} for cluster in inventory.clusters}
    assert [len(gateway.settings["pmus"]) for gateway in tier] == [4000, 4000, 4000, 0] * 2
    assert len({pmu.sources["7"] for gateway in tier[:3] for pmu in gateway.settings["pmus"]}) == 12_000
    for index, (first, second) in enumerate(zip(tier[:4], tier[4:], strict=True)):
        assert first.settings == second.settings and not domains[first.cluster] & domains[second.cluster]
        assert first.settings.get("shard") == ({"index": index, "count": 3} if index < 3 else None)
        assert bool(first.settings["kafka"]["inputs"]) == (index < 3)
        assert ("archive" in first.settings) == bool(first.settings["kafka"]["outputs"]) == (index == 3)


def test_concentrators_that_share_a_source_are_in_one_shard(plan_tier):
    rows = ["a.example:1;1;north;11", "b.example:1;1;north;5", "a.example:1;1;south;12", "c.example:1;1;east;"]
    assert [[pmu.sources for pmu in gateway.settings["pmus"]] for gateway in plan_tier(rows, 2)[:2]] == [
        [{"11": "north", "12": "south"}, {"5": "north"}],
        [{"1": "east"}],
    ]


@pytest.mark.parametrize(
    ("row", "cause"), [("b.example;1", "b.example"), ("b.example:1;0", "id_code"), ("a.example:1;1;y", "station 1")]
)
def test_an_invalid_row_is_reported_by_line(plan_tier, row, cause):
    with pytest.raises(InvalidInputError, match=f"devices.csv: line 3.*{cause}"):
        plan_tier(["a.example:1;1;x", row])
