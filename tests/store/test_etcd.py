import asyncio
from urllib.parse import urlsplit

import psutil
import pytest

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.api import MAX_CONNECTIONS_PER_MEMBER
from ridethrough.store.etcd.client import EtcdStore
from tests.store.cluster import Writer, resume_processes

pytestmark = pytest.mark.cluster


async def test_one_call_outlasts_a_paused_leader_but_not_a_paused_majority(cluster):
    store = cluster.open_store(timeout=4)  # etcd holds a request that it forwarded to a paused leader for over 5 s.
    head = None
    for leader in (1, 0):
        await cluster.move_leadership(leader)
        cluster.find_process(leader).suspend()
        value = b"%d" % leader
        assert await store.compare_and_swap("head", head, value) == value
        assert await store.get("head") == value
        head = value
    cluster.find_process(2).suspend()
    with pytest.raises(StoreUnavailableError, match=r"within 0\.3 s"):
        await cluster.open_store(3, timeout=0.3).compare_and_swap("head", head, b"refused")


async def test_swap_whose_response_is_lost_reports_success(single_member):
    responses = []

    async def drop_first_response(request, handler):
        response = await handler(request)
        responses.append(await response.json())
        if len(responses) == 1:
            await asyncio.Event().wait()
        return response

    store = single_member.open_store(timeout=20, middlewares=[drop_first_response])
    assert await store.compare_and_swap("head", None, b"1") == b"1"
    assert len(responses) >= 2
    assert (
        sum("succeeded" in item["response_txn"] for response in responses for item in response.get("responses", ()))
        <= 1
    )


def count_connections(member):
    port = urlsplit(member.client_url).port
    return sum(bool(item.raddr) and item.raddr.port == port for item in psutil.Process().net_connections("tcp4"))


async def test_calls_without_a_quorum_use_a_bounded_number_of_connections(cluster):
    store = cluster.open_store()
    paused_processes = [cluster.find_process(index) for index in (2, 3, 4)]
    await cluster.move_leadership(4)
    initial_count = count_connections(cluster.members[0])  # The supervisors run in this process too.
    for process in paused_processes:
        process.suspend()
    calls = asyncio.gather(*(store.put(f"key/{index}", b"") for index in range(3)), return_exceptions=True)
    peak_count = 0
    while not calls.done():
        peak_count = max(peak_count, await asyncio.to_thread(count_connections, cluster.members[0]))
        await asyncio.sleep(0.1)
    assert all(isinstance(result, StoreUnavailableError) for result in calls.result())
    assert peak_count - initial_count <= MAX_CONNECTIONS_PER_MEMBER + len(cluster.supervisors)
    resume_processes(paused_processes)
    async with Writer(cluster) as writer:
        await writer.wait_for_commits()


async def test_lost_requests_release_their_connections(cluster):
    store = EtcdStore([cluster.members[0].client_url], tls=cluster.tls, timeout=60)
    try:
        for _ in range(MAX_CONNECTIONS_PER_MEMBER):
            await cluster.move_leadership(1)
            cluster.find_process(1).suspend()
            async with asyncio.timeout(3):  # etcd itself releases a lost request after 5 s.
                await store.put("key", b"value")
            cluster.find_process(1).resume()
    finally:
        await store.close()


@pytest.mark.parametrize("method", ["get", "put"])
async def test_a_slow_chunk_is_requested_only_a_few_times(single_member, method):
    path, paths, is_released, chunk = "/v3/kv/txn", [], asyncio.Event(), bytes(400_000)

    async def hold_request(request, handler):
        paths.append(request.url.path)
        if request.url.path == path:
            await is_released.wait()
        return await handler(request)

    store = single_member.open_store(timeout=20, middlewares=[hold_request])
    await single_member.open_store(timeout=20).put("chunk", chunk)
    call = asyncio.create_task(store.get("chunk") if method == "get" else store.put("chunk", chunk))
    await asyncio.sleep(1)
    request_count = len(paths)
    is_released.set()
    await call
    assert 1 < request_count <= 4
