import tomllib

import msgspec
import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember, EtcdTls

TLS = EtcdTls("ca.pem", "certificate.pem", "key.pem")


def create_members(prefix):
    return [EtcdMember(f"placer-{index}", f"{prefix}:238{index}", f"{prefix}:237{index}") for index in range(3)]


@pytest.mark.parametrize(("prefix", "tls"), [("http://127.0.0.1", None), ("https://placer.example", TLS)])
def test_config_round_trips_through_toml(prefix, tls):
    config = EtcdConfig(create_members(prefix), 1, tls)
    assert msgspec.convert(tomllib.loads(msgspec.toml.encode(config).decode()), EtcdConfig) == config
    assert config.endpoints == [f"{prefix}:2371", f"{prefix}:2372", f"{prefix}:2370"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"index": 3}, "out of range"),
        ({"tls": TLS}, "scheme https"),
        ({"listen_peer_url": "http://0.0.0.0:2380"}, "tls must be set"),
        ({"listen_peer_url": "http://127.example:2380"}, "tls must be set"),
        ({"listen_client_url": "http://127.0.0.1"}, "HOST:PORT"),
        ({"election_timeout_ms": 40}, "a fifth"),
        ({"members": create_members("http://etcd.example"), "external": True}, "tls must be set"),
        ({"user": "grid", "external": True}, "set together"),
        ({"key_prefix": "grid/"}, "need external"),
    ],
)
def test_invalid_config_names_the_cause(options, message):
    with pytest.raises(InvalidInputError, match=message):
        EtcdConfig(**{"members": create_members("http://127.0.0.1"), "index": 0, **options})
