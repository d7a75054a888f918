"""The command `rebalance` on a running cluster."""

import itertools
import json

import pytest
from msgspec.structs import replace

from ridethrough.placer.api.rebalance import simulate_rebalances
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.planning.measurements import NO_MEASUREMENTS
from ridethrough.placer.planning.proposal import Proposal
from tests.client.test_running_cluster import run_command
from tests.epochs import make_state
from tests.monitoring.cluster import INVENTORY, start_cluster


@pytest.mark.cluster
async def test_a_requested_rebalance_empties_an_unreliable_cluster_without_the_delay():
    async with start_cluster(settings=PlacerSettings(rebalance_delay_s=3600, solve_time_limit_s=0.3)) as cluster:
        unreliable = (await cluster.admin.get_status()).pipelines["grid"].assignments["leaf-7"]
        clusters = [replace(item, failure_probability=0.5 * (item.name == unreliable)) for item in INVENTORY.clusters]
        await cluster.admin.apply_inventory(replace(INVENTORY, clusters=tuple(clusters)))

        preview = json.loads((await run_command(cluster, "rebalance", "--dry-run", "--json"))[1])
        assert not preview["committed"] and preview["moved"]["grid/leaf-7"][0] == unreliable
        assert (await cluster.admin.get_status()).pipelines["grid"].assignments["leaf-7"] == unreliable

        report = await cluster.admin.rebalance()
        assert report.committed and report.expected_losses["grid"] < report.previous_expected_losses["grid"] / 2
        assert report.moved["grid/leaf-7"] == (
            unreliable,
            (await cluster.admin.get_status()).pipelines["grid"].assignments["leaf-7"],
        )
        changes = [item for entry in await cluster.admin.get_history() for item in entry.changes]
        assert (changes[-1].action, changes[-1].token_name) == ("rebalance", "admin")
        assert (await cluster.send_request("/v1/rebalance", "reader", method="POST"))[0] == 403

        await cluster.admin.undeploy("grid")
        assert not (await cluster.admin.rebalance()).committed


@pytest.mark.parametrize(("is_requested", "expected_count"), [(False, 1), (True, 2)])
def test_only_a_request_continues_after_a_rebalance_that_ends_the_leader_s(monkeypatch, is_requested, expected_count):
    def take_step(proposal, stop):
        return proposal.previous_clusters if next(counter) < 2 else None

    state, counter = make_state(), itertools.count()
    monkeypatch.setattr(Proposal, "rebalance_placement", take_step)
    result = simulate_rebalances(state, PlacerSettings(), NO_MEASUREMENTS, is_requested)
    assert result.epoch.number - state.epoch.number == expected_count
