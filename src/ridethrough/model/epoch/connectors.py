"""Which gateways read the placed connectors in an epoch. Their definitions are not part of it, only a digest."""

import msgspec
from pyroaring import BitMap


class ConnectorShard(msgspec.Struct, frozen=True, array_like=True):
    """Some devices, or some partitions of one topic. Each owner reads all of it, as a replica of the others."""

    id: int  # positive; it outlasts changes of the document
    connectors: BitMap  # indices into the document that `Epoch.connector_digest` names
    index: int  # among the shards of a Kafka connector
    load: int  # readings/s, estimated at first and then measured
    owners: tuple[int, ...] = ()  # incarnations; the one that has been an owner for longest comes first
    changed_ms: int = 0  # when an owner was last added, or with paced takeovers, lost


class ShardReport(msgspec.Struct, frozen=True, array_like=True):
    """What an owner measures of one shard."""

    load: int  # readings/s
    pending_count: int  # its devices or partitions of which this owner lacks a part of the current window
    cpu_utilization: float = 0.0  # of this owner's event loop, with all of its work
