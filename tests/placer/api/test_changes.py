import asyncio
import itertools
import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError, VersionConflictError
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.model.placers import PlacerSet
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.api import queue, requests
from ridethrough.placer.api.changes import ChangeApplier, Submission
from ridethrough.placer.api.versions import RETAINED_REQUEST_COUNT
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.election.elector import Election
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.evidence import StoreEvidence
from ridethrough.placer.epochs.log import RETAINED_EPOCH_COUNT, EpochLog
from ridethrough.placer.epochs.recent_history import MAX_CARRIED_ENTRIES, RequesterCipher
from ridethrough.placer.epochs.specification import compile_pipeline
from ridethrough.placer.planning.handover import Handover
from ridethrough.placer.server import AsyncioRuntime
from ridethrough.store.backup import decode_backup, export_backup
from ridethrough.store.base import RETAINED_HISTORY_COUNT, format_history_key
from ridethrough.store.sqlite import SqliteStore
from tests.epochs import list_identities

GRID = requests.AdminObject("pipelines", "grid")
REQUEST_IDS = map(str, itertools.count())


def make_inventory(*probabilities):
    clusters = (
        Cluster(name=f"c{index}", machines=1, capacity=100, failure_probability=probability)
        for index, probability in enumerate(probabilities)
    )
    return Inventory(clusters=tuple(clusters))


def make_deploy(name="grid", weight=1.0, demand=1, consumers=(), source="s"):
    operators = (Operator("root", "aggregate", demand, sources=(source,)), *consumers)
    fields = {"sources": (Source(source),), "operators": operators, "outputs": (Output(operators[-1].name),)}
    pipeline = Pipeline(name=name, window_ms=1000, deadline_ms=1000, weight=weight, **fields)
    return requests.create_deploy_request(compile_pipeline(pipeline))


def make_submission(request, version=None, request_id=None, **fields):
    audit = AdminChange(request.cause, "alice", "192.0.2.1", request_id or next(REQUEST_IDS))
    return Submission(request, audit, version, **fields)


class Placer:
    def __init__(self, store, token="placer-token"):
        runtime, settings = AsyncioRuntime(2), PlacerSettings(solve_time_limit_s=0.2)
        evidence = StoreEvidence(0, Election(0, 1))
        evidence.is_verified = True
        self.controller = Controller(
            store, runtime, settings, self._record_relays, evidence, PlacerSet(), RequesterCipher(token)
        )
        self.controller.has_heard_workers = True
        self.applier = ChangeApplier(self.controller, store, runtime)
        self.queue = queue.ChangeQueue(self.applier)

    def _record_relays(self, state):
        """Each worker confirms an epoch at once."""
        for incarnation in state.epoch.incarnations.tolist():
            self.controller.evidence.record_relay(incarnation, state.epoch.number, 0.0)

    async def submit_request(self, *arguments, **fields):
        return await self.queue.apply_submission(make_submission(*arguments, **fields))

    async def read_version(self):
        return (await self.applier.read_version(GRID))[0]

    async def read_weight(self):
        return (await self.controller.load_current_state()).specification.pipelines["grid"].graph.pipeline.weight


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "store.sqlite")
    yield store
    await store.close()


@pytest.fixture
async def placer(store):
    placer, inventory = Placer(store), make_inventory(0.01, 0.1)
    await placer.controller.create_first_epoch(inventory)
    await placer.controller.apply_membership(MembershipChange(joined=list_identities(inventory)))
    await placer.submit_request(make_deploy())
    return placer


async def test_a_repeated_request_commits_once_and_never_over_a_later_change(placer, store):
    attempt = make_deploy(weight=2), await placer.read_version(), "repeated"
    first, second = await placer.submit_request(*attempt), await Placer(store).submit_request(*attempt)
    assert first.committed and second == replace(first, is_repeat=True)
    with pytest.raises(InvalidInputError, match="was used for another change"):
        await placer.submit_request(make_deploy(weight=3), await placer.read_version(), "repeated")
    await placer.submit_request(make_deploy())  # the content is again what the request expected
    await placer.submit_request(requests.create_drain_request("c0"))  # the expected loss differs from the report's
    assert await placer.submit_request(*attempt) == second
    with pytest.raises(VersionConflictError, match="not applied, because another one has changed pipelines/grid"):
        await placer.submit_request(*attempt[:2], "other")
    assert await placer.read_weight() == 1


async def test_a_repeat_whose_report_or_record_has_expired_is_not_applied_again(placer):
    attempt = make_deploy(weight=2), await placer.read_version(), "repeated"
    first = await placer.submit_request(*attempt)
    await placer.submit_request(make_deploy())
    for _ in range(RETAINED_EPOCH_COUNT + 1):
        await placer.controller.log.find_garbage(placer.controller.state)
        await placer.controller.apply_membership(MembershipChange())
    repeat = await placer.submit_request(*attempt)
    assert (repeat.epoch, repeat.committed, repeat.is_repeat, repeat.expected_losses) == (first.epoch, True, True, {})
    for _ in range(RETAINED_REQUEST_COUNT):
        await placer.submit_request(make_deploy())
    with pytest.raises(VersionConflictError, match="an earlier attempt may have been applied"):
        await placer.submit_request(*attempt)
    assert await placer.read_weight() == 1


@pytest.mark.parametrize("method", ["backup", "rollback", "rollback and commit"])
async def test_a_request_from_before_a_restore_is_not_applied_again(placer, store, tmp_path, method):
    request, backup = requests.create_drain_request("c0"), await export_backup(store)
    attempt = request, (await placer.applier.read_version(request.target))[0], "repeated"
    await placer.submit_request(*attempt)
    await placer.submit_request(requests.create_undrain_request("c0"))
    restored = Placer(restored_store := SqliteStore(tmp_path / "restored.sqlite"))
    if method == "backup":
        await restored.controller.restore_backup(backup)
    else:
        await restored_store.put_all(decode_backup(backup))
        await restored.controller.load_record(placer.controller.state.record)
    if method == "rollback and commit":
        await restored.controller.apply_membership(MembershipChange())
    with pytest.raises(VersionConflictError, match="precedes a restore"):
        await restored.submit_request(*attempt)
    version, state = await restored.applier.read_version(request.target)
    await restored.controller.apply_membership(MembershipChange())
    assert not state.epoch.drained_targets and (await restored.submit_request(request, version)).committed
    await restored_store.close()


async def test_a_request_that_lost_to_one_without_effect_stays_refused_after_a_rollback(placer, store, tmp_path):
    attempt, backup = (make_deploy(weight=2), await placer.read_version(), "refused"), await export_backup(store)
    assert not (await placer.submit_request(make_deploy())).committed
    with pytest.raises(VersionConflictError, match="was not applied"):
        await placer.submit_request(*attempt)
    restored = Placer(restored_store := SqliteStore(tmp_path / "restored.sqlite"))
    await restored_store.put_all(decode_backup(backup))
    await restored.controller.load_record(placer.controller.state.record)
    with pytest.raises(VersionConflictError, match="precedes a restore"):
        await restored.submit_request(*attempt)
    await restored_store.close()


@pytest.mark.parametrize("create_request", [requests.create_undeploy_request, requests.create_undrain_request])
async def test_removing_an_unknown_name_fails_although_a_recovery_has_changed_its_version(placer, create_request):
    request = create_request("gird")
    version, _ = await placer.applier.read_version(request.target)
    await placer.controller.apply_membership(MembershipChange(cause=CauseKind.RESTORE))
    with pytest.raises(VersionConflictError, match="precedes a restore"):
        await placer.submit_request(request, version)


@pytest.fixture
async def recovered_log(placer, store, tmp_path):
    """The log of a store that lost a drain, after its placer has adopted that epoch and acknowledged a repeat."""
    request, backup = requests.create_drain_request("c0"), await export_backup(store)
    await placer.submit_request(request)
    restored = Placer(restored_store := SqliteStore(tmp_path / "restored.sqlite"))
    await restored_store.put_all(decode_backup(backup))
    await restored.controller.load_record(placer.controller.state.record)
    await restored.submit_request(request)
    yield restored.controller.log
    await restored_store.close()


async def test_an_epoch_that_the_store_lacks_is_stored_before_it_is_acknowledged(recovered_log):
    assert (await recovered_log.read_verified_record()).epoch.drained_targets == ("c0",)


async def test_a_retry_is_told_that_its_recovered_epoch_was_committed(placer, store, tmp_path):
    request, backup = requests.create_drain_request("c0"), await export_backup(store)
    attempt = request, (await placer.applier.read_version(request.target))[0], "recovered"
    first = await placer.submit_request(*attempt)
    restored = Placer(restored_store := SqliteStore(tmp_path / "restored.sqlite"))
    await restored_store.put_all(decode_backup(backup))
    await restored.controller.load_record(placer.controller.state.record)
    retries = [await restored.submit_request(*attempt) for _ in range(2)]
    other = await restored.submit_request(request)
    await restored_store.close()
    assert [(item.epoch, item.committed, item.is_repeat) for item in retries] == [(first.epoch, True, True)] * 2
    assert not other.committed


async def test_the_history_lists_a_recovered_epoch(recovered_log):
    assert [entry.cause for entry in await recovered_log.read_history(2)] == ["drain: c0", "restore"]


async def test_the_history_names_the_requester_of_a_recovered_epoch(recovered_log):
    entry, _ = await recovered_log.read_history(2)
    assert [item.token_name for item in entry.changes] == ["alice"]


@pytest.mark.parametrize(
    "lost_count",
    [
        1,
        MAX_CARRIED_ENTRIES,
        pytest.param(
            MAX_CARRIED_ENTRIES + 1,
            marks=pytest.mark.xfail(reason="L37: no disk has the older entries", raises=AssertionError, strict=True),
        ),
    ],
)
async def test_a_recovery_restores_each_lost_history_entry(placer, store, tmp_path, lost_count):
    backup = await export_backup(store)
    for index in range(lost_count):
        await placer.submit_request((requests.create_drain_request, requests.create_undrain_request)[index % 2]("c0"))
    expected = await EpochLog(store).read_history(100)
    assert any(entry.moved_count for entry in expected[-lost_count:])
    restored = Placer(restored_store := SqliteStore(tmp_path / "restored.sqlite"))
    await restored_store.put_all(decode_backup(backup))
    await restored.controller.load_record(placer.controller.state.record)
    await restored.controller.load_current_state()
    actual = await restored.controller.log.read_history(100)
    await restored_store.close()
    # The end of a slow commit is stored separately.
    assert [replace(item, committed_ms=0) for item in actual[:-1]] == [
        replace(item, committed_ms=0) for item in expected
    ]


@pytest.mark.parametrize("is_initially_empty", [False, True])
async def test_a_store_that_is_being_refilled_causes_no_version_conflict(
    placer, store, monkeypatch, is_initially_empty
):
    async def get_value(key):
        nonlocal is_empty
        if key.startswith("versions/pipelines/") and not is_initially_empty and not evidence.report.generation:
            evidence.report, is_empty = replace(evidence.report, generation=2), True
        if not is_empty:
            return await get_stored_value(key)
        is_empty = False  # the replica has been copied after this read
        return None

    version, evidence = await placer.read_version(), placer.controller.evidence
    evidence.report = replace(evidence.report, saved_epoch=2**62)
    get_stored_value, is_empty = store.get, is_initially_empty
    monkeypatch.setattr(store, "get", get_value)
    attempt = make_deploy(weight=2), version, "refilled"
    try:
        report = await placer.submit_request(*attempt)
    except RidethroughError as error:
        assert "try again" in str(error)
        report = await placer.submit_request(*attempt)
    assert report.committed and await placer.read_weight() == 2


async def test_no_commit_precedes_the_copy_of_a_replica_into_an_empty_store(placer, tmp_path):
    running = Placer(empty_store := SqliteStore(tmp_path / "empty.sqlite"))
    running.controller.state, evidence = placer.controller.state, running.controller.evidence
    evidence.report = replace(evidence.report, saved_epoch=placer.controller.state.epoch.number)
    with pytest.raises(RidethroughError, match="is being filled"):
        await running.controller.apply_membership(MembershipChange())
    assert await empty_store.get("head") is None
    await empty_store.close()


async def test_a_full_history_is_read_in_few_requests(placer, store):
    entry = await store.get(format_history_key(1))
    await store.put_all({format_history_key(number + 1): entry for number in range(RETAINED_HISTORY_COUNT)})
    remote = AsyncMock(wraps=store)
    assert len(await EpochLog(remote).read_history(RETAINED_HISTORY_COUNT)) == RETAINED_HISTORY_COUNT
    assert len(remote.method_calls) < 20


async def test_full_batches_of_updates_delete_their_garbage_and_no_other_applications_key(placer, store):
    foreign = dict.fromkeys(("blobs/other", "epochs/0-other", "history/other"), b"value")
    await store.put_all(foreign)
    key_counts = []
    for version in range(4):
        deploys = (make_deploy(f"p{index}", source=f"s{index}-{version}") for index in range(queue.MAX_BATCH_SIZE))
        await placer.applier.apply_submissions(list(map(make_submission, deploys)))
        await placer.controller.log.find_garbage(placer.controller.state)
        key_counts.append(len(await store.list_keys("blobs/")))
    assert key_counts[0] < key_counts[1] == key_counts[3]
    assert {key: await store.get(key) for key in foreign} == foreign
    assert (await placer.controller.log.read_history(1))[0].epoch == placer.controller.state.epoch.number


async def test_changes_to_other_objects_keep_a_version_valid(placer):
    version = await placer.read_version()
    for request in (make_deploy("other"), requests.create_drain_request("c0")):
        await placer.submit_request(request)
    assert (await placer.submit_request(make_deploy(weight=2), version)).committed


@pytest.mark.parametrize("weight", [1, 2], ids=["unchanged", "changed"])
@pytest.mark.parametrize("has_version", [True, False])
async def test_a_delayed_swap_does_not_undo_a_later_deployment(placer, store, monkeypatch, weight, has_version):
    async def swap_after_deployment(*arguments):
        monkeypatch.undo()
        is_closed.set()
        assert (await Placer(store).submit_request(make_deploy(weight=float(weight)))).committed == (weight == 2)
        return await store.compare_and_swap(*arguments)

    is_closed = asyncio.Event()
    fields = {"version": await placer.read_version()} if has_version else {"is_abandoned": is_closed.is_set}
    monkeypatch.setattr(store, "compare_and_swap", swap_after_deployment)
    with pytest.raises(RidethroughError, match="another one has changed" if has_version else "connection closed"):
        await placer.submit_request(requests.create_undeploy_request("grid"), **fields)
    assert await placer.read_weight() == weight


async def test_a_deployment_that_lost_to_an_inventory_change_is_solved_again(placer, store, monkeypatch):
    async def swap_after_inventory_change(*arguments):
        monkeypatch.undo()
        await Placer(store).submit_request(requests.create_inventory_request(make_inventory(0.01)))
        return await store.compare_and_swap(*arguments)

    await placer.submit_request(requests.create_inventory_request(make_inventory(0.1, 0.01)))
    monkeypatch.setattr(store, "compare_and_swap", swap_after_inventory_change)
    assert (await placer.submit_request(make_deploy("other"))).committed
    assert (await placer.controller.load_current_state()).clusters.tolist() == [0, 0]


async def test_concurrent_deployments_share_epochs_and_fail_separately(placer, store):
    placers, demands = [placer, Placer(store)], [1000 if index == 11 else 1 for index in range(40)]
    calls = (
        placers[index % 2].submit_request(make_deploy(f"p{index}", demand=demand))
        for index, demand in enumerate(demands)
    )
    outcomes = dict(enumerate(await asyncio.gather(*calls, return_exceptions=True)))
    assert isinstance(outcomes.pop(11), PlacementRefusedError)
    entries = {entry.epoch: entry for entry in await placer.controller.log.read_history(100)}
    for index, report in outcomes.items():
        assert list(report.added) == [f"p{index}/root"]
        audits = [(item.action, item.token_name, item.address) for item in entries[report.epoch].changes]
        assert (f"deploy: p{index}", "alice", "192.0.2.1") in audits
    assert len({report.epoch for report in outcomes.values()}) <= 10


async def test_only_requests_for_other_objects_overtake_one_whose_operators_are_loading(placer, monkeypatch):
    def make_version(threshold):
        return make_deploy(
            consumers=[Operator("model", "anomaly", 1, inputs=("root",), parameters={"threshold": threshold})]
        )

    await placer.submit_request(make_version(3))
    is_waiting = asyncio.Event()
    monkeypatch.setattr(Handover, "find_pending", lambda *_: is_waiting.set() or ("grid", "model"))
    update = asyncio.create_task(placer.submit_request(make_version(4)))
    async with asyncio.timeout(60):
        await is_waiting.wait()
        removal = asyncio.create_task(placer.submit_request(requests.create_undeploy_request("grid")))
        assert (await placer.submit_request(make_deploy("other"))).committed
        assert placer.controller.state.epoch.staged_deployments and not update.done() and not removal.done()
        monkeypatch.setattr(Handover, "find_pending", lambda *_: None)
        assert (await update).epoch < (await removal).epoch
    assert list(placer.controller.state.specification.pipelines) == ["other"]


async def test_a_dry_run_includes_the_rebalance_that_follows(placer):
    request, base = requests.create_inventory_request(make_inventory(0.5, 0.1)), placer.controller.state
    preview = await placer.applier.preview_request(request)
    assert (preview.moved, preview.rebalanced) == ({"grid/root": ("c0", "c1")}, ["grid/root"])
    assert placer.controller.state is base and preview.epoch == base.epoch.number
    assert preview.expected_losses == {"grid": pytest.approx(0.1)}


async def test_a_request_that_is_read_before_or_just_after_a_stall_has_waited_through_it():
    detector = queue.StallDetector()
    ticks, earlier_time = asyncio.create_task(detector.run_ticks()), time.monotonic()
    await asyncio.sleep(0)
    assert not detector.has_stalled_since(earlier_time)
    asyncio.get_running_loop().call_soon(time.sleep, queue.STALL_THRESHOLD + 0.1)
    await asyncio.sleep(0)
    resume_time = time.monotonic()
    async with asyncio.timeout(30):
        while detector.has_stalled_since(time.monotonic()):
            await asyncio.sleep(queue.TICK_INTERVAL)
    assert detector.has_stalled_since(earlier_time) and detector.has_stalled_since(resume_time)
    ticks.cancel()
