from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from confluent_kafka import KafkaException

from ridethrough.gateway.config import KafkaConfig
from ridethrough.gateway.connectors.kafka.clients import build_properties, list_partitions
from ridethrough.gateway.metrics import GatewayMetrics


@pytest.mark.parametrize(
    ("host", "overrides", "allow_plaintext", "is_refused"),
    [
        ("203.0.113.7", {}, False, True),
        ("203.0.113.7", {}, True, False),
        ("203.0.113.7", {"security.protocol": "plaintext"}, False, False),
        ("localhost", {}, False, False),
    ],
)
def test_plaintext_by_default_reaches_only_brokers_on_this_host(host, overrides, allow_plaintext, is_refused):
    topic = SimpleNamespace(error=None, partitions={0: SimpleNamespace(leader=1)})
    metadata = SimpleNamespace(brokers={1: SimpleNamespace(host=host)}, topics={"results": topic})
    config = KafkaConfig(brokers=("127.0.0.1:9092",), properties=overrides)
    properties = build_properties(config, allow_plaintext, GatewayMetrics())
    with pytest.raises(KafkaException, match=r"set security\.protocol") if is_refused else nullcontext():
        assert list_partitions(SimpleNamespace(list_topics=lambda *_: metadata), "results", properties) == {0: 1}


def test_a_remote_broker_is_refused_although_its_address_can_be_bound(monkeypatch):
    """With `net.ipv4.ip_nonlocal_bind`, which hosts with a floating address set, every address can be bound."""
    monkeypatch.setattr("socket.socket.bind", lambda *_: None)
    metadata = SimpleNamespace(brokers={1: SimpleNamespace(host="203.0.113.7")})
    with pytest.raises(KafkaException, match=r"set security\.protocol"):
        list_partitions(SimpleNamespace(list_topics=lambda *_: metadata), "results", {})


def test_a_broker_may_advertise_the_address_of_a_local_interface(monkeypatch):
    monkeypatch.setattr("psutil.net_if_addrs", lambda: {"eth0": [SimpleNamespace(address="203.0.113.7")]})
    topic = SimpleNamespace(error=None, partitions={})
    metadata = SimpleNamespace(brokers={1: SimpleNamespace(host="203.0.113.7")}, topics={"results": topic})
    assert list_partitions(SimpleNamespace(list_topics=lambda *_: metadata), "results", {}) == {}
