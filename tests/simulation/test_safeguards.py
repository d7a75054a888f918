"""Each test removes one safeguard from the production code and expects the simulation to report the violation."""

import contextlib

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.producer.claim_fences import ClaimFences
from ridethrough.client.producer.layout import FIRST_TIME, NEVER
from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.gateway.connectors.http.primary import Primary
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.membership import Membership
from ridethrough.placer.detection.membership import MembershipPolicy
from ridethrough.placer.detection.startup import StartupGuard
from ridethrough.placer.epochs.log import HEAD_KEY, EpochLog
from ridethrough.placer.planning import history
from ridethrough.solver.repair import context
from ridethrough.store.base import StoreUnavailableError
from ridethrough.testbed.history.report import Promise
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.dataflow.tables import layout as table_layout
from ridethrough.worker.dataflow.tables.computation import Computation
from ridethrough.worker.dataflow.tables.core import TableDataflow
from tests.simulation.monitor import CORE_ERROR, LIVENESS, UNBOUNDED_STATE
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Fault, Schedule, draw_schedule

MAX_SCHEDULE_COUNT = 300
CLUSTER_OUTAGE = Schedule(0, (Fault("kill_hosts", 0.5, 11.0, "cluster"),), placer_count=1, utilization=0.95)


def has_violation(outcome, kind, text):
    return any(violation.promise == kind and text in violation.message for violation in outcome.violations)


def repeat_fault(action):
    faults = tuple(Fault(action, 0.3 * index, 0.25) for index in range(1, 5))
    return [Schedule(seed, faults) for seed in range(MAX_SCHEDULE_COUNT)]


def list_receiver_faults(producer_mode, *faults):
    fields = {"placer_count": 1, "deadline_ms": 1000, "producer_mode": producer_mode}
    return [Schedule(seed, (*faults, Fault("slow_store", 2.0, 0.01)), **fields) for seed in range(MAX_SCHEDULE_COUNT)]


@pytest.fixture
def expect_violation(monkeypatch):
    """Search `schedules`, by default the random ones. The one that fails must pass once the safeguard is restored."""

    def search_schedules(kind, text, schedules=None):
        for schedule in schedules or map(draw_schedule, range(MAX_SCHEDULE_COUNT)):
            if has_violation(run_schedule(schedule), kind, text):
                print(f"first reported for seed {schedule.seed}")
                monkeypatch.undo()
                assert not run_schedule(schedule).violations
                return
        pytest.fail(f"no schedule reported a violation of {kind} containing {text!r}")

    return search_schedules


def test_commit_without_compare_and_swap_forks_the_epoch_log(monkeypatch, expect_violation):
    swap_head = EpochLog._swap_head

    async def overwrite_head(log, expected, *arguments):
        return await swap_head(log, await log._store.get(HEAD_KEY), *arguments)

    monkeypatch.setattr(EpochLog, "_swap_head", overwrite_head)
    expect_violation(Promise.EPOCH_DURABILITY, "has digests")


def test_ignoring_versions_lets_a_delayed_request_undo_a_later_one(monkeypatch, expect_violation):
    monkeypatch.setattr("ridethrough.placer.api.changes.compute_version", lambda *_: "constant")
    expect_violation(Promise.EPOCH_DURABILITY, "repeated or already superseded", repeat_fault("update_pipeline"))


def test_forgetting_request_ids_tells_a_sender_that_its_change_was_not_applied(monkeypatch, expect_violation):
    monkeypatch.setattr("ridethrough.placer.api.versions.ObjectVersion.find_record", lambda *_: None)
    monkeypatch.setattr("ridethrough.placer.api.changes._recover_record", lambda *_: None)  # epochs name the IDs too
    expect_violation(Promise.EPOCH_DURABILITY, "by a request that was refused", repeat_fault("drain_target"))


def test_versions_that_survive_a_restore_let_a_duplicate_apply_again(monkeypatch, expect_violation):
    async def read_zero(log, state):
        return 0

    monkeypatch.setattr(EpochLog, "read_rollback_number", read_zero)
    faults = (Fault("drain_target", 2.0, 0.2),)
    schedules = [Schedule(seed, faults, restores_backup=True) for seed in range(MAX_SCHEDULE_COUNT)]
    expect_violation(Promise.EPOCH_DURABILITY, "repeated or already superseded", schedules)


def test_treating_an_unknown_outcome_as_committed_loses_an_epoch(monkeypatch, expect_violation):
    commit_epoch = EpochLog.commit_epoch

    async def assume_commit(*arguments):
        try:
            return await commit_epoch(*arguments)
        except StoreUnavailableError:
            return True

    monkeypatch.setattr(EpochLog, "commit_epoch", assume_commit)
    expect_violation(Promise.EPOCH_DURABILITY, "before its commit", repeat_fault("fail_store_calls"))


def test_restored_placers_that_do_not_wait_for_a_worker_reuse_an_epoch_number(monkeypatch, expect_violation):
    always_true = property(lambda guard: True, lambda guard, value: None)
    monkeypatch.setattr(StartupGuard, "permits_repairs", always_true, raising=False)
    schedules = [Schedule(seed, (), restores_backup=True) for seed in range(MAX_SCHEDULE_COUNT)]
    expect_violation(Promise.EPOCH_DURABILITY, "was committed after epoch", schedules)


def test_without_disjointness_a_reading_is_counted_twice(monkeypatch, expect_violation):
    merge_rows = Computation.merge_rows

    def merge_every_copy(computation, *arguments):
        edge_words = computation.state[: len(computation.runner.table.edges)]
        previous, edge_words[:] = (
            edge_words.copy(),
            edge_words & ~(table_layout.EDGE_KIND_MASK << table_layout.EDGE_KIND_SHIFT),
        )
        change = merge_rows(computation, *arguments)
        np.maximum(edge_words, previous, out=edge_words)
        return change

    monkeypatch.setattr(Computation, "merge_rows", merge_every_copy)
    expect_violation(Promise.EXACTLY_ONCE, "count of")


def test_without_fencing_a_result_mixes_epochs(monkeypatch, expect_violation):
    accept_records = TableDataflow.accept_records

    def accept_in_every_epoch(tables, frame, now):
        for runner in list(tables._runners.values()):
            epoch, digest, _ = runner.frame_header
            for sender in set(runner.table.records[:, table_layout.SENDER].tolist()) - {0, -1}:
                with contextlib.suppress(ProtocolError):
                    accept_records(tables, replace(frame, incarnation=sender, epoch=epoch, epoch_digest=digest), now)

    monkeypatch.setattr(TableDataflow, "accept_records", accept_in_every_epoch)
    expect_violation(Promise.FAILOVER, "from another epoch")


def test_without_the_schema_digest_an_update_relabels_sources(monkeypatch, expect_violation):
    accept_rows = TableDataflow.accept_rows

    def accept_under_any_schema(tables, frame, now):
        with contextlib.suppress(ProtocolError):
            accept_rows(tables, replace(frame, schema_digest=next(reversed(tables._schemas), b"")), now)

    monkeypatch.setattr(TableDataflow, "accept_rows", accept_under_any_schema)
    expect_violation(Promise.EXACT_COVERAGE, "sum of", repeat_fault("update_pipeline"))


def test_sealing_a_partly_observed_window_overstates_coverage(monkeypatch, expect_violation):
    collect_sealed = StreamReducer.collect_sealed

    def collect_unobserved(sealer, wall_time):
        first_times = sealer.tables.series[:, FIRST_TIME]
        first_times[first_times != NEVER] = 1
        return collect_sealed(sealer, wall_time)

    monkeypatch.setattr(StreamReducer, "collect_sealed", collect_unobserved)
    expect_violation(Promise.EXACT_COVERAGE, "lacks readings")


@pytest.mark.parametrize("producer_mode", ["balanced_gateways", "standalone_gateways"])
def test_gateways_that_count_as_replicas_cover_parts_of_a_split_source(monkeypatch, expect_violation, producer_mode):
    open_stream = HttpInput.open_stream
    monkeypatch.setattr(HttpInput, "open_stream", lambda http, client_key, _: open_stream(http, client_key, True))
    expect_violation(Promise.EXACT_COVERAGE, "", list_receiver_faults(producer_mode))


def test_a_successor_that_ignores_fences_covers_a_window_that_its_predecessor_began(monkeypatch, expect_violation):
    monkeypatch.setattr(ClaimFences, "apply_fences", lambda *_: None)
    expect_violation(Promise.EXACT_COVERAGE, "", list_receiver_faults("moving_producers"))


def test_answering_before_the_backup_has_a_reading_loses_it_in_a_failover(monkeypatch, expect_violation):
    monkeypatch.setattr(Primary, "_find_required_sequence", lambda *_: 0)
    schedules = list_receiver_faults("balanced_gateways", Fault("isolate_hosts", 1.5, 1.5, "producers"))
    expect_violation(Promise.EXACT_COVERAGE, "", schedules)


def test_without_a_lease_a_gateway_that_is_cut_off_acknowledges_readings_that_are_lost(monkeypatch, expect_violation):
    monkeypatch.setattr(Membership, "has_lease", lambda *_: True)
    schedules = list_receiver_faults("standalone_gateways", Fault("isolate_hosts", 1.0, 7.0, "producers"))
    expect_violation(Promise.EXACT_COVERAGE, "", schedules)


def test_a_shard_without_a_surviving_owner_must_wait_for_the_readings_that_led_the_clock(monkeypatch, expect_violation):
    monkeypatch.setattr(ShardProducer, "close_windows", lambda *_: None)
    faults = (Fault("kill_hosts", 1.5, 2.0, "producers"), Fault("kill_hosts", 1.5, 2.0, "producers"))
    expect_violation(Promise.EXACT_COVERAGE, "", list_receiver_faults("three_gateways", *faults))


def test_without_the_capacity_check_a_faulty_solver_overloads_a_cluster(monkeypatch, expect_violation):
    def overload_cluster(problem, previous, capacities, standbys=None):
        return np.full(problem.operator_count, np.flatnonzero(capacities).max(initial=-1))

    monkeypatch.setattr(context, "repair", overload_cluster)
    outcome = run_schedule(CLUSTER_OUTAGE)
    assert has_violation(outcome, CORE_ERROR, "is invalid") and not has_violation(outcome, Promise.CAPACITY, "")
    monkeypatch.setattr(history, "verify_epoch", lambda record, specification: None)
    assert has_violation(run_schedule(CLUSTER_OUTAGE), CORE_ERROR, "refused the operators")  # the workers' own check
    expect_violation(Promise.CAPACITY, "assigns demand")


def test_without_failure_handling_the_commit_limit_is_exceeded(monkeypatch, expect_violation):
    monkeypatch.setattr(MembershipPolicy, "select_failures", lambda *arguments: "failures are ignored")
    expect_violation(Promise.FAILOVER, "stayed on down workers")


def test_without_epoch_forwarding_the_cluster_does_not_recover(monkeypatch, expect_violation):
    monkeypatch.setattr(EpochFeed, "add_watcher", EpochFeed.send_update)
    expect_violation(LIVENESS, "without a fault", [CLUSTER_OUTAGE])


def test_retaining_closed_links_is_reported_as_a_leak(monkeypatch, expect_violation):
    monkeypatch.setattr(EpochFeed, "handle_close", lambda feed, link: None)
    schedule = Schedule(0, (Fault("restart_producer", 0.5, 0.1),), idle_duration=1.0)
    expect_violation(UNBOUNDED_STATE, "closed link", [schedule])
