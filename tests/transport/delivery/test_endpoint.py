"""Endpoints that are joined in memory. Worker N has incarnation N + 1, and the last node is a client."""

import heapq
import itertools
import math
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ridethrough.model.config import Role
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.delivery.envelope import create_envelope
from ridethrough.transport.delivery.forwarders import ForwarderMap
from ridethrough.transport.delivery.peer import SAMPLE_COUNT
from ridethrough.transport.delivery.rerouter import REPAIR_DELAY
from ridethrough.transport.delivery.sender import LOSSY_REQUEST_COUNT, MAX_STARVATION
from ridethrough.transport.messages import (
    Acknowledgement,
    AcknowledgementRequest,
    Envelope,
    LinkReport,
    Partials,
    Watch,
)
from ridethrough.transport.node import Instant
from tests.epochs import PlainKeychain, RecordingLink, make_state
from tests.pipelines import make_graph, make_inventory

WORKER_COUNT = 6
CLIENT = WORKER_COUNT
LATENCY = 0.01
FAST_GRAPH = make_graph(window_ms=100, deadline_ms=250)


class MeshLink:
    def __init__(self, mesh, source, destination):
        self.mesh, self.route, self.reverse = mesh, (source, destination), None
        self.delivery_time = 0.0  # at which TCP has acknowledged all output

    def send(self, message):
        mesh = self.mesh
        mesh.sent_counts[self.route[0], type(message)] += 1
        round_trip = sum(mesh.delays.get(route, LATENCY) for route in (self.route, self.route[::-1]))
        self.delivery_time = mesh.time + round_trip
        heapq.heappush(mesh.events, (mesh.time + mesh.delays.get(self.route, LATENCY), next(mesh.order), self, message))

    def close(self):
        pass

    def measure_progress_age(self):
        return None if self.mesh.time >= self.delivery_time else self.mesh.progress_age


class MeshNode:
    def __init__(self, mesh, index):
        self.mesh, self.index, self.windows = mesh, index, []
        self.keychain = PlainKeychain(Role.WORKER, index + 1)
        self.confirmed = []
        self.endpoint = Endpoint(
            self, self.handle_message, lambda frame, _: self.confirmed.append(frame.message.window)
        )

    def connect(self, address):
        peer = int(address.partition(":")[2])
        link, reverse = MeshLink(self.mesh, self.index, peer), MeshLink(self.mesh, peer, self.index)
        link.reverse, reverse.reverse = reverse, link
        return link

    def handle_message(self, link, message, now):
        if isinstance(message, Partials):
            self.windows.append(message.window)
        else:
            self.endpoint.handle_message(link, message, now)


class Mesh:
    """The node `sender` sends to worker 1."""

    def __init__(self, sender=0):
        self.time, self.events, self.order, self.delays, self.sent_counts = 0.0, [], itertools.count(), {}, Counter()
        self.progress_age = math.inf
        self.nodes = [MeshNode(self, index) for index in range(WORKER_COUNT + 1)]
        self.sender, self.receiver = self.nodes[sender], self.nodes[1]
        epoch = make_state(inventory=make_inventory(WORKER_COUNT, 1)).epoch
        for node in self.nodes:
            node.endpoint.set_epoch(epoch, 0)
        self.sender.endpoint.set_destinations({"localhost:1"}, (), 0)
        self.run_for(1)
        self.send_window(0, 0.5)
        self.receiver.windows.clear()
        self.sent_counts.clear()

    def send_window(self, window, duration, lifetime=1.0, **options):
        message = make_partials(self.sender.index + 1, window)
        self.sender.endpoint.send("localhost:1", message, self.time, self.time + lifetime, **options)
        self.run_for(duration)

    def run_for(self, duration):
        for _ in range(round(duration / 0.005)):
            self.time += 0.005
            while self.events and self.events[0][0] <= self.time + 1e-9:
                _, _, link, message = heapq.heappop(self.events)
                self.nodes[link.route[1]].handle_message(link.reverse, message, Instant(self.time, self.time))
            for node in self.nodes:
                node.endpoint.advance(self.time)


def make_partials(incarnation, window=1):
    return Partials(incarnation, 1, b"", "grid", window, [])


def start_fast_mesh():
    mesh = Mesh()
    mesh.sender.endpoint.set_graphs([FAST_GRAPH])
    return mesh


def send_fast_windows(mesh, count):
    for window in range(count):
        mesh.send_window(window, 0.1, lifetime=0.25)


def test_a_working_link_carries_each_frame_once():
    mesh = Mesh()
    for window in range(5):
        mesh.send_window(window, 0.5)
    assert mesh.receiver.windows == list(range(5)) and not mesh.sent_counts[0, Envelope]
    assert not mesh.sender.endpoint.has_unacknowledged_frames and not mesh.sender.endpoint.collect_report(mesh.time)


@pytest.mark.parametrize("route", [(0, 1), (1, 0)], ids=["outbound", "inbound"])
def test_an_alternate_route_is_kept_and_reported_until_the_link_heals(route):
    mesh = Mesh()
    mesh.delays[route] = math.inf
    mesh.send_window(1, 1)
    mesh.send_window(2, 4 * LATENCY + 0.005)
    assert set(mesh.receiver.windows) == {1, 2} and not mesh.sender.endpoint.has_unacknowledged_frames
    assert mesh.sender.endpoint.collect_report(mesh.time) == LinkReport(1, (2,), {})
    mesh.delays.clear()
    mesh.run_for(1)
    mesh.send_window(3, 1)
    mesh.sent_counts.clear()
    mesh.send_window(4, 1)
    assert mesh.receiver.windows[-2:] == [3, 4] and not mesh.sent_counts[0, Envelope]
    assert mesh.sender.endpoint.collect_report(mesh.time) is None


def test_a_closed_link_is_rerouted_only_after_the_time_that_a_repair_takes():
    mesh = Mesh()
    mesh.delays[0, 1] = math.inf
    mesh.sender.endpoint.handle_close(mesh.sender.endpoint.get_direct_link("localhost:1"), mesh.time)
    mesh.send_window(1, REPAIR_DELAY - LATENCY)
    assert not mesh.sent_counts[0, Envelope]
    mesh.run_for(0.05 + 4 * LATENCY)
    assert set(mesh.receiver.windows) == {1}


def test_a_client_finds_the_only_forwarder_that_it_can_reach():
    delivered_counts = []
    for reachable in (0, 2, 3, 4, 5):
        mesh = Mesh(CLIENT)
        mesh.delays = {(CLIENT, worker): math.inf for worker in range(WORKER_COUNT) if worker != reachable}
        mesh.send_window(1, 0.4)
        delivered_counts.append(len(mesh.receiver.windows))
    assert sorted(delivered_counts) == [0, 1, 1, 1, 1]  # four of the five are forwarders


def test_a_client_that_is_cut_from_three_of_four_forwarders_needs_only_two_timeouts():
    forwarders = ForwarderMap(make_state(inventory=make_inventory(WORKER_COUNT, 1)).epoch, 0).list_forwarders(1)
    mesh, reachable = Mesh(CLIENT), int(forwarders[-1].partition(":")[2])
    mesh.delays = {(CLIENT, worker): math.inf for worker in range(WORKER_COUNT) if worker != reachable}
    mesh.send_window(1, (2 * LATENCY + 0.025) + (0.05 + 0.025) + 4 * LATENCY)
    assert mesh.receiver.windows == [1]


@pytest.mark.parametrize(("late_count", "is_copied"), [(1, True), (5, False)])
def test_only_frequent_needless_copies_raise_the_timeout(late_count, is_copied):
    """Every route to the receiver is equally late, so each original beats its copy."""
    mesh = Mesh()
    for is_late in [False] * 20 + [True, False, False] * late_count + [True]:
        mesh.sent_counts.clear()
        mesh.delays = {(node, 1): 0.08 for node in range(WORKER_COUNT) if is_late}
        mesh.send_window(1, 0.2)
    assert bool(mesh.sent_counts[0, Envelope]) == is_copied


def test_an_unreachable_receiver_is_reported_and_gets_only_current_frames_on_its_return():
    mesh = Mesh()
    mesh.delays = {(node, 1): math.inf for node in range(WORKER_COUNT)}
    mesh.send_window(1, 0.5)
    mesh.send_window(2, 0.5, lifetime=60, key="cumulative")
    mesh.send_window(3, 2, lifetime=60, key="cumulative")
    assert mesh.sender.endpoint.collect_report(mesh.time) == LinkReport(1, (), {2: pytest.approx(3, abs=0.01)})
    mesh.delays.clear()
    mesh.run_for(1)
    assert mesh.receiver.windows == [3]


def test_a_burst_behind_a_cut_is_copied_once_apart_from_its_first_envelope():
    mesh = Mesh()
    mesh.delays[0, 1] = math.inf
    for window in range(100):
        mesh.send_window(window, 0, lifetime=3, byte_count=100_000)
    mesh.run_for(4)
    assert set(mesh.receiver.windows) == set(range(100)) and len(mesh.receiver.windows) <= 110


@pytest.mark.parametrize("delay", [0.15, 0.4, 2.0])
def test_the_budget_limits_the_needless_copies_for_a_slow_receiver(delay):
    mesh = start_fast_mesh()
    mesh.delays = {(node, 1): delay for node in range(WORKER_COUNT)}
    send_fast_windows(mesh, 300)
    assert 0 < mesh.sent_counts[0, Envelope] <= 0.15 * 300


def test_a_receiver_that_lags_beyond_the_deadline_gets_fewer_frames_and_all_again_afterwards():
    mesh = start_fast_mesh()
    mesh.delays = {(node, 1): 2.0 for node in range(WORKER_COUNT)}
    send_fast_windows(mesh, 100)
    assert mesh.sent_counts[0, Partials] < 50
    mesh.delays.clear()
    send_fast_windows(mesh, 22)
    mesh.receiver.windows.clear()
    send_fast_windows(mesh, 10)
    assert mesh.receiver.windows == list(range(10))


def test_a_frame_that_has_reached_a_paused_receivers_host_is_not_copied():
    mesh = start_fast_mesh()
    mesh.delays, mesh.progress_age = {(node, 1): 0.6 for node in range(WORKER_COUNT)}, None
    send_fast_windows(mesh, 6)
    mesh.delays.clear()
    mesh.run_for(1)
    assert mesh.sender.endpoint.duplicate_count == 0 and mesh.sent_counts[0, Envelope] <= 2


def test_one_answer_confirms_several_windows_and_the_last_one_is_confirmed_too():
    mesh = start_fast_mesh()
    send_fast_windows(mesh, 101)
    assert mesh.sent_counts[0, AcknowledgementRequest] <= 14
    mesh.run_for(0.3)
    assert mesh.sender.confirmed[-101:] == list(range(101)) and not mesh.sender.endpoint.has_unacknowledged_frames


@pytest.mark.parametrize("offset", range(10))
def test_a_cut_between_two_requests_costs_no_short_window(offset):
    mesh = start_fast_mesh()
    send_fast_windows(mesh, 20 + offset)
    mesh.delays[0, 1] = math.inf
    mesh.receiver.windows.clear()
    for window in range(10):
        mesh.send_window(window, 0.1, lifetime=0.25)
        assert set(range(window)) <= set(mesh.receiver.windows)
    assert 9 in mesh.receiver.windows


def test_the_late_answers_of_a_paused_receiver_do_not_delay_the_copies_for_a_later_cut():
    mesh = Mesh()
    for window in range(6):  # everything arrives when the pause ends, the direct link's frames first
        for _ in range(100):
            mesh.delays = {(node, 1): 4.55 + 0.01 * bool(node) - mesh.time for node in range(WORKER_COUNT)}
            mesh.run_for(0.005)
        mesh.send_window(window, 0)
    mesh.delays.clear()
    mesh.run_for(0.5)
    mesh.delays[0, 1] = math.inf
    mesh.send_window(9, 0.2)
    assert 9 in mesh.receiver.windows


def test_an_urgent_request_ignores_the_rate_limit():
    mesh = start_fast_mesh()
    while not mesh.sender.endpoint.has_unacknowledged_frames:
        mesh.send_window(1, 0.03)
    mesh.sender.endpoint.request_acknowledgements(mesh.time)
    mesh.run_for(2 * LATENCY + 0.005)
    assert not mesh.sender.endpoint.has_unacknowledged_frames


def test_an_answer_on_a_closed_link_confirms_nothing_and_the_next_link_gets_the_frame():
    mesh = Mesh()
    mesh.delays[0, 1] = math.inf
    mesh.send_window(1, 0.005)
    link = mesh.sender.endpoint.get_direct_link("localhost:1")
    mesh.sender.endpoint.handle_close(link, mesh.time)
    for sequence in range(10):
        mesh.sender.handle_message(link, Acknowledgement(sequence), Instant(mesh.time, 0))
    assert mesh.sender.endpoint.has_unacknowledged_frames
    mesh.delays.clear()
    mesh.run_for(0.8)
    assert set(mesh.receiver.windows) == {1} and mesh.sender.confirmed == [0, 1]


def test_after_a_useful_copy_every_frame_has_a_request():
    mesh = start_fast_mesh()
    mesh.delays[0, 1] = 0.2  # as TCP's retransmission of a lost packet
    send_fast_windows(mesh, 2)
    mesh.delays.clear()
    mesh.run_for(1)
    mesh.sent_counts.clear()
    send_fast_windows(mesh, 20)
    assert mesh.sent_counts[0, AcknowledgementRequest] == 20


def test_a_sender_of_many_frames_returns_to_the_rate_limit_soon_after_a_useful_copy():
    mesh = start_fast_mesh()
    mesh.delays[0, 1] = 0.2
    send_fast_windows(mesh, 2)
    mesh.delays.clear()
    for window in range(LOSSY_REQUEST_COUNT):  # for 30 s
        mesh.send_window(window, 0.025, lifetime=0.25)
    mesh.sent_counts.clear()
    send_fast_windows(mesh, 20)
    assert mesh.sent_counts[0, AcknowledgementRequest] <= 5


def test_a_copy_that_overtakes_the_handshakes_of_a_link_does_not_raise_the_rate_of_requests():
    mesh = start_fast_mesh()
    mesh.delays[0, 2] = 0.2
    mesh.sender.endpoint.send("localhost:2", make_partials(1), mesh.time, mesh.time + 1)
    mesh.run_for(0.195)
    assert mesh.nodes[2].windows and not mesh.sender.endpoint.has_unacknowledged_frames
    mesh.run_for(1)
    mesh.sent_counts.clear()
    send_fast_windows(mesh, 20)
    assert mesh.sent_counts[0, AcknowledgementRequest] <= 5


def test_the_schedule_follows_the_round_trip_but_not_a_short_overload():
    mesh = start_fast_mesh()
    for delay in (LATENCY, 0.1):
        mesh.delays = {(node, 1): delay for node in range(WORKER_COUNT)}
        send_fast_windows(mesh, 6)
        mesh.sender.endpoint.collect_report(mesh.time)
        assert mesh.sender.endpoint.get_schedule(FAST_GRAPH).round_trip == pytest.approx(2 * LATENCY)


@pytest.mark.parametrize(("sender", "expected"), [(0, 0.06), (CLIENT, 0.04)])
def test_a_client_s_round_trip_excludes_the_time_of_its_own_burst_of_frames(monkeypatch, sender, expected):
    monkeypatch.setattr("ridethrough.transport.delivery.endpoint.FRAME_SECONDS", 0.01)
    mesh = Mesh(sender)
    mesh.delays = {(sender, 2): 5 * LATENCY}
    for window in range(SAMPLE_COUNT):
        mesh.sender.endpoint.send("localhost:2", make_partials(sender + 1, window), mesh.time, mesh.time + 1)
        mesh.send_window(window, 0.5)
    mesh.sender.endpoint.collect_report(mesh.time)
    assert mesh.sender.endpoint.round_trip == pytest.approx(expected)


def test_a_worker_without_a_link_of_its_own_uses_the_round_trip_of_its_senders():
    for sender, expected in ((0, 2 * LATENCY), (CLIENT, 0)):
        mesh = Mesh(sender)
        for window in range(6):
            mesh.send_window(window, 0.5)
        mesh.receiver.endpoint.collect_report(mesh.time)
        assert mesh.receiver.endpoint.round_trip == pytest.approx(expected)


def test_a_new_link_raises_the_round_trip_only_once_it_has_enough_samples():
    mesh, round_trips = Mesh(), []
    mesh.send_window(1, 0.5)
    mesh.sender.endpoint.collect_report(mesh.time)
    mesh.delays = {(0, 2): 3 * LATENCY}
    for window in range(SAMPLE_COUNT):
        mesh.sender.endpoint.send("localhost:2", make_partials(1, window), mesh.time, mesh.time + 1)
        mesh.run_for(0.5)
        mesh.sender.endpoint.collect_report(mesh.time)
        round_trips.append(mesh.sender.endpoint.round_trip)
    assert round_trips == pytest.approx([2 * LATENCY] * (SAMPLE_COUNT - 1) + [4 * LATENCY])


def test_a_forwarder_cannot_acknowledge_for_the_receiver():
    mesh = Mesh()
    mesh.send_window(1, 0)
    for sequence in range(10):
        envelope = create_envelope(mesh.nodes[2].keychain, 1, [Acknowledgement(sequence)])
        mesh.sender.handle_message(RecordingLink(), envelope, Instant(mesh.time, 0))
    assert mesh.sender.endpoint.has_unacknowledged_frames


VALID_ENVELOPE = create_envelope(PlainKeychain(), 2, [make_partials(1)])
ENVELOPES = {
    "valid": VALID_ENVELOPE,
    "altered": replace(VALID_ENVELOPE, payload=create_envelope(PlainKeychain(), 2, [make_partials(1, 7)]).payload),
    "redirected": replace(create_envelope(PlainKeychain(), 3, [make_partials(1)]), receiver=2),
    "another incarnation": create_envelope(PlainKeychain(), 2, [make_partials(3)]),
    "another role": create_envelope(PlainKeychain(Role.READER), 2, [make_partials(1)]),
    "not data": create_envelope(PlainKeychain(), 2, [make_partials(1), Watch(0)]),
}


@pytest.mark.parametrize("name", ENVELOPES)
def test_only_an_authentic_envelope_is_delivered_and_none_closes_the_forwarders_link(name):
    receiver, link = Mesh().receiver, RecordingLink()
    receiver.handle_message(link, ENVELOPES[name], Instant(0, 0))
    assert (receiver.windows, link.is_closed) == ([1] if name == "valid" else [], False)


@pytest.mark.parametrize(("byte_count", "lifetime"), [(400_000, 1.0), (10_000, 10.0)])
def test_a_client_on_a_slow_uplink_neither_copies_its_frames_nor_reports_their_receiver(byte_count, lifetime):
    mesh = Mesh(CLIENT)
    mesh.delays, mesh.progress_age = {(CLIENT, worker): 0.7 * lifetime for worker in range(WORKER_COUNT)}, 0.01
    mesh.send_window(1, 0.8 * lifetime, lifetime, byte_count=byte_count)
    assert mesh.receiver.windows == [1] and not mesh.sent_counts[CLIENT, Envelope]
    assert mesh.sender.endpoint.collect_report(mesh.time) is None


@pytest.mark.parametrize(("byte_count", "progress_age"), [(400_000, 0.5), (10_000, 0.01)], ids=["cut", "lossy"])
def test_a_frame_is_copied_without_progress_since_its_start_or_if_it_is_small_and_urgent(byte_count, progress_age):
    mesh = Mesh(CLIENT)
    mesh.delays, mesh.progress_age = {(CLIENT, 1): math.inf}, progress_age
    mesh.send_window(1, 0.2, byte_count=byte_count)
    assert set(mesh.receiver.windows) == {1}


def test_small_frames_to_many_workers_are_not_copied_while_they_share_a_slow_uplink():
    mesh, addresses = Mesh(CLIENT), {f"localhost:{worker}" for worker in range(WORKER_COUNT)}
    mesh.delays, mesh.progress_age = {(CLIENT, worker): 0.4 + worker / 20 for worker in range(WORKER_COUNT)}, 0.01
    mesh.sender.endpoint.set_destinations(addresses, (), mesh.time)
    for address in sorted(addresses):
        mesh.sender.endpoint.send(address, make_partials(CLIENT + 1), mesh.time, mesh.time + 1, byte_count=40_000)
    mesh.run_for(0.8)
    assert not mesh.sender.endpoint.has_unacknowledged_frames and not mesh.sent_counts[CLIENT, Envelope]


def test_a_cut_behind_a_saturated_uplink_is_rerouted_only_after_the_starvation_limit():
    mesh = Mesh(CLIENT)
    mesh.delays, mesh.progress_age = {(CLIENT, 1): 0.6}, 0.01
    mesh.send_window(1, 1, byte_count=400_000)
    mesh.delays, mesh.progress_age = {(CLIENT, 1): math.inf}, math.inf
    mesh.send_window(2, MAX_STARVATION - 0.1, lifetime=10, byte_count=400_000)
    assert not mesh.sent_counts[CLIENT, Envelope]
    mesh.run_for(0.3)
    assert set(mesh.receiver.windows) == {1, 2}


def test_a_large_frame_is_rerouted_if_only_its_own_path_is_slow():
    mesh = Mesh(CLIENT)
    mesh.sender.endpoint.set_destinations({f"localhost:{worker}" for worker in range(3)}, (), mesh.time)
    mesh.delays, mesh.progress_age = {(CLIENT, 1): 2.0}, 0.01
    mesh.send_window(1, 0.3, byte_count=100_000)
    assert set(mesh.receiver.windows) == {1}


def test_an_undeclared_destination_that_refuses_connections_is_not_redialed_forever():
    def connect(address):
        attempt_times.append(now)
        open_links.append(RecordingLink())
        return open_links[-1]

    attempt_times, open_links, now = [], [], 0.0
    network = SimpleNamespace(keychain=PlainKeychain(Role.PRODUCER, 1), connect=connect)
    endpoint = Endpoint(network, deliver=None)
    endpoint.send("crashed:1", Watch(0), now, expiry=1.0)
    for step in range(3000):
        now = step / 100
        while open_links:
            endpoint.handle_close(open_links.pop(), now)
        endpoint.advance(now)
    assert len(attempt_times) > 1 and attempt_times[-1] < 10
