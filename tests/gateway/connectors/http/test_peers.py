import math

import pytest

from ridethrough.transport.messages import Envelope
from tests.gateway.connectors.http.gateways import Cluster, PeerLink, WorkerLink


@pytest.mark.parametrize(("progress_age", "expects_tunnel"), [(None, False), (0.06, False), (math.inf, True)])
def test_an_unanswered_probe_opens_a_tunnel_only_if_tcp_has_stalled(monkeypatch, progress_age, expects_tunnel):
    cluster, worker_messages = Cluster(2), []
    monkeypatch.setattr(PeerLink, "measure_progress_age", lambda _: progress_age, raising=False)
    monkeypatch.setattr(WorkerLink, "send", lambda _, message: worker_messages.append(message))
    cluster.run_for(200)
    cluster.gateways[1].is_running = False
    cluster.run_for(300)
    assert any(isinstance(message, Envelope) for message in worker_messages) == expects_tunnel
