"""A learner's start on an idle store."""

import asyncio
from unittest import mock

from ridethrough.store.etcd.membership import Membership
from ridethrough.store.etcd.supervisor import EtcdSupervisor


async def test_a_learner_that_waits_for_a_log_entry_gets_one(monkeypatch):
    """Like etcd after a snapshot that ends the log, this member starts only after a further write."""
    has_entry = asyncio.Event()

    async def call_method(endpoint, method, request, timeout):
        assert (method, request) == ("kv/deleterange", {"key": b"\0"})
        has_entry.set()

    async def maintain_member(promote):
        await has_entry.wait()
        return "started"

    def wait_forever(*_):
        return asyncio.Event().wait()

    monkeypatch.setattr("ridethrough.store.etcd.supervisor._LEARNER_ENTRY_INTERVAL", 0.001, raising=False)
    supervisor = object.__new__(EtcdSupervisor)
    supervisor.report, supervisor._process = mock.Mock(state="learner"), mock.Mock(run_etcd=wait_forever)
    supervisor._watch_quorum = supervisor._watch_peer_url = wait_forever
    supervisor._maintain_member = maintain_member
    supervisor._get_view = lambda: mock.Mock(list_live_peers=lambda: [mock.Mock()])
    supervisor._open_membership = lambda peer: Membership(mock.Mock(call_method=call_method), "https://peer", 1)
    assert await asyncio.wait_for(supervisor._run_member({}, mock.AsyncMock()), 10) == "started"
