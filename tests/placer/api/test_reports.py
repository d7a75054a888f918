"""What dry runs, change reports and the history say about a change."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from ridethrough.model.pipeline import Operator
from ridethrough.placer.api import requests
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.planning.handover import Handover
from ridethrough.store.base import StoreUnavailableError
from tests.epochs import list_identities
from tests.pipelines import make_inventory
from tests.placer.api import test_changes
from tests.placer.api.test_changes import Placer, make_deploy
from tests.polling import wait_until

placer, store = test_changes.placer, test_changes.store


async def test_a_move_within_a_cluster_is_reported_with_its_workers(store):
    placer, inventory = Placer(store), make_inventory(1, 2)
    await placer.controller.create_first_epoch(inventory)
    await placer.controller.apply_membership(MembershipChange(joined=list_identities(inventory)))
    await placer.submit_request(make_deploy())
    request = requests.create_drain_request("worker:c0/0")
    preview, report = await placer.applier.preview_request(request), await placer.submit_request(request)
    assert preview.moved == report.moved == {"grid/root": ("c0/0", "c0/1")}


async def test_an_update_of_allowed_moves_a_classifier_as_its_dry_run_says(placer, monkeypatch):
    def record_learners(*_):
        learner_slots.append(placer.controller.state.epoch.learner_slots.tolist())

    model, learner_slots = Operator("model", "anomaly", 1, inputs=("root",), allowed=("c0",)), []
    await placer.submit_request(make_deploy(consumers=[model]))
    monkeypatch.setattr(Handover, "find_pending", record_learners)
    request = make_deploy(consumers=[replace(model, allowed=("c1",))])
    preview, report = await placer.applier.preview_request(request), await placer.submit_request(request)
    assert preview.moved["grid/model"] == report.moved["grid/model"] == ("c0", "c1") and learner_slots == [[-1, 1]]


@pytest.mark.parametrize("times_out", [False, True])
async def test_every_placers_history_has_the_end_of_a_slow_commit(placer, store, monkeypatch, times_out):
    async def swap_slowly(*arguments):
        monkeypatch.undo()
        await asyncio.sleep(0.5)
        head = await store.compare_and_swap(*arguments)
        if times_out:
            raise StoreUnavailableError("no response")
        return head

    async def is_delay_listed(reader):
        (entry,) = await reader.controller.log.read_history(1)
        return entry.committed_ms - placer.controller.state.epoch.created_ms >= 490

    monkeypatch.setattr(store, "compare_and_swap", swap_slowly)
    with contextlib.suppress(StoreUnavailableError):
        await placer.controller.apply_membership(MembershipChange(failed=[1]))
    await placer.controller.load_head()
    assert await is_delay_listed(placer)
    await wait_until(lambda: is_delay_listed(Placer(store)))
