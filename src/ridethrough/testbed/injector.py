"""Resolves the targets of a fault against the running cluster, and has the supervisor apply it."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Self

import msgspec

import ridethrough
from ridethrough.model.config import ClientConfig, load_config
from ridethrough.model.documents.conversion import convert_document
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.reports.status import Health
from ridethrough.model.scenario import (
    ADMIN_ACTIONS,
    REVERSALS,
    Action,
    GroupTarget,
    PlacementTarget,
    PlacerTarget,
    RelaysTarget,
    StoreLeaderTarget,
    TimelineEvent,
    is_dynamic,
    parse_target,
    validate_event,
)
from ridethrough.testbed import targets
from ridethrough.testbed.faults.table import read_fault_state
from ridethrough.testbed.hosting.control import ActionRequest, DataDirectory, send_request
from ridethrough.testbed.hosting.topology import EXTERNAL_CLIENT_ID, NodeKind, NodeSpec

if TYPE_CHECKING:
    from ridethrough.client.connection import Client
    from ridethrough.model.epoch import Epoch

_RESOLUTION_TIMEOUT = 10.0
_RETRY_INTERVAL = 0.1
_RETAINED_EPOCH_COUNT = 16


class Injection(msgspec.Struct, frozen=True):
    action: Action
    targets: dict[str, list[str]]  # each target as written, and the clusters, domains or processes that it named
    time: float  # Unix seconds at which the action reached the first process
    spread_seconds: float  # until it reached the last one
    nodes: list[NodeSpec]
    down_nodes: list[NodeSpec]  # every node of this host that is now stopped, paused or cut off
    cut_placer_links: tuple[tuple[int, int], ...]  # pairs of placer indices
    unobserved_placers: tuple[int, ...] = ()  # indices of the placers whose epochs cannot reach the subscriber


class PreparedEvent(msgspec.Struct, frozen=True):
    request: ActionRequest
    targets: dict[str, list[str]]


async def inject_fault(
    directory: DataDirectory, action: Action | str, target_texts: Sequence[str], parameters: Mapping[str, Any]
) -> Injection:
    """Validate a fault or a reversal, and apply it to the testbed in `directory`."""
    fields = msgspec.to_builtins({"at_s": 0, "action": action, "targets": list(target_texts), **parameters})
    event = convert_document(fields, TimelineEvent)
    if event.action in ADMIN_ACTIONS:
        raise InvalidInputError(f'"{event.action}" is an admin request, not a fault; use its own command')
    validate_event(event)
    async with Injector(directory) as injector:
        return await injector.inject_event(event)


class Injector:
    """Connects to the cluster only for a dynamic target. `root:` and `leaves:` refer to `pipeline`, or the first."""

    def __init__(self, directory: DataDirectory, pipeline: Pipeline | None = None) -> None:
        self._directory = directory
        self._topology = directory.read_topology()
        self._resources = contextlib.AsyncExitStack()
        self._client: Client | None = None
        self._epochs: deque[Epoch] = deque(maxlen=_RETAINED_EPOCH_COUNT)
        self._has_epoch = asyncio.Event()
        self._resolved_targets: dict[str, list[str]] = {}
        self._unobserved_placers: tuple[int, ...] = ()
        self._weights: tuple[str, dict[str, dict[int, float]]] | None = None
        if pipeline is not None:
            self.set_pipeline(pipeline)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._resources.aclose()

    def set_pipeline(self, pipeline: Pipeline) -> None:
        """Adopt `pipeline`, unless another one already defines `root:` and `leaves:`."""
        if self._weights is None or self._weights[0] == pipeline.name:
            self._weights = (pipeline.name, targets.compute_operator_weights(pipeline))

    def is_deployed(self, pipeline_name: str) -> bool:
        return bool(self._epochs) and self._epochs[-1].find_deployment(pipeline_name) is not None

    async def connect_client(self) -> "Client":
        if self._client is None:
            config_path = self._directory.client_config_path
            self._client = await self._resources.enter_async_context(ridethrough.connect(config_path))
            self._resources.callback(asyncio.create_task(self._watch_epochs(self._client)).cancel)
        return self._client

    async def inject_event(self, event: TimelineEvent) -> Injection:
        self._directory.connect_supervisor().close()  # fails at once if the testbed is down
        return await self.apply_event(await self.prepare_event(event))

    async def prepare_event(self, event: TimelineEvent, epoch_time: float = math.inf) -> PreparedEvent:
        """Resolve the targets against the last epoch that was created before the Unix time `epoch_time`."""
        is_reversal = event.action in REVERSALS.values()
        resolved = {
            text: await self.resolve_target(text, epoch_time)
            for text in event.all_targets
            if not (is_reversal and is_dynamic(parse_target(text)))
        }
        groups = {text: self._topology.find_node_ids(names) for text, names in resolved.items()}
        peers = [name for text in event.peers for name in await self.resolve_target(text, epoch_time)]
        peer_ids = self._topology.find_node_ids(peers) if event.peers else None
        return PreparedEvent(ActionRequest(event, groups, peer_ids), resolved)

    async def apply_event(self, prepared: PreparedEvent, not_before: float = 0.0) -> Injection:
        event = prepared.request.event
        reply = await send_request(self._directory, msgspec.structs.replace(prepared.request, not_before=not_before))
        nodes = self._topology.nodes
        self._resolved_targets |= prepared.targets
        if event.action in (Action.PARTITION, Action.HEAL):
            self._unobserved_placers = self._list_unobserved_placers()
        return Injection(
            action=event.action,
            targets={text: self._resolved_targets.get(text, [text]) for text in event.all_targets},
            time=reply.start_time,
            spread_seconds=reply.end_time - reply.start_time,
            nodes=[nodes[node_id] for node_id in sorted(reply.node_ids - {EXTERNAL_CLIENT_ID})],
            down_nodes=[nodes[node_id] for node_id in reply.down_node_ids],
            cut_placer_links=reply.cut_placer_links,
            unobserved_placers=self._unobserved_placers,
        )

    def _list_unobserved_placers(self) -> tuple[int, ...]:
        placer_ids, worker_ids, subscriber_ids = (
            [node.id for node in self._topology.list_nodes(kind)]
            for kind in (NodeKind.PLACER, NodeKind.WORKER, NodeKind.SUBSCRIBER)
        )
        if not subscriber_ids:
            return ()
        state = read_fault_state(self._directory.faults_path)
        return state.list_unobserved_placers(placer_ids, worker_ids, subscriber_ids[0])

    async def resolve_target(self, text: str, epoch_time: float = math.inf) -> list[str]:
        """Return the static targets that `text` stands for."""
        match parse_target(text):
            case PlacerTarget(None):
                return [await self._wait_for_leader(targets.select_leader, "leading placer")]
            case StoreLeaderTarget():
                return [await self._wait_for_leader(targets.select_store_leader, "etcd leader")]
            case PlacementTarget() as target:
                return [await self._resolve_group(target, epoch_time)]
            case RelaysTarget(group):
                name = await self._resolve_group(group, epoch_time)
                return targets.list_relays(await self._get_epoch(epoch_time), self._topology.inventory, name)
            case _:
                return [text]

    async def _wait_for_leader(self, select: Callable[[list[Health]], int | None], description: str) -> str:
        deadline = time.monotonic() + _RESOLUTION_TIMEOUT
        while (index := await self._poll_placers(select)) is None:
            if time.monotonic() > deadline:
                raise RidethroughError(f"the reachable placers had no {description} for {_RESOLUTION_TIMEOUT:g} s")
            await asyncio.sleep(_RETRY_INTERVAL)
        return f"placer:{index % len(self._topology.list_nodes(NodeKind.PLACER))}"  # a replacement's identity is higher

    async def _poll_placers(self, select: Callable[[list[Health]], int | None]) -> int | None:
        """Return as soon as the responses of a majority suffice, so that a paused placer does not delay the fault."""
        from ridethrough.client.admin import AdminClient  # deferred: a static target needs no HTTP client

        config = load_config(self._directory.client_config_path, ClientConfig)
        healths: list[Health] = []
        async with contextlib.AsyncExitStack() as cleanup:

            async def fetch_health(index: int) -> None:
                admin = AdminClient(msgspec.structs.replace(config, placers=(config.placers[index],)))
                cleanup.push_async_callback(admin.close)
                if health := (await admin.get_health())[0]:
                    healths.append(msgspec.structs.replace(health, index=index))

            calls = [asyncio.create_task(fetch_health(index)) for index in range(len(config.placers))]
            for call in asyncio.as_completed(calls):
                await call
                if 2 * len(healths) > len(calls) and select(healths) is not None:
                    break
            for task in calls:
                task.cancel()
        return select(healths)

    async def _resolve_group(self, target: GroupTarget | PlacementTarget, epoch_time: float) -> str:
        if isinstance(target, GroupTarget):
            return target.name
        epoch = await self._get_epoch(epoch_time)
        if self._weights is None and epoch.deployments:
            admin = (await self.connect_client()).admin
            self.set_pipeline(await admin.get_pipeline(epoch.deployments[0].name, allow_stale=True))
        if self._weights is None:
            raise RidethroughError(f"the target {target.operators}:{target.scope} needs a deployed pipeline")
        name, weights = self._weights
        return targets.find_heaviest_group(target, epoch, self._topology.inventory, name, weights[target.operators])

    async def _get_epoch(self, epoch_time: float) -> "Epoch":
        await self.connect_client()
        try:
            await asyncio.wait_for(self._has_epoch.wait(), _RESOLUTION_TIMEOUT)
        except TimeoutError:
            raise RidethroughError(f"no placer or worker sent an epoch within {_RESOLUTION_TIMEOUT:g} s") from None
        earlier_epochs = [epoch for epoch in self._epochs if epoch.created_ms <= epoch_time * 1000]
        return earlier_epochs[-1] if earlier_epochs else self._epochs[0]

    async def _watch_epochs(self, client: "Client") -> None:
        while True:
            with contextlib.suppress(RidethroughError):  # No placer listens while the solver compiles.
                async for record in client.watch_epochs():
                    self._epochs.append(record.epoch)
                    self._has_epoch.set()
            await asyncio.sleep(_RETRY_INTERVAL)
