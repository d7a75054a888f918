"""The replicated store: etcd's JSON gateway with hedged requests.

A member forwards a write to the Raft leader once. If that leader is dead, the request hangs for seconds although a new
leader exists much sooner. Every `Store` call is idempotent, so a slow request is sent again while it is still in
flight, to each member in turn, and the first response wins. See journal/store-failover.md.
"""

import asyncio
import itertools
import statistics
import sys
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.process.tasks import cancel_tasks
from ridethrough.store.base import (
    HEAD_KEY,
    HISTORY_END,
    HISTORY_PREFIX,
    MUTABLE_PREFIX,
    StoreUnavailableError,
    validate_write,
)
from ridethrough.store.etcd.api import AuthenticationError, EtcdApi, Response, ResponseTooLargeError
from ridethrough.store.etcd.config import EtcdTls

GENERATION_KEY = b"\0generation"

_HEDGE_DELAY_PER_BYTE = 1.5e-7
_MAX_PAGE_KEYS = 4096


class _Entry(msgspec.Struct):
    key: bytes
    value: bytes = b""


class _Pacing(NamedTuple):
    """Times are in seconds."""

    min_hedge_delay: float
    elapsed_share: float  # the hedge delay is at least this share of the call's age


# A repair waits for one small compare-and-swap. Other calls may carry a whole chunk, and on a host that is short of CPU
# time, their copies delay the first attempt until the call times out.
_URGENT_PACING = _Pacing(min_hedge_delay=0.02, elapsed_share=0.125)
_BULK_PACING = _Pacing(min_hedge_delay=0.4, elapsed_share=0.5)


class EtcdStore:
    """A `Store` on etcd. `endpoints` are client URLs, the nearest first. `timeout` bounds a call with its retries."""

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        tls: EtcdTls | None,
        timeout: float = 2.0,
        key_prefix: str = "",
        login: tuple[str, str] | None = None,
    ) -> None:
        if not endpoints:
            raise InvalidInputError("endpoints must name at least one etcd client URL")
        self.endpoints = list(endpoints)
        self._preferred_endpoint = endpoints[0]
        self._timeout = timeout
        self.generation: int | None = None  # if set, a cluster of another generation refuses every call
        self._key_prefix = key_prefix.encode()
        self._login = login  # user and password
        self._token = ""
        self._api = EtcdApi(tls, idle_timeout=None)  # A follower's first commit may come after days.
        self._latencies = deque([0.0], maxlen=9)

    async def get(self, key: str) -> bytes | None:
        (entries,) = await self._read_ranges({"key": self._encode_key(key)})
        return entries.get(key)

    async def list_keys(self, prefix: str) -> list[str]:
        (entries,) = await self._read_ranges(self._encode_range(prefix, keys_only=True))
        return list(entries)

    async def read_listing(self) -> dict[str, bytes | None]:
        all_keys = self._encode_range("", keys_only=True)
        before, after, versions, head = await self._read_ranges(
            all_keys | {"range_end": self._encode_key(HISTORY_PREFIX)},
            all_keys | {"key": self._encode_key(HISTORY_END)},
            self._encode_range(MUTABLE_PREFIX, keys_only=False),
            {"key": self._encode_key(HEAD_KEY)},
        )
        return {**dict.fromkeys(before | after), **versions, **head}

    async def read_range(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        request = {"key": self._encode_key(start), "range_end": self._encode_key(end), "limit": limit}
        return (await self._read_ranges(request))[0]

    async def put(self, key: str, value: bytes) -> None:
        validate_write(key, value)
        await self.put_all({key: value})

    async def put_all(self, values: Mapping[str, bytes]) -> None:
        await self._call_hedged({"success": self._encode_puts(values)})

    async def compare_and_swap(
        self,
        key: str,
        expected: bytes | None,
        value: bytes,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        guards: Mapping[str, bytes | None] | None = None,
    ) -> bytes | None:
        validate_write(key, value, puts, deletes)
        request = {
            "compare": [
                _create_comparison(self._encode_key(name), content)
                for name, content in {key: expected, **(guards or {})}.items()
            ],
            "success": [
                *self._encode_puts({key: value, **(puts or {})}),
                *({"request_delete_range": {"key": self._encode_key(name)}} for name in set(deletes)),
            ],
            "failure": [{"request_range": {"key": self._encode_key(key)}}],
        }
        response = await self._call_hedged(request, _URGENT_PACING)
        return value if response.get("succeeded") else self._decode_entries(response["responses"][0]).get(key)

    async def close(self) -> None:
        await self._api.close()

    def _encode_key(self, key: str) -> bytes:
        return self._key_prefix + key.encode()

    def _encode_range(self, prefix: str, keys_only: bool) -> dict[str, Any]:
        start = self._encode_key(prefix)
        return {"key": start or b"\1", "range_end": start + b"\xff", "keys_only": keys_only}  # UTF-8 has no 0xff

    async def _read_ranges(self, *ranges: dict[str, Any]) -> list[dict[str, bytes]]:
        """Return the entries of each range as of one revision."""
        try:
            response = await self._call_hedged({"success": [{"request_range": item} for item in ranges]})
        except ResponseTooLargeError:
            response = await self._call_hedged({"success": [{"request_range": {"key": GENERATION_KEY}}]})
            return [await self._read_pages(item | {"revision": response["header"]["revision"]}) for item in ranges]
        return [self._decode_entries(item) for item in response["responses"]]

    async def _read_pages(self, request: dict[str, Any]) -> dict[str, bytes]:
        """Return the entries of the range `request`. The page size is halved whenever a response is too large."""
        entries: dict[str, bytes] = {}
        limit, page_size = request.get("limit") or sys.maxsize, _MAX_PAGE_KEYS
        while (page_size := min(page_size, limit - len(entries))) > 0:
            try:
                response = await self._call_hedged({"success": [{"request_range": request | {"limit": page_size}}]})
            except ResponseTooLargeError:
                if page_size == 1:
                    raise
                page_size //= 2
                continue
            (page,) = response["responses"]
            entries |= self._decode_entries(page)
            if not page["response_range"].get("more"):
                break
            request = request | {"key": msgspec.convert(page["response_range"]["kvs"][-1], _Entry).key + b"\0"}
        return entries

    def _decode_entries(self, response: Response) -> dict[str, bytes]:
        entries = msgspec.convert(response["response_range"].get("kvs", []), list[_Entry])
        return {entry.key.removeprefix(self._key_prefix).decode(errors="replace"): entry.value for entry in entries}

    def _encode_puts(self, values: Mapping[str, bytes]) -> list[dict[str, Any]]:
        return [{"request_put": {"key": self._encode_key(key), "value": value}} for key, value in values.items()]

    async def _call_member(self, endpoint: str, body: bytes, timeout: float, is_guarded: bool) -> Response:
        if self._login and not self._token:
            login = dict(zip(("name", "password"), self._login, strict=True))
            self._token = (await self._api.call_method(endpoint, "auth/authenticate", login, timeout=timeout))["token"]
        try:
            response = await self._api.call_method(endpoint, "kv/txn", body, timeout=timeout, token=self._token)
        except AuthenticationError:
            self._token = ""
            raise
        if not is_guarded:
            return response
        if not response.get("succeeded"):
            raise StoreUnavailableError(f"{endpoint} belongs to another generation")
        nested = (item["response_txn"] for item in response.get("responses", ()) if "response_txn" in item)
        return dict(next(nested, response))

    def _iterate_endpoints(self) -> Iterator[str]:
        nearest, *others = self.endpoints
        others.sort(key=lambda endpoint: endpoint != self._preferred_endpoint)
        return itertools.cycle([nearest, *others])

    def _compute_hedge_delay(self, pacing: _Pacing, byte_count: int, elapsed: float) -> float:
        """Return the time until the next attempt. It grows with `elapsed`, so a slow cluster is not overloaded."""
        expected_latency = max(pacing.min_hedge_delay, 1.5 * statistics.median_low(self._latencies))
        return max(expected_latency + byte_count * _HEDGE_DELAY_PER_BYTE, elapsed * pacing.elapsed_share)

    async def _call_hedged(self, request: Mapping[str, Any], pacing: _Pacing = _BULK_PACING) -> Response:
        """Return the response to the transaction `request`."""
        if (generation := self.generation) is not None:
            condition = _create_comparison(GENERATION_KEY, b"%d" % generation)
            # etcd writes a nested transaction to its Raft log even if it only reads.
            operations = [{"request_txn": request}] if "compare" in request else request["success"]
            request = {"compare": [condition], "success": operations}
        body = msgspec.json.encode(request)
        get_time = asyncio.get_running_loop().time
        start_time = next_attempt_time = get_time()
        deadline = start_time + self._timeout
        endpoints = self._iterate_endpoints()
        # The endpoint and the start time of each attempt in flight, oldest first.
        attempts: dict[asyncio.Task[Response], tuple[str, float]] = {}
        tasks: set[asyncio.Task[Any]] = set()  # `attempts`, and cancelled ones
        errors: list[str] = []

        def start_attempt(endpoint: str) -> None:
            """Replace the previous attempt at `endpoint`, unless it is the oldest of all, which may be merely slow."""
            for attempt in list(attempts)[1:]:
                if attempts[attempt][0] == endpoint and attempt.cancel():
                    del attempts[attempt]
            call = self._call_member(endpoint, body, deadline - get_time(), is_guarded=generation is not None)
            attempt = asyncio.create_task(call)
            attempts[attempt] = (endpoint, get_time())
            tasks.add(attempt)

        try:
            if self._preferred_endpoint != self.endpoints[0]:
                start_attempt(next(endpoints))  # The nearest member is tried too, so that it can be preferred again.
            while (now := get_time()) < deadline and self.generation == generation:
                if now >= next_attempt_time:
                    start_attempt(next(endpoints))
                    next_attempt_time = now + self._compute_hedge_delay(pacing, len(body), now - start_time)
                delay = min(next_attempt_time, deadline) - now
                if not tasks:
                    await asyncio.sleep(delay)
                    continue
                finished, tasks = await asyncio.wait(tasks, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished & attempts.keys():
                    endpoint, attempt_time = attempts.pop(attempt)
                    try:
                        response: Response = attempt.result()
                    except ResponseTooLargeError:
                        raise
                    except StoreUnavailableError as error:
                        errors.append(str(error))
                        if len(errors) < 2 * len(self.endpoints) and all(
                            other_time < attempt_time for _, other_time in attempts.values()
                        ):
                            next_attempt_time = now  # The newest attempt failed, so nothing is gained by waiting.
                        elif not attempts:
                            retry_delay = self._compute_hedge_delay(_URGENT_PACING, len(body), now - start_time)
                            next_attempt_time = min(next_attempt_time, attempt_time + retry_delay)
                        continue
                    self._latencies.append(get_time() - attempt_time - len(body) * _HEDGE_DELAY_PER_BYTE)
                    self._preferred_endpoint = endpoint
                    return response
        finally:
            await cancel_tasks({*tasks, *attempts})
        if self.generation != generation:
            raise StoreUnavailableError("etcd did not answer before a new generation replaced it")
        cause = f"last error: {errors[-1]}" if errors else "no member responded"
        raise StoreUnavailableError(f"etcd did not answer within {self._timeout} s; {cause}")


def _create_comparison(key: bytes, expected: bytes | None) -> dict[str, Any]:
    condition = (
        {"target": "CREATE", "create_revision": 0} if expected is None else {"target": "VALUE", "value": expected}
    )
    return {"key": key, "result": "EQUAL", **condition}
