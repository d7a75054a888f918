"""A new producer whose first epoch is from a placer that is behind."""

import pytest

from ridethrough.client.confirmation import SLOW_RELAY_TIMEOUT
from ridethrough.client.producer.core import ProducerCore
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import CatalogReply, Ping, Pong
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, make_state, reverse_sources

PLACERS, START = [f"placer:{index}" for index in range(3)], Instant(0, 0)


def send_epoch(core, link, state):
    for message in (
        encode_update(state.record, None),
        CatalogReply(state.specification.pipelines["grid"].catalog_blob.data),
    ):
        core.handle_message(link, message, START)
    core.advance(START)


def start_producer():
    network, state = RecordingNetwork(), make_state()
    core = ProducerCore(PLACERS, "grid", network)
    core.follower.request_confirmation()
    core.advance(START)
    send_epoch(core, network.links[PLACERS[0]], state)
    return core, network, state


def test_the_source_order_is_that_of_the_confirmed_epoch():
    core, network, state = start_producer()
    assert core.view and not core.follower.has_current_view
    send_epoch(core, network.links[PLACERS[1]], reverse_sources(state))
    assert core.follower.has_current_view
    core.reset_source_indices(START)
    assert list(core.source_indices) == ["sub-3", "sub-2", "sub-1", "sub-0"]


@pytest.mark.parametrize(("answer_count", "expected"), [(0, [False, False]), (1, [False, True]), (3, [True, True])])
def test_relays_confirm_the_epoch_of_the_only_reachable_placer(answer_count, expected):
    core, network, _ = start_producer()
    for link in [link for link in network.links.values() if Ping() in link.messages][:answer_count]:
        core.handle_message(link, Pong(), START)
    for seconds, is_confirmed in zip((0, SLOW_RELAY_TIMEOUT), expected, strict=True):
        core.advance(Instant(seconds, seconds))
        assert core.follower.has_current_view == is_confirmed
