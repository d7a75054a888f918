"""Loads and commits epochs. Its coroutines await only the store and the `Runtime`, so a simulator can drive them.

Any number of them may run at once, on any placers: each builds on the epoch that it read, and the compare-and-swap
rejects all but one. Nothing is acknowledged or distributed before its commit.
"""

import logging
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import CauseKind, Epoch, EpochRecord, decode_epoch, decode_record
from ridethrough.model.epoch.owners import Ownership
from ridethrough.model.errors import RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.placers import PlacerSet
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.eviction import is_worthwhile
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.connector_version import NO_CONNECTORS, decode_connectors
from ridethrough.placer.epochs.evidence import StoreEvidence
from ridethrough.placer.epochs.log import NO_TRANSACTION, EpochLog, Head, Transaction, decode_head
from ridethrough.placer.epochs.moves import StoredHistoryEntry, pack_moves
from ridethrough.placer.epochs.planned import prepare_change
from ridethrough.placer.epochs.recent_history import RequesterCipher
from ridethrough.placer.epochs.restoration import adopt_running_owners, adopt_running_workers
from ridethrough.placer.epochs.specification import Blob, Specification, decode_pipeline, encode_document
from ridethrough.placer.epochs.state import State
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.planning.measurements import ReportTable
from ridethrough.placer.planning.preparation import PREPARED_REPAIR_COUNT, prepare_repair
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.runtime import Runtime
from ridethrough.solver.planner import Solution
from ridethrough.store.backup import restore_entries
from ridethrough.store.base import Store

logger = logging.getLogger(__name__)

BLOB_POLL_INTERVAL = 0.005
MAX_PREPARATION_BACKOFF = 0.5
MAX_UNCONFIRMED_ENTRIES = 32
MAX_REBASE_COUNT = 8  # of one placement, onto the ownership epochs that precede its commit


CONFIRMATION_TIMEOUT, CONFIRMATION_POLL_INTERVAL = 5.0, 0.01
PROBE_RETRY_DELAY = 0.5


class Controller:
    def __init__(
        self,
        store: Store,
        runtime: Runtime,
        settings: PlacerSettings,
        on_state: Callable[[State], None],
        evidence: StoreEvidence,
        configured_placers: PlacerSet,
        cipher: RequesterCipher | None = None,
    ) -> None:
        self.log = EpochLog(store, self._rebuild_moves, cipher)
        self.evidence = evidence
        self._store, self._configured_placers, self._cipher = store, configured_placers, cipher
        self.state: State | None = None
        self.latest_record: EpochRecord | None = None  # from any node; it may be impossible to load
        self.highest_seen_epoch = 0  # on any placer or worker; the next epoch's number is above it
        # After a start, only the workers can reveal that the store was restored to an earlier epoch.
        self.has_heard_workers = False
        self.is_stored = True  # False if the store's head was behind `state` when it was last read
        self.last_commit_seconds: float | None = None  # from detection to commit, for this placer's latest repair
        self._runtime = runtime
        self.settings = settings
        self.reports = ReportTable()
        self._on_state = on_state
        self._unconfirmed_entries: deque[StoredHistoryEntry] = deque(maxlen=MAX_UNCONFIRMED_ENTRIES)
        self._blob_reads: dict[bytes, list[Blob]] = {}  # in progress; each list receives the result

    def get_state(self) -> State:
        if self.state is None:
            raise RidethroughError(self.describe_wait())
        return self.state

    def describe_wait(self) -> str | None:
        return self.evidence.describe_wait(self.state.epoch if self.state else None, self.highest_seen_epoch)

    async def load_record(self, record: EpochRecord) -> None:
        """Adopt a committed epoch that another node sent."""
        self._adopt_state(State(record, await self._load_specification(record.epoch, record.graph_blobs)))

    async def load_head(self) -> bool:
        """Return False if the store is behind the epoch that was loaded before the call."""
        number = self.state.epoch.number if self.state else 0
        generation, head = self.evidence.report.generation, await self.log.read_head()
        self.evidence.has_read_empty_store |= head is None
        is_stored = self.is_stored = (head.number if head else 0) >= number
        if head is not None and (self.state is None or head.number > self.state.epoch.number):
            state = await self._read_state(head)
            await self._wait_for_saved_documents(state, generation)
            self._adopt_state(state)
        return is_stored

    async def restore_backup(self, backup: bytes) -> None:
        """Commit a backup's documents to an empty store, with the workers of `latest_record`."""
        if not self.has_heard_workers:
            return
        compute, workers_per_cluster = self._runtime.compute, self.settings.workers_per_cluster
        saved = await self._read_state(decode_head(await restore_entries(self._store, backup)))
        base = await compute(partial(adopt_running_workers, saved, self.latest_record, workers_per_cluster))
        change = MembershipChange(cause=CauseKind.RESTORE, placers=self._configured_placers)
        proposal = await compute(partial(Proposal, base, base.specification, change, self.settings))
        placement = await compute(proposal.repair_placement)
        wall_time = self._runtime.read_clock().wall
        self.evidence.skip_numbers(max(base.epoch.number, self.highest_seen_epoch), wall_time)
        await self._commit_state(None, partial(proposal.build_state, placement, wall_time=wall_time))

    async def confirm_epoch(self, base: State, number: int) -> None:
        """Return once no recovery can lose epoch `number`, which follows or is `base`. It may then be acknowledged."""
        generation = self.evidence.report.generation
        if reason := await self._wait_for_copies(base, number, CONFIRMATION_TIMEOUT):
            outcome = "already satisfies the request, but is" if number == base.epoch.number else "is committed, but"
            raise RidethroughError(f"epoch {number} {outcome} not yet safe from {self._loss_cause}: {reason}")
        if generation:  # if it is still live, any later one collects its evidence after those copies were made
            await self.log.read_head()
        if self.evidence.report.generation != generation or not self.evidence.is_verified:
            raise RidethroughError(f"the store restarted while epoch {number} was being confirmed; try again")

    @property
    def _loss_cause(self) -> str:
        return "a lost disk" if self.evidence.report.generation else "a restore at another address"

    async def find_change_refusal(self) -> str | None:
        """Return why an admin change would be refused now for lack of replicas or relays."""
        return await self._wait_for_copies(self.get_state(), 0, timeout=0.0)

    async def _wait_for_copies(self, base: State, number: int, timeout: float) -> str | None:
        """Return the result of `StoreEvidence.describe_missing_copies` once it is None, or after `timeout` seconds."""
        deadline = self._runtime.read_clock().monotonic + timeout
        while reason := self.evidence.describe_missing_copies(base.epoch, self.get_state().epoch, number):
            addresses = self.evidence.select_probe_addresses(self.get_state().epoch, number)
            if addresses is not None and await self._runtime.check_refusals(addresses):
                return None
            if self._runtime.read_clock().monotonic >= deadline:
                break
            await self._runtime.sleep(CONFIRMATION_POLL_INTERVAL if addresses is None else PROBE_RETRY_DELAY)
        return reason

    async def _wait_for_saved_documents(self, state: State, generation: int) -> None:
        """Return once `state`, the head of the store's `generation`, may be distributed and extended.

        A new generation can adopt an epoch from the workers only if some replica has its documents.
        """
        evidence, number = self.evidence, state.epoch.number
        if not generation or (self.state and state.specification.blobs.keys() <= self.state.specification.blobs.keys()):
            return
        self._record_commit_end(state)
        evidence.request_copies(number)
        deadline = self._runtime.read_clock().monotonic + CONFIRMATION_TIMEOUT
        while self.latest_record is None or self.latest_record.digest != state.record.digest:  # another placer waited
            if evidence.report.generation != generation:
                raise RidethroughError(f"the store restarted while epoch {number} was being saved; try again")
            if evidence.is_overridden or (reason := evidence.describe_missing_replicas(number)) is None:
                return
            if self._runtime.read_clock().monotonic >= deadline:
                raise RidethroughError(f"epoch {number} is committed, but not yet safe from a lost disk: {reason}")
            await self._runtime.sleep(CONFIRMATION_POLL_INTERVAL)

    async def _read_state(self, head: Head) -> State:
        data = await self.log.read_epoch(head)
        specification = await self._load_specification(decode_epoch(data), {})
        return State(decode_record(data, specification.blobs, self.state.record if self.state else None), specification)

    async def _rebuild_moves(self, previous_head: Head, state: State) -> bytes | None:
        try:
            previous = await self._read_state(previous_head)
        except RidethroughError as error:  # the recovery does not depend on that epoch
            logger.warning("the moves of a recovered epoch were not rebuilt", extra={"error": str(error)})
            return None
        return (await self._runtime.compute(partial(pack_moves, previous, state)))[2]

    async def create_first_epoch(self, inventory: Inventory) -> None:
        specification = await self._runtime.compute(partial(Specification, encode_document(inventory), {}, ()))
        if self.evidence.claimed_number:
            self.evidence.skip_numbers(self.highest_seen_epoch, self._runtime.read_clock().wall)
        await self.commit_repair(None, specification, MembershipChange(cause=CauseKind.START))

    async def apply_membership(self, change: MembershipChange) -> None:
        base, evidence = self.get_state(), self.evidence
        if change.cause is CauseKind.OWNERSHIP:
            await self.commit_ownership(base, change, {})
            return
        is_saved = not evidence.is_overridden and evidence.highest_reachable_epoch >= base.epoch.number
        if is_saved and not self.is_stored and change.cause is CauseKind.RESTORE:  # it would change every version
            raise RidethroughError(f"the store is being filled from a replica of epoch {base.epoch.number}; try again")
        await self.commit_repair(base, base.specification, change)

    async def commit_ownership(self, base: State, change: MembershipChange, updated: Mapping[str, Ownership]) -> None:
        """Commit an epoch that keeps the placement of `base`, unless another epoch has followed `base`."""
        wall_time = self._runtime.read_clock().wall
        await self._commit_state(base, partial(build_ownership_state, base, change, updated, wall_time=wall_time))

    async def evict_workers(self, change: MembershipChange) -> bool:
        """Return False, and commit nothing, if `change` would shed more value than it saves."""
        base, compute = self.get_state(), self._runtime.compute_urgently
        proposal = await compute(partial(Proposal, base, base.specification, change, self.settings))
        clusters = await compute(proposal.repair_placement)
        if not await compute(partial(is_worthwhile, base, change, clusters)):
            return False
        await self.commit_placement(base, proposal, clusters)
        return True

    async def prepare_repairs(self, state: State) -> None:
        """Pause after each repair for twice its duration, which grows when the placer is short of CPU time."""
        for rank in range(PREPARED_REPAIR_COUNT):
            if not state.has_placement_of(self.state) or rank >= len(state.domain_clusters):
                return
            start_time = self._runtime.read_clock().monotonic
            await self._runtime.compute(partial(prepare_repair, state, self.settings, rank))
            elapsed_seconds = self._runtime.read_clock().monotonic - start_time
            await self._runtime.sleep(min(2 * elapsed_seconds, MAX_PREPARATION_BACKOFF))

    async def rebalance_operators(self, stop: NDArray[np.uint8], transaction: Transaction = NO_TRANSACTION) -> None:
        base = self.get_state()
        proposal = await self._create_background_proposal(base, CauseKind.REBALANCE)
        solution = await self._runtime.compute(partial(proposal.rebalance_placement, stop))
        if solution is not None and not stop[0]:
            await self.commit_planned(base, proposal, solution, transaction)

    async def adjust_replicas(self, checks_standbys: bool, stop: NDArray[np.uint8]) -> None:
        """Follow the operators' reports, and with `checks_standbys`, improve the standbys and the copies."""
        base = self.get_state()
        proposal = await self._create_background_proposal(base, CauseKind.ADJUSTMENT)
        confirms_term = self.reports.get_state_reports().can_confirm_term(base)
        clusters = await self._runtime.compute(partial(proposal.adjust_placement, checks_standbys, confirms_term))
        if clusters is None and checks_standbys:
            clusters = await self._runtime.compute(partial(proposal.extend_copies, stop))
        if clusters is not None:
            await self.commit_planned(base, proposal, clusters)

    async def require_confirmable_change(self, base: State) -> None:
        """Raise `RidethroughError` if too few replicas or relays could hold an admin change of `base`."""
        if self.evidence.report.generation:
            self._require_copies(base)
        else:
            self._refuse_change(await self._wait_for_copies(base, 0, CONFIRMATION_TIMEOUT))

    async def commit_planned(
        self, base: State, proposal: Proposal, placement: IntArray | Solution, transaction: Transaction = NO_TRANSACTION
    ) -> State | None:
        """Commit `placement` once its new replicas and links are ready. Return None if another epoch intervenes."""
        if transaction.changes:
            await self.require_confirmable_change(base)
        if base.specification.operator_keys or proposal.is_background:
            prepared = await prepare_change(self, self._runtime, base, proposal, placement, transaction)
            if prepared is None:
                return None
            base, placement = prepared
        return await self.commit_placement(base, proposal, placement, transaction)

    def _create_background_proposal(self, base: State, cause: CauseKind) -> Awaitable[Proposal]:
        specification, change = base.specification.replace_staged((), {}), MembershipChange(cause=cause)
        measurements = self.reports.get_measurements()
        return self._runtime.compute(partial(Proposal, base, specification, change, self.settings, measurements))

    async def load_current_state(self) -> State:
        """Return a stored state with every change that was acknowledged before the call."""
        has_heard_workers, seen_number = self.has_heard_workers, self.highest_seen_epoch
        is_stored = await self.load_head()
        if self.get_state().epoch.number < seen_number:
            raise RidethroughError(
                self.describe_wait() or f"the store is behind epoch {seen_number}, which is being recovered; try again"
            )
        if not has_heard_workers:
            raise RidethroughError(
                self.describe_wait() or "this placer has just started and is waiting for the workers' epochs; try again"
            )
        if not is_stored or self.evidence.precedes_override(self.get_state().epoch):
            await self.apply_membership(MembershipChange(cause=CauseKind.RESTORE))
            if not await self.load_head():
                raise RidethroughError("the store is behind this placer's epoch, and is being recovered; try again")
        return self.get_state()

    async def commit_repair(self, base: State | None, specification: Specification, change: MembershipChange) -> None:
        if change.placers is None:
            placers = base.epoch.placers if base else PlacerSet()
            change = replace(change, placers=placers.merge_configured(self._configured_placers))

        def build_repair(number: int) -> tuple[State, StoredHistoryEntry]:
            previous, running = base, self.latest_record
            if base and running and running.epoch.number > base.epoch.number:  # the store has lost `running`
                previous = adopt_running_owners(base, running) if change.cause is CauseKind.RESTORE else base
            proposal = Proposal(previous, specification, change, self.settings)
            placement = proposal.repair_placement()
            return proposal.build_state(placement, number, self._runtime.read_clock().wall, reports=reports)

        reports = self.reports.get_state_reports()
        # A prepared repair blocks the event loop for only milliseconds, so it needs no thread.
        await self._commit_state(base, build_repair, is_inline=change.is_prepared)

    async def commit_placement(
        self, base: State, proposal: Proposal, placement: IntArray | Solution, transaction: Transaction = NO_TRANSACTION
    ) -> State | None:
        wall_time = self._runtime.read_clock().wall
        build_state = partial(
            proposal.build_state,
            placement,
            wall_time=wall_time,
            changes=transaction.changes,
            cipher=self._cipher,
            reports=self.reports.get_state_reports(),
        )
        for _ in range(MAX_REBASE_COUNT):
            if not (latest := self.get_state()).has_placement_of(base):
                break
            state = await self._commit_state(latest, partial(build_state, predecessor=latest), transaction=transaction)
            if state is not None or self.state is latest:
                return state
        return None

    async def _commit_state(
        self,
        base: State | None,
        build_state: Callable[[int], tuple[State, StoredHistoryEntry]],
        is_inline: bool = False,
        transaction: Transaction = NO_TRANSACTION,
    ) -> State | None:
        """Return the committed state, or None if another epoch superseded `base`."""
        if self.state is not base:
            return None
        if transaction.changes and self.evidence.may_follow_earlier_store:
            self.evidence.skip_numbers(self.highest_seen_epoch, self._runtime.read_clock().wall)
        number = max(base.epoch.number if base else 0, self.highest_seen_epoch, self.evidence.min_number) + 1
        start_time, build = self._runtime.read_clock().monotonic, partial(build_state, number)
        state, entry = build() if is_inline else await self._runtime.compute_urgently(build)
        built_time = self._runtime.read_clock().monotonic
        evidence, generation = self.evidence, self.evidence.report.generation

        def check_swap() -> bool:
            is_current = evidence.report.generation == generation and number > evidence.min_number
            if base is not None and not (is_current and evidence.permits_commits):
                raise RidethroughError("the store is being recovered; try again")
            if base and generation and state.epoch.cause_kind is CauseKind.REQUEST:
                self._require_copies(base)
            return transaction.is_cancelled()

        checked = transaction._replace(is_cancelled=check_swap)
        is_rollback = base is not None and evidence.precedes_override(base.epoch)
        saved_number = 0 if evidence.is_overridden else evidence.highest_reachable_epoch
        self._unconfirmed_entries.append(entry)
        if not await self.log.commit_epoch(base, state, entry, checked, is_rollback, saved_number):
            await self.load_head()
            return None
        self.is_stored = True
        await self._wait_for_saved_documents(state, generation)
        durations = {"build_seconds": built_time - start_time}
        durations["store_seconds"] = self._runtime.read_clock().monotonic - built_time
        self._adopt_state(state)
        commit_seconds = None if entry.detected_ms is None else self.last_commit_seconds
        fields = {"epoch": entry.epoch, "cause": entry.cause, "moved": entry.moved_count, "shed": entry.shed_count}
        logger.info("committed an epoch", extra=fields | durations | {"commit_seconds": commit_seconds})
        return state

    def _require_copies(self, base: State) -> None:
        self._refuse_change(self.evidence.describe_missing_copies(base.epoch, base.epoch, 0))

    def _refuse_change(self, reason: str | None) -> None:
        if reason:
            raise RidethroughError(f"the change was not applied, because {self._loss_cause} could undo it: {reason}")

    def _record_commit_end(self, state: State) -> None:
        """Time the commit of `state` if it is this placer's. A write that timed out is confirmed by a later read."""
        digest, now = state.record.digest.hex(), self._runtime.read_clock().wall
        if (entry := next((item for item in self._unconfirmed_entries if item.digest == digest), None)) is None:
            return
        self._unconfirmed_entries.remove(entry)
        if entry.detected_ms is not None:
            self.last_commit_seconds = now - entry.detected_ms / 1000
        if self.log.commit_times.record_time(entry, int(now * 1000)):
            self._runtime.start_task(self.log.commit_times.write_times())

    def _adopt_state(self, state: State) -> None:
        self._record_commit_end(state)
        if self.state is None or state.epoch.number > self.state.epoch.number:
            if self.state is not None and self.state.has_placement_of(state):  # keeps the prepared repairs
                state = self.state.replace_record(state.record)
            self.state = state
            self.reports.remove_obsolete(
                set(state.epoch.incarnations.tolist()), set(state.specification.operator_keys.values())
            )
            self._on_state(state)

    async def _read_blob(self, digest: bytes) -> Blob:
        """Share the read with a concurrent load: an admin request may arrive while a pushed epoch is loading."""
        while (results := self._blob_reads.get(digest)) is not None:
            await self._runtime.sleep(BLOB_POLL_INTERVAL)
            if results:
                return results[0]
        results = self._blob_reads[digest] = []
        try:
            results.append(await self.log.read_blob(digest))
        finally:
            del self._blob_reads[digest]
        return results[0]

    async def _load_specification(self, epoch: Epoch, graph_blobs: Mapping[bytes, bytes]) -> Specification:
        current = self.state.specification if self.state else None
        held_blobs = {**graph_blobs, **(current.blobs if current else {})}

        async def load_blob(digest: bytes) -> Blob:
            return Blob(held_blobs[digest]) if digest in held_blobs else await self._read_blob(digest)

        staged = epoch.staged_deployments
        staged_blobs = {digest: (await load_blob(digest)).data for item in staged for digest in item.digests}
        contents = epoch.inventory_digest, epoch.deployments, epoch.drained_targets, epoch.connector_digest
        if current and current.version == contents:
            return current.replace_staged(staged, staged_blobs)
        pipelines = {}
        for deployment in epoch.deployments:
            version = current.pipelines.get(deployment.name) if current else None
            if current is None or version is None or tuple(blob.digest for blob in version.blobs) != deployment.digests:
                blobs = [await load_blob(digest) for digest in deployment.digests]
                version = await self._runtime.compute(partial(decode_pipeline, *blobs))
            pipelines[deployment.name] = version
        inventory_blob = await load_blob(epoch.inventory_digest)
        connectors = current.connectors if current and epoch.connector_digest else NO_CONNECTORS
        if connectors.digest != epoch.connector_digest:
            connector_blob = await load_blob(epoch.connector_digest)
            connectors = await self._runtime.compute(partial(decode_connectors, connector_blob.data))
        build_specification = partial(Specification, inventory_blob, pipelines, epoch.drained_targets, connectors)
        return (await self._runtime.compute(build_specification)).replace_staged(staged, staged_blobs)
