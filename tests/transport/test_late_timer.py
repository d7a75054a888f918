import asyncio
import math
import time
from types import SimpleNamespace

from ridethrough.model.config import ClientConfig
from ridethrough.transport.tcp import TcpNetwork


async def test_a_late_timer_advances_the_node_only_after_the_pending_events():
    events, network = [], TcpNetwork(ClientConfig(placers=(), token="test-token"))
    network.start(SimpleNamespace(advance=lambda now: events.append("advance") or math.inf))
    await asyncio.sleep(0)
    network.loop.call_soon(events.append, "input")
    network._timer_deadline = -math.inf
    network._handle_timer()
    await asyncio.sleep(0)
    network.stop()
    assert events == ["advance", "input", "advance"]


async def test_only_an_idle_node_without_a_due_timer_is_advanced_directly_after_its_input():
    network = TcpNetwork(ClientConfig(placers=(), token="test-token"))
    network.start(SimpleNamespace(advance=lambda now: now.monotonic + 60))
    decisions = []
    for delay in (-1, 61, 30):  # within the last call, after the timer, and between the two
        await asyncio.sleep(0)
        decisions.append(network.start_input(time.monotonic() + delay))
    network.stop()
    assert decisions == [False, False, True]
