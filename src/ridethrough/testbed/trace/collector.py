"""Gathers one host's trace at the end of a run."""

import asyncio
import contextlib
from pathlib import Path
from typing import Self

from ridethrough.testbed.cluster import LocalCluster
from ridethrough.testbed.cpu_usage import HostUsage, measure_memory
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.trace.clock_offsets import ClockSample, measure_clock, serve_time
from ridethrough.testbed.trace.files import TRACE_SUFFIX, HostTrace, read_event_deltas, write_trace


class TraceCollector:
    """As a context manager on a fleet's last host, it serves that host's time on the UDP port `base_port`."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster, self._fleet = cluster, cluster.options.fleet
        self._resources = contextlib.ExitStack()

    def __enter__(self) -> Self:
        if self._fleet is not None and self._fleet.host_index == len(self._fleet.hosts) - 1:
            self._resources.enter_context(serve_time(self._fleet.hosts[-1], self._fleet.base_port))
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    async def save_trace(self, path_stem: Path, usage: HostUsage | None) -> None:
        cluster, host_index = self._cluster, self._cluster.options.host_index
        clock: ClockSample | None = ClockSample(cluster.options.round_trip_ms / 1000, 0.0)
        if self._fleet:
            clock = await measure_clock(self._fleet.hosts[-1], self._fleet.base_port)
        memory_bytes = await asyncio.to_thread(measure_memory, (await cluster.get_process_status()).process_ids)
        nodes = [node for node in cluster.topology.nodes if node.host_index == host_index]
        deltas = read_event_deltas({node.name: cluster.directory.get_event_log_path(node) for node in nodes})
        has_subscriber = any(node.kind is NodeKind.SUBSCRIBER and node.index == 0 for node in nodes)
        trace = HostTrace(host_index, has_subscriber, clock, usage, memory_bytes, deltas)
        write_trace(path_stem.with_suffix(TRACE_SUFFIX), trace)
