"""The alternatives to resending after a timeout that journal/detours.md compares.

DETOUR_VARIANT=two_copies PYTHONPATH=$PWD/experiments/detour_variants python -m benchmarks.faults.broken_links local
"""

import os

from ridethrough.transport.delivery.peer import Peer
from ridethrough.transport.delivery.sender import FrameSender


def transmit_two_copies(sender, peer, now):
    """Send each frame at once on the direct route and on the first detour, and afterwards only directly."""
    frames, peer.queue = peer.select_pending(peer.queue, now), []
    if unsent := [frame for frame in frames if not frame.is_sent]:
        for route in peer.list_detours(sender.forwarder_map)[:1]:
            sender._links.pool.add_address(route.forwarder, now)
            sender._transmit_frames(peer, route, unsent, now)
    if frames:
        sender._transmit_frames(peer, peer.direct_route, frames, now)


if os.environ["DETOUR_VARIANT"] == "two_copies":
    FrameSender.transmit_queue = transmit_two_copies
elif os.environ["DETOUR_VARIANT"] == "two_copies_of_small_frames":
    transmit_queue = FrameSender.transmit_queue
    FrameSender.transmit_queue = lambda sender, peer, now: (
        transmit_two_copies
        if all(not frame.is_sent and frame.byte_count <= 4096 for frame in peer.queue)
        else transmit_queue
    )(sender, peer, now)
elif os.environ["DETOUR_VARIANT"] == "evacuation_alone":
    list_detours = Peer.list_detours
    Peer.list_detours = lambda peer, forwarder_map: list_detours(peer, forwarder_map)[:0]
