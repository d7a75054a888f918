"""The version of each admin object, and the record of the requests that produced it."""

from dataclasses import dataclass

import msgspec

from ridethrough.model.encoding import compute_digest
from ridethrough.model.errors import VersionConflictError
from ridethrough.placer.api.requests import AdminObject

RETAINED_REQUEST_COUNT = 16  # of each object


class RequestRecord(msgspec.Struct, frozen=True, array_like=True):
    """A request that succeeded."""

    request_id: str
    content: bytes  # as in `ChangeRequest`
    previous_version: str
    epoch: int
    report_key: str | None = None  # None if the request changed nothing
    shares_epoch: bool = False  # with other requests


def format_version_key(target: AdminObject) -> str:
    return f"versions/{target.path}"


def compute_version(stored: bytes | None, content: bytes, restore_number: int) -> str:
    """`restore_number` rises whenever records may have been lost, so that no earlier version becomes valid again."""
    return compute_digest(msgspec.msgpack.encode((stored, content, restore_number))).hex()


@dataclass(frozen=True)
class ObjectVersion:
    target: AdminObject
    stored: bytes | None  # the value of the object's key
    version: str

    def find_record(self, request_id: str) -> RequestRecord | None:
        return next((record for record in self._decode_records() if record.request_id == request_id), None)

    def is_confirmed_in(self, epoch: int) -> bool:
        """Return whether the last request changed nothing in `epoch`. A rollback to it would lose that unnoticed."""
        return any(record.report_key is None and record.epoch == epoch for record in self._decode_records()[-1:])

    def encode_successor(self, record: RequestRecord) -> bytes:
        return msgspec.msgpack.encode([*self._decode_records(), record][-RETAINED_REQUEST_COUNT:])

    def create_conflict(self, expected_version: str) -> VersionConflictError:
        if any(record.previous_version == expected_version for record in self._decode_records()):
            reason = f"{VersionConflictError.NOT_APPLIED}, because another one has changed {self.target.path} first"
        else:
            reason = (
                f"version {expected_version} of {self.target.path} is unknown, or precedes a restore or recovery of "
                f"the store or {RETAINED_REQUEST_COUNT} later requests, so an earlier attempt may have been applied"
            )
        return VersionConflictError(
            f"{reason}; check `ridethrough history`, and repeat the request if it is still needed"
        )

    def _decode_records(self) -> list[RequestRecord]:
        return msgspec.msgpack.decode(self.stored, type=list[RequestRecord]) if self.stored else []
