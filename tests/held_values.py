"""Follows one source with `hold_ms` on a running cluster."""

import time

from msgspec.structs import replace

from ridethrough.model.pipeline import Source
from tests.gateway.pipelines import make_pipeline
from tests.polling import wait_until

RESEND_SECONDS = 4  # a reading is not held if it precedes its owner's start, or a failover


def make_holding_pipeline(name):
    pipeline = make_pipeline(name, "ab")
    return replace(pipeline, deadline_ms=1000, sources=tuple(Source(item, hold_ms=600_000) for item in "ab"))


class HoldObserver:
    """`send_readings(timestamp_ns, values)` sends one reading of each source."""

    def __init__(self, send_readings):
        self.results, self._send_readings = [], send_readings

    async def record_results(self, client, pipeline):
        async for result in client.subscribe(pipeline, "root"):
            self.results.append(result)

    async def wait_until_held(self, value):
        """Send `value`, which exceeds the earlier ones, until three results hold it for both sources."""
        send_time = -RESEND_SECONDS

        async def is_held():
            nonlocal send_time
            if time.monotonic() > send_time + RESEND_SECONDS:
                send_time = time.monotonic()
                await self._send_readings(time.time_ns(), dict.fromkeys("ab", value))
            return self._list_held_values().count(value) >= 3

        await wait_until(is_held, lambda: [(item.window_start_ms, item.held, item.metrics) for item in self.results])
        values = self._list_held_values()
        assert values == sorted(values), "a superseded value was held again"

    def _list_held_values(self):
        held = [result.metrics["value"] for result in self.results if result.held == ["a", "b"]]
        assert all(item.count == 0 for item in held)
        return [item.total / 2 for item in held]
