"""Waits for a running cluster to be ready for the next step of a start or a rolling restart."""

import asyncio
import time
from collections.abc import Callable

from ridethrough.client.admin import AdminClient
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.status import Status

_POLL_INTERVAL = 0.2
_REPORT_INTERVAL = 5.0
_LISTED_CLUSTER_COUNT = _LISTED_OPERATOR_COUNT = 10


async def wait_until_ready(
    admin: AdminClient,
    timeout: float,
    max_down_placers: int = 0,
    max_down_workers: int = 0,
    report_progress: Callable[[str], None] = lambda _: None,
) -> str | None:
    """Wait until at most `max_down_placers` are not ready and at most `max_down_workers` are absent or silent.

    Return why the placers then refuse admin changes, if they do. They still commit repairs.
    """
    deadline, next_report_time = time.monotonic() + timeout, time.monotonic() + _REPORT_INTERVAL
    while True:
        try:
            status = await _fetch_current_status(admin)
        except RidethroughError as error:
            pending: str | None = str(error)
        else:
            pending = await _describe_pending_work(admin, status, max_down_placers, max_down_workers)
        if not pending:
            return status.change_refusal
        if not time.monotonic() < deadline:
            raise RidethroughError(f"the cluster is not ready after {timeout:g} s: {pending}")
        if time.monotonic() >= next_report_time:
            next_report_time = time.monotonic() + _REPORT_INTERVAL
            report_progress(pending)
        await asyncio.sleep(_POLL_INTERVAL)


async def wait_for_windows(admin: AdminClient, window_count: int) -> None:
    """A restarted gateway covers only the windows that begin after its start.

    Its peer is the only holder of the earlier ones, which late readings can keep open until their deadline.
    """
    pipelines = [await admin.get_pipeline(name) for name in (await admin.get_status()).pipelines]
    durations_ms = [window_count * pipeline.window_ms + pipeline.deadline_ms for pipeline in pipelines]
    await asyncio.sleep(max(durations_ms, default=0) / 1000)


def _list_undrained_gateways(status: Status) -> list[str]:
    """Return the draining gateways that still own shards which another gateway could take."""
    gateways = status.gateways if any(item.state == "up" for item in status.gateways.values()) else {}
    draining = ((name, item) for name, item in gateways.items() if item.state == "draining")
    return [
        name
        for name, item in draining
        if item.first_source_count or item.second_source_count or item.movable_shard_count
    ]


async def wait_for_gateway_drains(admin: AdminClient, timeout: float) -> list[str]:
    """Return the gateways whose shards have not moved within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while (names := _list_undrained_gateways(await admin.get_status())) and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_INTERVAL)
    return names


async def _fetch_current_status(admin: AdminClient) -> Status:
    status = await admin.get_status(checks_changes=True)
    for position, health in enumerate(await admin.get_health(configured_only=True) if status.is_stale else ()):
        if status.is_stale and health and health.is_ready:  # the first answer came from a placer that is cut off
            status = await admin.get_status(position, checks_changes=True)
    return status


async def _describe_pending_work(
    admin: AdminClient, status: Status, max_down_placers: int, max_down_workers: int
) -> str | None:
    readiness = {health.index: health.is_ready for health in await admin.get_health() if health}
    members = [placer.index for placer in status.placers]
    # A placer that is not a member yet may be the replacement of one that is down, so the two count once.
    unready = [index for index in members if not readiness.get(index)]
    unready = max(unready, sorted(readiness.keys() - members), key=len)
    placer_states = [
        f"placer {index} {'is not ready' if index in readiness else 'does not answer'}" for index in unready
    ]
    ready_count = sum(readiness.get(index, False) for index in members)
    if len(placer_states) > max_down_placers or 2 * ready_count <= len(members):
        return ", ".join(placer_states)
    if status.is_stale:
        return "the placers cannot confirm the current epoch"
    if names := _list_undrained_gateways(status):
        return f"shards are moving off the gateways {', '.join(names)}"
    down_counts = {
        name: cluster.worker_count - cluster.workers_up + cluster.unheard_worker_count
        for name, cluster in status.clusters.items()
    }
    if sum(down_counts.values()) <= max_down_workers:
        # Several placers refuse changes even if those workers are merely stopped, which `max_down_workers` permits.
        if status.change_refusal and len(members) == 1:
            return f"the placers refuse changes: {status.change_refusal}"
        names = status.unreplicated_operators[:_LISTED_OPERATOR_COUNT]  # the next host may have their only copy
        return f"operators are loading, or copying their states: {', '.join(names)}" if names else None
    entries = [f"{count} in {name}" for name, count in down_counts.items() if count]
    suffix = ", ..." if len(entries) > _LISTED_CLUSTER_COUNT else ""
    return f"workers are down: {', '.join(entries[:_LISTED_CLUSTER_COUNT])}{suffix}"
