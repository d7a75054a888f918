"""A worker's optional Prometheus endpoint. It imports aiohttp, so import it only if `metrics_listen` is set."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import web
from prometheus_client import Metric

from ridethrough.model.config import Role
from ridethrough.model.epoch import EpochRecord
from ridethrough.transport.http import require_role, serve_http
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.metrics import (
    ProcessMetrics,
    create_family,
    create_gauge,
    create_metrics_response,
    encode_metrics,
)
from ridethrough.worker.core import WorkerCore
from ridethrough.worker.dataflow.assignment import compute_capacity_share
from ridethrough.worker.dataflow.tables.core import TableDataflow

LOOP_SAMPLE_INTERVAL = 0.25


def collect_worker_metrics(record: EpochRecord | None, incarnation: int) -> list[Metric]:
    slot = record.epoch.find_slot(incarnation) if record else None
    operator_count, load, capacity = 0, 0, 0.0
    if record is not None and slot is not None and record.epoch.schedulable[slot]:
        operator_count = sum(
            int((item == slot).sum()) for item in (record.epoch.operator_slots, record.copy_slots) if item is not None
        )
        load = record.compute_slot_loads(slice(slot, slot + 1)).item()
        capacity = compute_capacity_share(record, slot)
    return [
        create_gauge("worker_epoch", "Number of the latest epoch received", record.epoch.number if record else 0),
        create_gauge("worker_is_member", "1 if that epoch includes this process", slot is not None),
        create_gauge("worker_operators", "Operators assigned to this worker", operator_count),
        create_gauge("worker_load", "Demand assigned to this worker, in resource units", load),
        create_gauge("worker_capacity", "This worker's share of its cluster's live capacity", capacity),
    ]


def collect_overload_metrics(tables: TableDataflow) -> list[Metric]:
    counters = {
        "worker_due_frames_total": ("Frames dropped because their window was not open", tables.due_frame_count),
        "worker_evicted_windows_total": ("Windows dropped above the memory limit", tables.evicted_window_count),
    }
    return [create_family(name, description, (), {(): value}) for name, (description, value) in counters.items()]


@contextlib.asynccontextmanager
async def serve_metrics(keychain: Keychain, address: str, core: WorkerCore) -> AsyncIterator[int]:
    """Serve `/metrics` on `address` to readers, and yield the port."""
    config, incarnation, process_metrics = keychain.get_config(), keychain.incarnation, ProcessMetrics()

    async def get_metrics(request: web.Request) -> web.Response:
        families = [*collect_worker_metrics(core.feed.record, incarnation), *collect_overload_metrics(core.tables)]
        return create_metrics_response(encode_metrics([*families, *process_metrics.collect_families()]))

    application = web.Application()
    application.router.add_get("/metrics", require_role(config, Role.READER, get_metrics))
    async with serve_http(application, config, address, keychain.get_config) as port:
        sampler = asyncio.create_task(process_metrics.sample_loop_delay(LOOP_SAMPLE_INTERVAL))
        try:
            yield port
        finally:
            sampler.cancel()
