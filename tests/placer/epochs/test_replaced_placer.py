"""A placer without supervised etcd, whose workers may have moved to a store that was restored elsewhere."""

import contextlib
import socket

import pytest
from msgspec.structs import replace

from ridethrough.deployment.readiness import wait_until_ready
from ridethrough.model.errors import RidethroughError
from ridethrough.model.placers import StoreReport
from ridethrough.placer.api.requests import create_inventory_request
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs import controller
from ridethrough.store.sqlite import SqliteStore
from tests.epochs import list_identities
from tests.placer.api.test_changes import Placer, make_deploy, make_inventory
from tests.polling import wait_until
from tests.store.test_rollback import INVENTORY, start_cluster


@pytest.fixture(params=["sqlite", "external"])
async def fleet(request, tmp_path, monkeypatch):
    """A placer with three workers, and their sockets. Each refuses connections until it listens."""
    monkeypatch.setattr(controller, "CONFIRMATION_TIMEOUT", 0.0)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((store := SqliteStore(tmp_path / "store.sqlite")).close)
        placer, inventory, sockets, identities = Placer(store), make_inventory(0.01, 0.01, 0.01), [], []
        for identity in list_identities(inventory):
            sockets.append(stack.enter_context(socket.socket()))
            sockets[-1].bind(("127.0.0.1", 0))
            identities.append(replace(identity, address=f"127.0.0.1:{sockets[-1].getsockname()[1]}"))
        placer.controller.evidence.report = StoreReport(request.param, has_quorum=True)
        await placer.controller.create_first_epoch(inventory)
        await placer.controller.apply_membership(MembershipChange(joined=tuple(identities)))
        yield placer, sockets


async def remove_workers(placer, count):
    failed = frozenset(placer.controller.state.epoch.incarnations[:count].tolist())
    await placer.controller.apply_membership(MembershipChange(failed=failed))


async def test_a_change_is_refused_while_most_clusters_are_down_and_one_of_their_workers_runs(fleet):
    placer, sockets = fleet
    await remove_workers(placer, 2)
    sockets[1].listen()
    with pytest.raises(RidethroughError, match="not applied, because a restore at another address"):
        await placer.submit_request(make_deploy())
    assert not placer.controller.state.epoch.deployments


async def test_the_refusal_is_reported_exactly_while_changes_are_refused(fleet):
    placer, sockets = fleet
    assert await placer.controller.find_change_refusal() is None
    await remove_workers(placer, 2)
    assert await placer.controller.find_change_refusal() is None
    sockets[1].listen()
    assert "the relays of 2 of 3 clusters" in await placer.controller.find_change_refusal()
    placer.controller.evidence.is_overridden = True
    assert await placer.controller.find_change_refusal() is None


async def test_no_further_override_is_needed_once_the_lost_clusters_are_removed(fleet):
    placer, sockets = fleet
    await remove_workers(placer, 2)
    sockets[1].listen()
    placer.controller.evidence.is_overridden = True
    inventory = placer.controller.state.specification.inventory
    await placer.submit_request(create_inventory_request(replace(inventory, clusters=inventory.clusters[2:])))
    placer.controller.evidence.is_overridden = False
    assert (await placer.submit_request(make_deploy())).committed


async def test_clusters_that_never_had_a_worker_confirm_no_change(fleet):
    placer, sockets = fleet
    await placer.submit_request(create_inventory_request(make_inventory(*[0.01] * 6)))
    await remove_workers(placer, 2)
    sockets[1].listen()
    with pytest.raises(RidethroughError, match="the relays of 2 of 3 clusters"):
        await placer.submit_request(make_deploy())


async def test_a_change_is_acknowledged_while_the_absent_workers_are_stopped(fleet):
    placer, _ = fleet
    await remove_workers(placer, 2)
    assert (await placer.submit_request(make_deploy())).committed


async def test_relay_reports_from_before_a_change_do_not_confirm_it(fleet):
    """They are all that a placer has after a pause, during which its workers may have moved."""
    placer, _ = fleet
    placer.controller.evidence.record_relay = lambda *_: None
    with pytest.raises(RidethroughError, match="is committed, but not yet safe from a restore"):
        await placer.submit_request(make_deploy())


@pytest.mark.cluster
async def test_wait_fails_while_a_single_placer_refuses_changes():
    async def reports_refusal():
        try:
            await wait_until_ready(client.admin, 0, max_down_workers=len(INVENTORY.clusters))
        except RidethroughError as error:
            return "the placers refuse changes: the relays of" in str(error)
        return False

    async with start_cluster(1) as (cluster, client):
        await cluster.inject_fault("pause", *(item.name for item in INVENTORY.clusters[1:]))
        await wait_until(reports_refusal)
        await client.admin.override_evidence()
        await wait_until_ready(client.admin, 60, max_down_workers=len(INVENTORY.clusters))
