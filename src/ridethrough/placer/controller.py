"""Loads and commits epochs. Its coroutines await only the store and the `Runtime`, so a simulator can drive them.

Any number of them may run at once, on any placers: each builds on the epoch that it read, and the compare-and-swap
rejects all but one. Nothing is acknowledged or distributed before its commit.
"""

import logging
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from functools import partial
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.model.epoch import Epoch, EpochRecord, decode_epoch, decode_record
from ridethrough.model.errors import RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.status import ChangeReport, HistoryEntry
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.log import EpochLog, SwapHook
from ridethrough.placer.membership import MembershipChange
from ridethrough.placer.proposal import Proposal
from ridethrough.placer.requests import ChangeRequest, build_report
from ridethrough.placer.specification import Blob, Specification, decode_pipeline, encode_document
from ridethrough.placer.state import State
from ridethrough.solver.planner import Solution
from ridethrough.store.base import Store
from ridethrough.transport.node import Instant

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

MAX_COMMIT_ATTEMPTS = 8
# A fleet that is short of CPU time cannot both activate an epoch and finish a window by its deadline, so a planned
# change is not committed this close to a window's end. See journal/cpu-starvation.md.
SECONDS_BEFORE_WINDOW_END, SECONDS_AFTER_WINDOW_END = 0.6, 0.25


class Runtime(Protocol):
    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` concurrently, starting after the caller returns."""

    def compute(self, function: Callable[[], ResultT]) -> Awaitable[ResultT]:
        """Run CPU-bound work outside the event loop."""

    def sleep(self, seconds: float) -> Awaitable[None]: ...

    def read_clock(self) -> Instant: ...


class Controller:
    def __init__(
        self, store: Store, runtime: Runtime, settings: PlacerSettings, on_state: Callable[[State], None]
    ) -> None:
        self.log = EpochLog(store)
        self.state: State | None = None
        self.highest_seen_epoch = 0  # on any placer or worker; the next epoch's number is above it
        # After a start, only the workers can reveal that the store was restored to an earlier epoch.
        self.has_heard_workers = False
        self.is_fleet_starved = False
        self.last_commit_seconds: float | None = None  # from detection to commit, for this placer's latest repair
        self._runtime = runtime
        self._settings = settings
        self._on_state = on_state

    def get_state(self) -> State:
        if self.state is None:
            raise RidethroughError("this placer has not loaded an epoch yet")
        return self.state

    async def load_record(self, record: EpochRecord) -> None:
        """Adopt a committed epoch that another node sent."""
        self._adopt_state(State(record, await self._load_specification(record.epoch, record.layout_blobs)))

    async def load_head(self) -> None:
        head = await self.log.read_head()
        if head is not None and (self.state is None or head.number > self.state.epoch.number):
            data = await self.log.read_epoch(head)
            specification = await self._load_specification(decode_epoch(data), {})
            record = decode_record(data, specification.blobs, self.state.record if self.state else None)
            self._adopt_state(State(record, specification))

    async def create_first_epoch(self, inventory: Inventory) -> None:
        specification = await self._runtime.compute(partial(Specification, encode_document(inventory), {}, ()))
        await self._commit_repair(None, specification, MembershipChange(cause="start"))

    async def apply_membership(self, change: MembershipChange) -> None:
        base = self.get_state()
        await self._commit_repair(base, base.specification, change)

    async def rebalance_operators(self, stop: NDArray[np.uint8]) -> None:
        base = self.get_state()
        change = MembershipChange(cause="rebalance")
        proposal = await self._runtime.compute(partial(Proposal, base, base.specification, change, self._settings))
        solution = await self._runtime.compute(partial(proposal.rebalance_placement, stop))
        if solution is not None and not stop[0]:
            await self._commit_placement(base, proposal, solution)

    async def apply_request(
        self, request: ChangeRequest, dry_run: bool = False, is_retry: bool = False
    ) -> ChangeReport:
        """Commit a planned change. It is refused if it would shed an operator."""
        has_heard_workers, seen_number = self.has_heard_workers, self.highest_seen_epoch
        await self.load_head()
        if self.get_state().epoch.number < seen_number:
            raise RidethroughError(f"the store is behind epoch {seen_number}, which is being recovered; try again")
        if not has_heard_workers:
            raise RidethroughError("this placer has just started and is waiting for the workers' epochs; try again")
        solved: tuple[Specification, IntArray] | None = None
        for attempt in range(MAX_COMMIT_ATTEMPTS):
            base = self.get_state()
            specification = await self._runtime.compute(partial(request.apply, base, is_retry or attempt > 0))
            if specification.version == base.specification.version:
                return await self._runtime.compute(partial(build_report, base, base, False))
            change = MembershipChange(cause=request.cause)
            proposal = await self._runtime.compute(partial(Proposal, base, specification, change, self._settings))
            placement: IntArray | Solution | None = None
            if solved is not None and solved[0].version == specification.version:  # only the membership has changed
                placement = await self._runtime.compute(partial(proposal.adapt_placement, solved[1]))
            elif not request.needs_solve:
                placement = await self._runtime.compute(partial(proposal.adapt_placement, proposal.previous_clusters))
            if placement is None:
                placement = solution = await self._runtime.compute(proposal.solve_placement)
                solved = (specification, solution.clusters)
            if dry_run:
                preview, _ = await self._runtime.compute(partial(proposal.build_state, placement, base.epoch.number, 0))
                return await self._runtime.compute(partial(build_report, base, preview, False))
            if state := await self._commit_placement(base, proposal, placement):
                return await self._runtime.compute(partial(build_report, base, state, True))
        raise RidethroughError(f"other epochs superseded the change {MAX_COMMIT_ATTEMPTS} times; try again")

    async def _commit_repair(self, base: State | None, specification: Specification, change: MembershipChange) -> None:
        def build_repair(number: int) -> tuple[State, HistoryEntry]:
            proposal = Proposal(base, specification, change, self._settings)
            placement = proposal.repair_placement()
            return proposal.build_state(placement, number, self._runtime.read_clock().wall)

        # A prepared repair blocks the event loop for milliseconds. In a thread, it would wait far longer for that loop.
        await self._commit_state(base, build_repair, is_inline=change.is_prepared and not self._settings.standby_budget)

    async def _commit_placement(self, base: State, proposal: Proposal, placement: IntArray | Solution) -> State | None:
        wall_time = self._runtime.read_clock().wall
        build_state = partial(proposal.build_state, placement, wall_time=wall_time)
        return await self._commit_state(base, build_state, before_swap=partial(self._avoid_window_end, base))

    async def _avoid_window_end(self, base: State) -> None:
        if self.is_fleet_starved and base.record.layouts:
            window_seconds = max(base.record.layouts.values(), key=lambda layout: layout.source_count).window_ms / 1000
            avoided_seconds = SECONDS_BEFORE_WINDOW_END + SECONDS_AFTER_WINDOW_END
            elapsed_seconds = (self._runtime.read_clock().wall + SECONDS_BEFORE_WINDOW_END) % window_seconds
            if elapsed_seconds < avoided_seconds < window_seconds:
                await self._runtime.sleep(avoided_seconds - elapsed_seconds)

    async def _commit_state(
        self,
        base: State | None,
        build_state: Callable[[int], tuple[State, HistoryEntry]],
        is_inline: bool = False,
        before_swap: SwapHook | None = None,
    ) -> State | None:
        """Return the committed state, or None if another epoch superseded `base`."""
        if self.state is not base:
            return None
        number = max(base.epoch.number if base else 0, self.highest_seen_epoch) + 1
        state, entry = build_state(number) if is_inline else await self._runtime.compute(partial(build_state, number))
        if not await self.log.commit_epoch(base, state, entry, before_swap):
            await self.load_head()
            return None
        commit_seconds = None
        if entry.detected_ms is not None:
            commit_seconds = self.last_commit_seconds = self._runtime.read_clock().wall - entry.detected_ms / 1000
        self._adopt_state(state)
        fields = {"epoch": number, "cause": entry.cause, "moved": entry.moved_count, "shed": entry.shed_count}
        logger.info("committed an epoch", extra=fields | {"commit_seconds": commit_seconds})
        return state

    def _adopt_state(self, state: State) -> None:
        if self.state is None or state.epoch.number > self.state.epoch.number:
            self.state = state
            self._on_state(state)

    async def _load_specification(self, epoch: Epoch, layout_blobs: Mapping[bytes, bytes]) -> Specification:
        current = self.state.specification if self.state else None
        if current and current.version == (epoch.inventory_digest, epoch.deployments, epoch.drained_targets):
            return current
        held_blobs = {**layout_blobs, **(current.blobs if current else {})}

        async def load_blob(digest: bytes) -> Blob:
            return Blob(held_blobs[digest]) if digest in held_blobs else await self.log.read_blob(digest)

        pipelines = {}
        for deployment in epoch.deployments:
            version = current.pipelines.get(deployment.name) if current else None
            digests = (deployment.pipeline_digest, deployment.layout_digest, deployment.catalog_digest)
            if current is None or version is None or not all(digest in current.blobs for digest in digests):
                blobs = [await load_blob(digest) for digest in digests]
                version = await self._runtime.compute(partial(decode_pipeline, *blobs))
            pipelines[deployment.name] = version
        inventory_blob = await load_blob(epoch.inventory_digest)
        return await self._runtime.compute(partial(Specification, inventory_blob, pipelines, epoch.drained_targets))
