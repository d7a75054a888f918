"""The replicated store: etcd's JSON gateway with hedged requests.

A member forwards a write to the Raft leader once. If that leader is dead, the request hangs for seconds although a new
leader exists much sooner. Every `Store` call is idempotent, so a slow request is sent again while it is still in
flight, and the first response wins: to each member in turn on a timer, and to the nearest member as soon as it reports
a new leader. See journal/store-failover.md and journal/cpu-starvation.md.
"""

import asyncio
import itertools
import statistics
from base64 import b64decode
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import aiohttp
import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.base import StoreUnavailableError, validate_write
from ridethrough.store.config import EtcdTls
from ridethrough.store.etcd_api import EtcdApi, Response, cancel_tasks
from ridethrough.store.maintenance import fetch_status

_FAILED_POLL_INTERVAL = 0.1
_HEDGE_DELAY_PER_BYTE = 1.5e-7


class _Pacing(NamedTuple):
    """Times are in seconds."""

    min_hedge_delay: float
    elapsed_share: float  # the hedge delay is at least this share of the call's age
    poll_delay: float  # until the first poll for a new leader
    min_poll_interval: float


# A repair waits for one small compare-and-swap. Other calls may carry a whole chunk, and on a host that is short of CPU
# time, their copies and polls delay the first attempt until the call times out.
_URGENT_PACING = _Pacing(min_hedge_delay=0.02, elapsed_share=0.125, poll_delay=0.02, min_poll_interval=0.004)
_BULK_PACING = _Pacing(min_hedge_delay=0.4, elapsed_share=0.5, poll_delay=0.1, min_poll_interval=0.05)


class EtcdStore:
    """A `Store` on etcd. `endpoints` are client URLs, the nearest first. `timeout` bounds a call with its retries."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        tls: EtcdTls | None,
        timeout: float = 2.0,
        middlewares: Sequence[aiohttp.ClientMiddlewareType] = (),
    ) -> None:
        if not endpoints:
            raise InvalidInputError("endpoints must name at least one etcd client URL")
        self._endpoints = list(endpoints)
        self._preferred_endpoint = endpoints[0]
        self._timeout = timeout
        self._api = EtcdApi(tls, middlewares, idle_timeout=None)  # A follower's first commit may come after days.
        self._term = 0  # The Raft term of the last response.
        self._latencies = deque([0.0], maxlen=9)

    async def get(self, key: str) -> bytes | None:
        return _extract_value(await self._call_hedged("kv/range", {"key": key.encode()}))

    async def list_keys(self, prefix: str) -> list[str]:
        start = prefix.encode()
        # UTF-8 never contains the byte 0xff.
        request = {"key": start or b"\0", "range_end": start + b"\xff", "keys_only": True}
        response = await self._call_hedged("kv/range", request)
        return [b64decode(entry["key"]).decode() for entry in response.get("kvs", ())]

    async def put(self, key: str, value: bytes) -> None:
        validate_write(key, value)
        await self._call_hedged("kv/put", {"key": key.encode(), "value": value})

    async def compare_and_swap(
        self,
        key: str,
        expected: bytes | None,
        value: bytes,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
    ) -> bytes | None:
        validate_write(key, value, puts, deletes)
        condition: dict[str, Any] = (
            {"target": "CREATE", "create_revision": 0} if expected is None else {"target": "VALUE", "value": expected}
        )
        writes = {key: value, **(puts or {})}
        request = {
            "compare": [{"key": key.encode(), "result": "EQUAL", **condition}],
            "success": [
                *({"request_put": {"key": name.encode(), "value": content}} for name, content in writes.items()),
                *({"request_delete_range": {"key": name.encode()}} for name in set(deletes)),
            ],
            "failure": [{"request_range": {"key": key.encode()}}],
        }
        response = await self._call_hedged("kv/txn", request, _URGENT_PACING)
        return value if response.get("succeeded") else _extract_value(response["responses"][0]["response_range"])

    async def close(self) -> None:
        await self._api.close()

    def _iterate_endpoints(self) -> Iterator[str]:
        nearest, *others = self._endpoints
        others.sort(key=lambda endpoint: endpoint != self._preferred_endpoint)
        return itertools.cycle([nearest, *others])

    def _compute_hedge_delay(self, pacing: _Pacing, byte_count: int, elapsed: float) -> float:
        """Return the time until the next attempt. It grows with `elapsed`, so a slow cluster is not overloaded."""
        expected_latency = max(pacing.min_hedge_delay, 1.5 * statistics.median_low(self._latencies))
        return max(expected_latency + byte_count * _HEDGE_DELAY_PER_BYTE, elapsed * pacing.elapsed_share)

    async def _wait_for_new_leader(self, term: int, start_time: float, min_interval: float) -> int:
        """Return the nearest member's term once it has a leader in another term than `term`."""
        while True:
            interval = max(min_interval, (asyncio.get_running_loop().time() - start_time) / 24)
            try:
                status = await fetch_status(self._api, self._endpoints[0])
                if status.leader and status.raft_term != term:
                    return status.raft_term
            except (StoreUnavailableError, msgspec.ValidationError):  # While etcd is stopped, its supervisor responds.
                interval = _FAILED_POLL_INTERVAL
            await asyncio.sleep(interval)

    async def _call_hedged(self, method: str, request: Mapping[str, Any], pacing: _Pacing = _BULK_PACING) -> Response:
        body = msgspec.json.encode(request)
        get_time = asyncio.get_running_loop().time
        start_time = next_attempt_time = get_time()
        deadline, poll_time = start_time + self._timeout, start_time + pacing.poll_delay
        endpoints = self._iterate_endpoints()
        # The endpoint and the start time of each attempt in flight, oldest first.
        attempts: dict[asyncio.Task[Response], tuple[str, float]] = {}
        tasks: set[asyncio.Task[Any]] = set()  # `attempts`, `election`, and cancelled attempts
        election: asyncio.Task[int] | None = None
        term = self._term
        errors: list[str] = []

        def start_attempt(endpoint: str) -> None:
            """Replace the previous attempt at `endpoint`, unless it is the oldest of all, which may be merely slow."""
            for attempt in list(attempts)[1:]:
                if attempts[attempt][0] == endpoint and attempt.cancel():
                    del attempts[attempt]
            attempt = asyncio.create_task(self._api.call_method(endpoint, method, body, timeout=deadline - get_time()))
            attempts[attempt] = (endpoint, get_time())
            tasks.add(attempt)

        try:
            if self._preferred_endpoint != self._endpoints[0]:
                start_attempt(next(endpoints))  # The nearest member is tried too, so that it can be preferred again.
            while (now := get_time()) < deadline:
                if now >= poll_time:
                    poll_time, interval = deadline, pacing.min_poll_interval
                    tasks.add(election := asyncio.create_task(self._wait_for_new_leader(term, start_time, interval)))
                if now >= next_attempt_time:
                    start_attempt(next(endpoints))
                    next_attempt_time = now + self._compute_hedge_delay(pacing, len(body), now - start_time)
                delay = min(next_attempt_time, poll_time, deadline) - now
                if not tasks:
                    await asyncio.sleep(delay)
                    continue
                finished, tasks = await asyncio.wait(tasks, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished & attempts.keys():
                    endpoint, attempt_time = attempts.pop(attempt)
                    try:
                        response: Response = attempt.result()
                    except StoreUnavailableError as error:
                        errors.append(str(error))
                        if len(errors) < 2 * len(self._endpoints) and all(
                            other_time < attempt_time for _, other_time in attempts.values()
                        ):
                            next_attempt_time = now  # The newest attempt failed, so nothing is gained by waiting.
                        elif not attempts:
                            retry_delay = self._compute_hedge_delay(_URGENT_PACING, len(body), now - start_time)
                            next_attempt_time = min(next_attempt_time, attempt_time + retry_delay)
                        continue
                    self._latencies.append(get_time() - attempt_time - len(body) * _HEDGE_DELAY_PER_BYTE)
                    self._preferred_endpoint = endpoint
                    self._term = int(response.get("header", {}).get("raft_term", 0))
                    return response
                if election is not None and election in finished:
                    term, election, poll_time = election.result(), None, get_time() + pacing.poll_delay
                    start_attempt(self._endpoints[0])
                    next_attempt_time = get_time() + self._compute_hedge_delay(pacing, len(body), 0)
        finally:
            await cancel_tasks({*tasks, *attempts})
        cause = f"last error: {errors[-1]}" if errors else "no member responded"
        raise StoreUnavailableError(f"etcd did not complete {method} within {self._timeout} s; {cause}")


def _extract_value(range_response: Response) -> bytes | None:
    entries = range_response.get("kvs")
    return b64decode(entries[0].get("value", "")) if entries else None
