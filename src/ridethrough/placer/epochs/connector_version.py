"""The connector document as a specification holds it."""

from dataclasses import dataclass
from functools import lru_cache

import msgspec

from ridethrough.model.connectors import ConnectorDocument, HttpConnector, ShardedConnector
from ridethrough.model.encoding import compress, compute_digest, decompress
from ridethrough.model.epoch.connectors import ConnectorShard


@dataclass(frozen=True, eq=False)
class ConnectorVersion:
    document: ConnectorDocument
    data: bytes  # compressed JSON; it and `digest` are empty without connectors
    digest: bytes

    def get_template(self, shard: ConnectorShard) -> ShardedConnector:
        """Return one of the shard's connectors. All have its kind, `replicas` and `allowed`."""
        connector = self.document.connectors[shard.connectors.min()]
        assert not isinstance(connector, HttpConnector)
        return connector


NO_CONNECTORS = ConnectorVersion(ConnectorDocument(()), b"", b"")


def encode_connectors(document: ConnectorDocument) -> ConnectorVersion:
    data = compress(msgspec.json.encode(document))
    return ConnectorVersion(document, data, compute_digest(data)) if document.connectors else NO_CONNECTORS


@lru_cache(maxsize=1)
def decode_connectors(data: bytes) -> ConnectorVersion:
    return ConnectorVersion(msgspec.json.decode(decompress(data), type=ConnectorDocument), data, compute_digest(data))
