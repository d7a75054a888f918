"""Commits admin requests: at most once, and never over a later change to the same object.

Each object (a pipeline, a drain, the inventory, the connectors) has a key `versions/OBJECT` with the last requests that
succeeded on it. A commit compares and replaces that key together with the head. A request that changes nothing replaces
it too, so that a delayed older request cannot undo what it confirmed. As in `Controller`, the coroutines await only the
store and the `Runtime`. See journal/admin-requests.md.
"""

import logging
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import asdict, replace

from ridethrough.model.arrays import IntArray
from ridethrough.model.encoding import decode_blob, encode_blob
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError, VersionConflictError
from ridethrough.model.reports.status import AdminChange, ChangeReport
from ridethrough.placer.api.rebalance import simulate_rebalances
from ridethrough.placer.api.reports import build_report, select_pipeline
from ridethrough.placer.api.requests import AdminObject, ChangeRequest, Draft
from ridethrough.placer.api.resources import list_measured_demands
from ridethrough.placer.api.versions import ObjectVersion, RequestRecord, compute_version, format_version_key
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.log import Head, Transaction, format_report_prefix
from ridethrough.placer.epochs.planned import preview_placement
from ridethrough.placer.epochs.recent_history import list_carried_entries
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.fleet import translate_indices
from ridethrough.placer.planning.measurements import Measurements
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.runtime import Runtime
from ridethrough.solver.planner import Solution
from ridethrough.store.base import Store

logger = logging.getLogger(__name__)

MAX_COMMIT_ATTEMPTS = 16


@dataclass(eq=False)
class Submission:
    """One attempt at a request."""

    request: ChangeRequest
    audit: AdminChange
    expected_version: str | None = None
    is_retry: bool = False  # an earlier attempt may have taken effect, so removing something absent is no error
    is_abandoned: Callable[[], bool] = lambda: False
    yield_turn: Callable[[], AbstractAsyncContextManager[None]] = nullcontext  # see `Transaction`
    outcome: ChangeReport | RidethroughError | None = None

    def get_report(self) -> ChangeReport:
        assert self.outcome is not None
        if isinstance(self.outcome, RidethroughError):
            raise self.outcome
        return self.outcome

    def create_record(self, previous: ObjectVersion, epoch: int) -> RequestRecord:
        return RequestRecord(self.audit.request_id, self.request.content, previous.version, epoch)


class ChangeApplier:
    def __init__(self, controller: Controller, store: Store, runtime: Runtime) -> None:
        self._controller = controller
        self._store = store
        self._runtime = runtime

    async def read_version(self, target: AdminObject) -> tuple[str, State]:
        (current,), state = await self._read_versions([target])
        return current.version, state

    async def _read_versions(self, targets: Sequence[AdminObject]) -> tuple[list[ObjectVersion], State]:
        """The keys are read first, so an object is as in the returned state for as long as its key is unchanged."""
        generation = self._controller.evidence.report.generation
        await self._controller.load_current_state()  # a generation that is still being filled lacks the keys
        stored = {target: await self._store.get(format_version_key(target)) for target in targets}
        state = await self._controller.load_current_state()
        restore_number, draft = await self._controller.log.read_rollback_number(state), Draft(state)
        if self._controller.evidence.report.generation != generation:
            raise RidethroughError("the store restarted while the versions were being read; try again")
        return [
            ObjectVersion(target, value, compute_version(value, draft.get_content(target), restore_number))
            for target, value in stored.items()
        ], state

    async def preview_request(self, request: ChangeRequest, is_retry: bool = False) -> ChangeReport:
        """Return the effect of `request` and of the rebalance that would follow it."""
        base = await self._controller.load_current_state()
        measurements = self._controller.reports.get_measurements()
        preview = partial(self._compute_preview, base, request, is_retry, measurements)
        report, is_change = await self._runtime.compute(preview)
        if is_change:
            await self._controller.require_confirmable_change(self._controller.get_state())
        return report

    async def apply_submissions(self, submissions: Sequence[Submission]) -> None:
        """Set each `outcome`. The requests have one action and distinct objects, and share an epoch if all fit."""
        failure = None
        try:
            await self._commit_submissions(submissions)
        except RidethroughError as error:
            failure = error
        pending = [item for item in submissions if item.outcome is None]
        if isinstance(failure, PlacementRefusedError | InvalidInputError) and len(pending) > 1:
            await self.apply_submissions(pending[: len(pending) // 2])
            await self.apply_submissions(pending[len(pending) // 2 :])
        for item in pending:
            item.outcome = item.outcome or failure

    async def _commit_submissions(self, submissions: Sequence[Submission]) -> None:
        compute = self._runtime.compute
        solved: tuple[Specification, Solution] | None = None
        for _ in range(MAX_COMMIT_ATTEMPTS):
            if not (pending := [item for item in submissions if item.outcome is None]):
                return
            current, base = await self._read_versions([item.request.target for item in pending])
            versions = dict(zip(pending, current, strict=True))
            specification, changing = await compute(partial(_edit_specification, base, versions))
            conflicts = [item for item in pending if isinstance(item.outcome, VersionConflictError)]
            if any(versions[item].is_confirmed_in(base.epoch.number) and not item.is_abandoned() for item in conflicts):
                # A new epoch makes such a rollback detectable, so that the refusal stays true.
                for item in conflicts:
                    item.outcome = None
                await self._controller.commit_repair(base, base.specification, MembershipChange(cause="conflict"))
                continue
            for item in pending:
                if item.outcome is None and item not in changing:
                    await self._confirm_unchanged(base, item, versions[item])
                item.is_retry = True
            if changing:
                change = MembershipChange(cause=_describe_requests([item.request for item in changing]))
                network = Measurements({}, self._controller.reports.round_trip)
                proposal = await compute(
                    partial(Proposal, base, specification, change, self._controller.settings, network)
                )
                placement = await compute(
                    partial(_find_placement, proposal, specification, changing[0].request, solved)
                )
                solved = (specification, placement) if isinstance(placement, Solution) else solved
                await self._commit_changes(base, proposal, placement, {item: versions[item] for item in changing})
        raise RidethroughError(f"other epochs superseded the change {MAX_COMMIT_ATTEMPTS} times; try again")

    async def _commit_changes(
        self, base: State, proposal: Proposal, placement: IntArray | Solution, versions: dict[Submission, ObjectVersion]
    ) -> None:
        async def prepare_puts(state: State) -> dict[str, bytes]:
            report = reports[state.epoch.number] = await self._runtime.compute(partial(build_report, base, state, True))
            data = await self._runtime.compute(partial(encode_blob, report))
            key, puts = await self._controller.log.write_report(state, data), {}
            for item, current in versions.items():
                record = replace(item.create_record(current, report.epoch), report_key=key, shares_epoch=shares_epoch)
                puts[format_version_key(current.target)] = current.encode_successor(record)
            return puts

        reports: dict[int, ChangeReport] = {}
        shares_epoch = len(versions) > 1
        transaction = Transaction(
            guards={format_version_key(current.target): current.stored for current in versions.values()},
            prepare_puts=prepare_puts,
            changes=tuple(item.audit for item in versions),
            is_cancelled=partial(_refuse_abandoned, list(versions)),
            yield_turn=next(iter(versions)).yield_turn,
        )
        if state := await self._controller.commit_planned(base, proposal, placement, transaction):
            for item in versions:
                _log_change(item, state.epoch.number, True)
            await self._controller.confirm_epoch(base, state.epoch.number)
            report = reports[state.epoch.number]
            for item in versions:
                item.outcome = select_pipeline(report, item.request.target.name) if shares_epoch else report

    async def _confirm_unchanged(self, base: State, submission: Submission, current: ObjectVersion) -> None:
        """Acknowledge a repeated request, or one that `base` already satisfies unless its object changes meanwhile."""
        if (record := current.find_record(submission.audit.request_id)) is None:
            record = _recover_record(base, submission, current) or submission.create_record(current, base.epoch.number)
            key, value = format_version_key(current.target), current.encode_successor(record)
            if (
                _refuse_abandoned([submission])
                or await self._store.compare_and_swap(key, current.stored, value) != value
            ):
                return
            _log_change(submission, record.epoch, record.report_key is not None)
        await self._controller.confirm_epoch(base, base.epoch.number)
        if record.report_key is None and record.content == Draft(base).get_content(current.target):
            submission.outcome = await self._runtime.compute(partial(build_report, base, base, False))
        else:
            submission.outcome = replace(await self._read_report(record, current.target), is_repeat=True)

    async def _read_report(self, record: RequestRecord, target: AdminObject) -> ChangeReport:
        """Once the store has deleted the request's epoch, only `epoch` and `committed` are known."""
        if record.report_key is None or (data := await self._controller.log.read_report(record.report_key)) is None:
            return ChangeReport(record.epoch, record.report_key is not None, {}, [], [], {}, [], {}, {})
        report = await self._runtime.compute(partial(decode_blob, data, ChangeReport))
        return select_pipeline(report, target.name) if record.shares_epoch else report

    def _compute_preview(
        self, base: State, request: ChangeRequest, is_retry: bool, measurements: Measurements
    ) -> tuple[ChangeReport, bool]:
        """Also return whether `request` changes the specification."""
        settings, draft = self._controller.settings, Draft(base)
        request.apply(draft, is_retry)
        specification = draft.build_specification()
        if specification.version == base.specification.version:
            demands = list_measured_demands(base, measurements)
            return replace(build_report(base, base, False), measured_demands=demands), False
        proposal = Proposal(
            base,
            specification,
            MembershipChange(cause=request.cause),
            settings,
            Measurements({}, measurements.round_trip),
        )
        placement = preview_placement(base, proposal, _find_placement(proposal, specification, request, None))
        first = state = proposal.build_state(placement, base.epoch.number + 1, 0)[0]
        if first.needs_rebalance(settings):
            state = simulate_rebalances(first, settings, measurements)
        rebalanced = list(build_report(first, state, False).moved)
        report = replace(
            build_report(base, state, False),
            epoch=base.epoch.number,
            rebalanced=rebalanced,
            measured_demands=list_measured_demands(state, measurements),
        )
        return report, True


def _edit_specification(
    base: State, versions: dict[Submission, ObjectVersion]
) -> tuple[Specification, list[Submission]]:
    """Return the specification after the valid requests, and those that change it. The invalid ones get an outcome."""
    draft, changing = Draft(base), []
    for item, current in versions.items():
        if record := current.find_record(item.audit.request_id):
            if record.content != item.request.content:
                message = f"request ID {item.audit.request_id} was used for another change; use a new one"
                item.outcome = InvalidInputError(message)
            continue
        edited, expected = draft.copy(), current.version if item.expected_version is None else item.expected_version
        # A rollback changes the version of an object that never existed too, so only a record explains its absence.
        is_outdated, has_records = expected != current.version, current.stored is not None
        try:
            item.request.apply(edited, item.is_retry or (is_outdated and has_records))
        except RidethroughError as error:
            item.outcome = current.create_conflict(expected) if is_outdated and not has_records else error
            continue
        if item.request.content == draft.get_content(current.target):
            continue
        if is_outdated:
            item.outcome = current.create_conflict(expected)
        else:
            draft = edited
            changing.append(item)
    return draft.build_specification() if changing else base.specification, changing


def _recover_record(base: State, submission: Submission, current: ObjectVersion) -> RequestRecord | None:
    """Return the record of an earlier attempt whose epoch was recovered from the workers, and so lacks its record."""
    identity = submission.audit.request_id, submission.audit.action
    for entry in list_carried_entries(base.record):
        if any((change.request_id, change.action) == identity for change in entry.changes):
            report_key = format_report_prefix(Head(entry.epoch, bytes.fromhex(entry.digest)))
            record = submission.create_record(current, entry.epoch)
            return replace(record, report_key=report_key, shares_epoch=len(entry.changes) > 1)
    return None


def _describe_requests(requests: Sequence[ChangeRequest]) -> str:
    return ", ".join([requests[0].cause, *(request.target.name for request in requests[1:])])


def _find_placement(
    proposal: Proposal,
    specification: Specification,
    request: ChangeRequest,
    solved: tuple[Specification, Solution] | None,
) -> IntArray | Solution:
    """`solved` is the solution of an attempt that another epoch superseded. A new solve could lose the race again."""
    start, copy_clusters = None if request.needs_solve else proposal.previous_clusters, None
    if solved is not None and solved[0].inventory == specification.inventory:  # its cluster indices are still valid
        mapping, solution = specification.map_operators(solved[0]), solved[1]
        start = translate_indices(mapping, solution.clusters)
        if solved[0].version != specification.version:  # that epoch has placed other operators
            start = np.where(proposal.previous_clusters == UNASSIGNED, start, proposal.previous_clusters)
        elif solution.copy_clusters is not None:
            copy_clusters = translate_indices(mapping, solution.copy_clusters)
    placement = None if start is None else proposal.adapt_placement(start, copy_clusters)
    return proposal.solve_placement() if placement is None else placement


def _refuse_abandoned(submissions: Sequence[Submission]) -> bool:
    """Return whether any was refused. If a client gives up later, its next change fails this one's swap."""
    abandoned = [item for item in submissions if item.is_abandoned()]
    for item in abandoned:
        item.outcome = RidethroughError(
            "the request was not applied, because its connection closed or it waited while this placer was stalled; "
            "send it again"
        )
    return bool(abandoned)


def _log_change(submission: Submission, number: int, committed: bool) -> None:
    fields = asdict(submission.audit) | {"epoch": number, "committed": committed}
    logger.info("applied an admin request", extra=fields)
