"""Applies a scenario's events at their times, and records each one in the history."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from ridethrough.model.documents.loading import load_inventory, load_pipeline
from ridethrough.model.documents.messages import prefix_errors
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import ADMIN_ACTIONS, REVERSALS, Action, Disk, TimelineEvent, is_dynamic, parse_target
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import record_request
from ridethrough.testbed.history.records import FaultApplied
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec, Topology
from ridethrough.testbed.injector import Injector, PreparedEvent
from ridethrough.testbed.report import Step

# Seconds before an event at which its targets are resolved, and at which the supervisor receives it.
_RESOLUTION_LEAD = 0.25
_REQUEST_LEAD = 0.05
# Hosts resolve against an epoch that is this old, which all of them have received.
_FLEET_RESOLUTION_LEAD = 2.0
_FLEET_EPOCH_AGE = 1.0

Documents = dict[str, Pipeline | Inventory]


def compute_event_time(event: TimelineEvent, start_time: float, window_ms: int) -> float:
    """Return the Unix time of `event`: the first time at its `phase` that is not before `at_s`."""
    earliest = start_time + event.at_s
    if event.phase is None:
        return earliest
    offset_us, window_us = round(event.phase * window_ms * 1000), window_ms * 1000
    return earliest + (offset_us - round(earliest * 1e6)) % window_us / 1e6


def load_documents(timeline: Sequence[TimelineEvent], base_directory: Path) -> Documents:
    """Read the `file` of each event that has one."""
    return {
        event.file: (load_inventory if event.action is Action.APPLY_INVENTORY else load_pipeline)(
            base_directory / event.file
        )
        for event in timeline
        if event.file is not None
    }


def validate_static_targets(timeline: Sequence[TimelineEvent], topology: Topology) -> None:
    """Check that each target that does not depend on the running cluster names processes of `topology`."""
    for index, event in enumerate(timeline):
        with prefix_errors(f"timeline[{index}]"):
            texts = (*event.all_targets, *event.peers)
            topology.find_node_ids(text for text in texts if not is_dynamic(parse_target(text)))
            if "placer:etcd-leader" in texts and len(topology.list_nodes(NodeKind.PLACER)) == 1:
                raise InvalidInputError("placer:etcd-leader needs several placers; a single placer uses SQLite")


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(max(unix_time - time.time(), 0))


class TimelinePlayer:
    """`is_fleet` makes hosts agree on dynamic targets. Only the player with `sends_admin_requests` sends them."""

    def __init__(
        self,
        injector: Injector,
        writer: HistoryWriter,
        documents: Documents,
        report_step: Callable[[Step], None],
        *,
        is_fleet: bool,
        sends_admin_requests: bool,
    ) -> None:
        self._injector, self._writer, self._documents, self._report_step = injector, writer, documents, report_step
        self._is_fleet, self._sends_admin_requests = is_fleet, sends_admin_requests
        self._observer = writer.name.rpartition("-")[0]  # the same after a host rejoins
        self._down_nodes: list[NodeSpec] = []
        self._cut_placer_links: tuple[tuple[int, int], ...] = ()
        self._unobserved_placers: tuple[int, ...] = ()
        self._drained_targets: dict[str, list[str]] = {}
        self._admin_lock = asyncio.Lock()
        self._step_indices = itertools.count()

    async def play_events(self, schedule: Sequence[tuple[float, TimelineEvent]], skip_before: float = 0.0) -> None:
        """Apply each event at its Unix time. Admin requests run in order, and delay no fault."""
        ordered = [(due, next(self._step_indices), event) for due, event in sorted(schedule, key=lambda item: item[0])]
        async with asyncio.TaskGroup() as admin_requests:
            for due_time, entries in itertools.groupby(ordered, key=lambda item: item[0]):
                if due_time < skip_before:
                    continue
                resolution_time = due_time - (_FLEET_RESOLUTION_LEAD if self._is_fleet else _RESOLUTION_LEAD)
                await sleep_until(resolution_time)
                faults = {}
                for _, index, event in entries:
                    if event.action not in ADMIN_ACTIONS:
                        faults[index] = event
                    elif self._sends_admin_requests:
                        admin_requests.create_task(self._apply_admin_event(index, event, due_time))
                epoch_time = resolution_time - _FLEET_EPOCH_AGE if self._is_fleet else math.inf
                prepared = await asyncio.gather(*(self._prepare_fault(*item, epoch_time) for item in faults.items()))
                await sleep_until(due_time - _REQUEST_LEAD)
                for index, fault in zip(faults, prepared, strict=True):
                    if fault is not None:
                        await self._apply_fault(index, fault, due_time)

    async def _prepare_fault(self, index: int, event: TimelineEvent, epoch_time: float) -> PreparedEvent | None:
        try:
            return await self._injector.prepare_event(event, epoch_time)
        except RidethroughError as error:
            self._report_failure(index, event, time.time(), error)
            return None

    async def _apply_fault(self, index: int, fault: PreparedEvent, due_time: float) -> None:
        event = fault.request.event
        try:
            injection = await self._injector.apply_event(fault, due_time)
        except RidethroughError as error:
            self._report_failure(index, event, due_time, error)
            return
        self._down_nodes, self._cut_placer_links = injection.down_nodes, injection.cut_placer_links
        self._unobserved_placers = injection.unobserved_placers
        targets = list(itertools.chain.from_iterable(injection.targets.values()))
        self._record_fault(event, injection.time)
        self._report_step(Step(index, event.action, targets, injection.time, injection.spread_seconds))

    async def _apply_admin_event(self, index: int, event: TimelineEvent, due_time: float) -> None:
        async with self._admin_lock:
            await sleep_until(due_time)
            start_time = time.time()
            self._record_fault(event, start_time)
            try:
                targets = await (self._send_drains(event) if event.file is None else self._send_document(event))
            except RidethroughError as error:
                self._report_failure(index, event, start_time, error)
                return
            self._report_step(Step(index, event.action, targets, start_time, time.time() - start_time))

    async def _send_drains(self, event: TimelineEvent) -> list[str]:
        admin = (await self._injector.connect_client()).admin
        targets = []
        for text in event.all_targets:
            if event.action is Action.DRAIN:
                resolved = await self._injector.resolve_target(text)
                self._drained_targets.setdefault(text, []).extend(resolved)
            else:
                resolved = self._drained_targets.pop(text, []) or await self._injector.resolve_target(text)
            targets += resolved
        for target in targets:
            call = (admin.drain if event.action is Action.DRAIN else admin.undrain)(target)
            await record_request(self._writer.extend, event.action, target, call)
        return targets

    async def _send_document(self, event: TimelineEvent) -> list[str]:
        admin = (await self._injector.connect_client()).admin
        document = self._documents[str(event.file)]
        if isinstance(document, Inventory):
            await record_request(self._writer.extend, event.action, document, admin.apply_inventory(document))
        elif event.action is Action.DEPLOY:
            await record_request(self._writer.extend, event.action, document, admin.deploy(document))
            self._injector.set_pipeline(document)
        else:
            await record_request(self._writer.extend, event.action, document.name, admin.undeploy(document.name))
        return [str(event.file)]

    def _record_fault(self, event: TimelineEvent, unix_time: float) -> None:
        if event.action is Action.SNAPSHOT:
            return
        workers = tuple(f"{node.cluster}/{node.index}" for node in self._down_nodes if node.kind is NodeKind.WORKER)
        placers = tuple(node.index for node in self._down_nodes if node.kind is NodeKind.PLACER)
        target, is_reversal = " ".join(event.all_targets), event.action in REVERSALS.values()
        self._writer.append(
            FaultApplied(
                unix_time,
                event.action,
                target,
                is_reversal,
                workers,
                placers,
                self._observer,
                is_subscriber_down=any(node.kind is NodeKind.SUBSCRIBER for node in self._down_nodes),
                has_lost_disk=event.disk is not Disk.INTACT,
                cut_placer_links=self._cut_placer_links,
                unobserved_placers=self._unobserved_placers,
            )
        )

    def _report_failure(self, index: int, event: TimelineEvent, start_time: float, error: RidethroughError) -> None:
        duration = time.time() - start_time
        self._report_step(Step(index, event.action, list(event.all_targets), start_time, duration, str(error)))
