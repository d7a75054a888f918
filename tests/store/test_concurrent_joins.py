"""etcd admits one learner, and a placer that adds its own removes any other."""

import asyncio

import pytest

from ridethrough.store.etcd.api import retry_call
from ridethrough.store.etcd.membership import LearnerRemovedError, Membership
from ridethrough.store.etcd.supervisor import EtcdSupervisor

pytestmark = pytest.mark.cluster


async def test_placers_that_start_joining_before_they_hear_each_other_take_turns(cluster, monkeypatch):
    record_report, add_learner = EtcdSupervisor.record_report, Membership.add_learner
    announced_indices, adding_nonces, collisions = set(), set(), []

    def record_report_once_both_join(supervisor, index, report):
        if report.state == "learner":
            announced_indices.add(index)
        if index < 3 or announced_indices >= {3, 4}:
            record_report(supervisor, index, report)

    async def record_addition(membership, index, *arguments):
        reports = cluster.get_statuses()
        collisions.extend(
            key for key, item in reports.items() if item.state == "learner" and item.nonce in adding_nonces
        )
        adding_nonces.add(reports[index].nonce)
        return await add_learner(membership, index, *arguments)

    await cluster.crash(3, 4)
    monkeypatch.setattr(EtcdSupervisor, "record_report", record_report_once_both_join)
    monkeypatch.setattr(Membership, "add_learner", record_addition)
    await cluster.restart(3, 4)
    assert len(adding_nonces) >= 2 and collisions == []


async def test_a_removed_learner_stops_retrying_its_promotion(cluster):
    await cluster.crash(4)
    membership = Membership(cluster.api, cluster.members[0].client_url, 1)
    *live_urls, peer_url = (member.peer_url for member in cluster.members)
    async with asyncio.timeout(60):
        member_id, _ = await retry_call(lambda: membership.add_learner(4, peer_url, live_urls))
        await retry_call(lambda: membership.add_learner(5, cluster.allocate_url(), live_urls))
        with pytest.raises(LearnerRemovedError):
            await retry_call(lambda: membership.promote_learner(4, member_id))
