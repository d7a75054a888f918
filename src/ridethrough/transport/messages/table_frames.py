"""The array data plane's messages. `operators.table_format` defines their contents."""

from ridethrough.transport.messages.base import DataMessage


class RowFrame(DataMessage, frozen=True):
    """From an owner to a worker: what it has of one window for that worker's leaves."""

    owner: int
    epoch: int  # in which `owner` has these sources; a worker with that or a later one checks this
    schema_digest: bytes
    window: int
    rows: bytes
    entries: bytes = b""
    raw: bytes = b""  # float64 pairs of a value and its offset in nanoseconds; by row with ROW_HAS_RAW, metric and time


class RecordFrame(DataMessage, frozen=True):
    """From a worker to another or to a subscriber: one window's records, of all pipelines that share a table."""

    incarnation: int
    epoch: int  # this and the digest are those of `Epoch.placement`
    epoch_digest: bytes
    table: int  # the index of the epoch's first deployment with this window, deadline and row format
    window: int
    records: bytes
