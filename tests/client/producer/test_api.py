"""`Client.producer` and `Producer` on the in-memory data plane, whose time passes while a call sleeps."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import numpy as np
import pytest

from ridethrough.client.connection import Client
from ridethrough.client.producer import api, core
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.errors import InvalidInputError, RidethroughError
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline

START_NS = WINDOW * 10**9


class MemoryClient(Client):
    """It is also the network and the driver of its producer."""

    is_stopped, advance_time, _placer_addresses = False, math.inf, ()

    def __init__(self, plane):
        self.plane, self.events = plane, {}  # callbacks by monotonic time

    def create_network(self, role):
        return self

    def create_driver(self, network, node, follower):
        return self

    def run_node(self):
        return contextlib.nullcontext(self)

    async def wait_until_connected(self, condition):
        """The plane has delivered the epoch."""

    def check_errors(self):
        """The pipeline stays deployed."""

    def schedule_advance(self):
        """`advance_clock` advances every node."""

    def read_clock(self):
        return self.plane.now

    async def advance_clock(self, seconds):
        if seconds:
            self.plane.run_until(self.plane.now.monotonic + 0.01)
            self.events.pop(self.plane.now.monotonic, lambda: None)()

    def pause_worker(self, slot):
        list(self.plane.workers.values())[slot].handle_message = lambda link, message, now: None


@pytest.fixture
def client(monkeypatch):
    client = MemoryClient(ProducerPair(make_pipeline(2, 1)))
    monkeypatch.setattr(core, "ProducerCore", lambda *_: client.plane.producers[0])
    monkeypatch.setattr(api, "asyncio", SimpleNamespace(sleep=client.advance_clock))
    monkeypatch.setattr(api, "IMPLICIT_FLUSH_BUDGET", 0)
    client.plane.assign_operators([0, 1, 0, 0])
    client.plane.run_until(1)
    return client


async def seal_window(producer, sources=(0, 1)):
    await producer.send(sources, [START_NS] * len(sources), [1.0] * len(sources))
    await producer.advance_watermark(START_NS + 10**9)


def get_count_after_close(client):
    client.plane.producers.clear()
    return client.plane.wait_for_result(0).metrics["value"].count


@pytest.mark.parametrize("error_type", [KeyError, asyncio.CancelledError])
async def test_an_exception_in_the_block_loses_no_sealed_window(client, error_type):
    with pytest.raises(error_type):
        async with client.producer("grid") as producer:
            await seal_window(producer)
            raise error_type
    assert get_count_after_close(client) == 2


async def test_a_failed_delivery_does_not_mask_the_blocks_exception(client, caplog):
    client.pause_worker(1)
    with pytest.raises(KeyError):
        async with client.producer("grid") as producer:
            await seal_window(producer)
            raise KeyError
    assert "did not acknowledge 1 sealed" in caplog.text and producer.close_error


async def test_closing_waits_for_the_worker_to_which_a_leaf_moves(client):
    client.pause_worker(1)
    client.events[1.3] = lambda: client.plane.assign_operators([0] * 4)
    async with client.producer("grid") as producer:
        await seal_window(producer)
    assert 1.3 < client.plane.now.monotonic < 1.4 and get_count_after_close(client) == 2


@pytest.mark.parametrize("is_shed", [False, True])
@pytest.mark.parametrize("method", ["flush", "wait_until_received"])
async def test_an_undelivered_window_raises_once_and_is_then_only_counted(client, method, is_shed):
    client.pause_worker(1)
    if is_shed:
        client.events[1.3] = lambda: client.plane.assign_operators([0, UNASSIGNED, 0, 0])
    async with client.producer("grid") as producer:
        await seal_window(producer)
        with pytest.raises(RidethroughError, match="did not acknowledge 1 sealed"):
            await getattr(producer, method)()
        assert client.plane.now.monotonic < 2.1
        client.plane.run_until(2.5)
    assert producer.counters.undelivered_source_windows == 1


@pytest.mark.parametrize(("slot", "sources"), [(1, [0]), (UNASSIGNED, [0, 1])])
async def test_flush_waits_for_no_unrelated_link_and_no_shed_leaf(client, slot, sources):
    client.plane.assign_operators([0, slot, 0, 0])
    client.pause_worker(1)
    client.plane.run_until(1.5)  # an empty batch to that worker is now unacknowledged
    async with client.producer("grid") as producer:
        await seal_window(producer, sources)
        await producer.flush()
    assert client.plane.now.monotonic < 1.55 and get_count_after_close(client) == 1


async def test_masked_elements_are_no_readings(client):
    timestamps, values = START_NS + np.arange(3), np.ma.masked_equal([50, -9999, 50], -9999)
    async with client.producer("grid") as producer:
        report = await producer.send([0] * 3, timestamps, values)
        assert (report.accepted, report.non_finite, report.refused.tolist()) == (2, 1, [1])
        for sources, times in (
            ([0] * 3, np.ma.array(timestamps, mask=values.mask)),
            (np.ma.array([0] * 3, mask=values.mask), timestamps),
            (np.ma.array(["sub-0"] * 3, mask=values.mask), timestamps),
        ):
            with pytest.raises(InvalidInputError):
                await producer.send(sources, times, [1, 2, 3])


@pytest.mark.parametrize("until_ns", [WINDOW, WINDOW * 1000, float(START_NS), START_NS + 3600 * 10**9, [START_NS] * 3])
def test_declare_gap_refuses_a_time_in_another_unit_or_far_ahead(until_ns):
    pair = ProducerPair(make_pipeline(1, 2))
    producer = api.Producer(pair.producers[0], MemoryClient(pair), MemoryClient(pair))
    with pytest.raises(InvalidInputError, match="until_ns"):
        producer.declare_gap(until_ns)
    producer.declare_gap(START_NS + 1, [0])
    pair.send_readings([0, 1], [1, 1])
    pair.seal_window(0)
    assert list(pair.wait_for_result(0).covered) == [1]
