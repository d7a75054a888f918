"""Which placer may write the first epoch of an empty store, and from what."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ridethrough.model.placers import StoreReport
from ridethrough.placer.election.elector import Election
from ridethrough.placer.epochs.evidence import StoreEvidence
from ridethrough.placer.storage import initialize_empty_store
from ridethrough.store.etcd.recovery import ClusterView
from ridethrough.transport.messages import PlacerHeartbeat

EMPTY = StoreReport("voter", has_quorum=True, generation=2, member_indices=(0, 1, 2))
INTACT, BOOTSTRAPPED = replace(EMPTY, saved_epoch=9), replace(EMPTY, is_bootstrapped=True)
RESTORING = replace(BOOTSTRAPPED, is_restoring=True, backup_digest=b"new")
RESTORING_OLDER = replace(RESTORING, backup_digest=b"old")


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ((BOOTSTRAPPED, BOOTSTRAPPED), ["create_first_epoch"]),
        ((BOOTSTRAPPED, EMPTY), []),
        ((EMPTY, EMPTY, EMPTY), []),
        ((BOOTSTRAPPED, BOOTSTRAPPED, INTACT), []),
        ((RESTORING, RESTORING, INTACT), ["restore_backup"]),
        ((RESTORING, RESTORING, RESTORING_OLDER), ["restore_backup"]),
        ((EMPTY, RESTORING, RESTORING), []),
        ((BOOTSTRAPPED, RESTORING, RESTORING), []),
        ((INTACT, RESTORING, RESTORING), []),
        ((RESTORING_OLDER, RESTORING), []),
    ],
)
@pytest.mark.parametrize("has_stale_file", [False, True])
async def test_only_a_placer_that_was_told_to_founds_or_restores_a_store(reports, expected, has_stale_file):
    election = Election(0, 3)
    for index, report in enumerate(reports[1:], 1):
        heartbeat = PlacerHeartbeat(index, 0, 0, None, True, False, False, (0,), None, report)
        election.record_heartbeat(object(), heartbeat, 0.0)
    controller = AsyncMock(evidence=StoreEvidence(0, election), has_heard_workers=True)
    controller.evidence.set_report(reports[0])
    await initialize_empty_store(controller, None, b"backup" if has_stale_file or reports[0].is_restoring else None)
    assert [name for name, *_ in controller.method_calls] == expected


@pytest.mark.parametrize(
    ("heard", "absent", "expected"),
    [
        ({1: RESTORING}, {2: INTACT}, True),  # placer 2 may be the next to start with the backup
        ({1: RESTORING, 2: RESTORING}, {}, True),
        ({}, {1: RESTORING, 2: RESTORING}, True),
        ({1: RESTORING, 2: INTACT}, {}, False),
        ({1: RESTORING, 2: replace(INTACT, backup_digest=b"new")}, {}, False),  # a power loss after the restore
        ({1: INTACT}, {2: RESTORING}, False),
        ({1: EMPTY}, {}, False),
    ],
)
def test_an_intact_replica_is_not_used_while_a_majority_may_restore_a_backup(heard, absent, expected):
    assert ClusterView(0, {0: INTACT} | heard).is_restore_pending(heard | absent) is expected
