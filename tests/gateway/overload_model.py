"""The production controller, shedder and `PipelineInput` in a closed loop with HTTP clients and modelled CPU costs."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.overload import OverloadController
from ridethrough.gateway.shedding import Shedder, has_catching_up_stream
from ridethrough.gateway.streams import StreamTable

SOURCE_COUNT, TICKS_PER_WINDOW, MAX_QUEUED_TICKS = 400, 10, 60
START_NS = 10**18


class ModelInput(PipelineInput):
    graph = SimpleNamespace(window_ms=1000, deadline_ms=1000)

    def __init__(self, values, read_time):
        self.name, self.source_values, self.max_lead_ns = "model", values, 5 * 10**9
        self.read_time_ns = lambda: START_NS + int(read_time() * 1e9)
        self.overload, self.metrics, self.on_shed = OverloadController(0, 0), Mock(), lambda _: None
        self.streams, self._schema = StreamTable(lambda *_: None, self.read_time_ns), Schema()
        self.streams.extend_sources(len(values))

    def get_schema(self):
        return self._schema


def simulate_clients(demands, client_count, shed_cost, assumed_shed_cost=None, seed=0, due_cost=0.6):
    """Return each window's coverage, and the best one that the capacity could carry if shedding cost nothing.

    A demand is the utilization that a window's load needs. A client posts one request at a time, retries a 503 after
    a second, and queues six. `shed_cost` is the cost of a shed reading, as a share of a used one, and `due_cost`
    that of a due reading, as a share of a shed one.
    """
    generator = np.random.default_rng(seed)
    values, loads = (array / array.sum() for array in generator.lognormal(0, [[1.0], [0.8]], (2, SOURCE_COUNT)))
    now, busy_s, shedder, interval_end = 0.0, 0.0, Shedder(), 0.2
    pipeline = ModelInput(values, lambda: now)
    sources = np.array_split(np.arange(SOURCE_COUNT, dtype=np.int32), client_count)
    streams = [pipeline.streams.open_stream(index, 0) for index in range(client_count)]
    ticks, ready_times = np.zeros(client_count, int), np.full(client_count, 1 / TICKS_PER_WINDOW)
    tick_counts = np.zeros((len(demands), SOURCE_COUNT), int)  # on time
    while now < len(demands) + 1:
        client, controller = ready_times.argmin(), pipeline.overload
        if max(now, ready_times[client]) >= interval_end:
            now = max(now, interval_end)
            controller.close_interval(busy_s, now, shedder.admitted_share, not has_catching_up_stream([pipeline]))
            shedder.apply_budget([pipeline], controller.budget, controller.capacity, controller.interval_s)
            interval_end = now + controller.interval_s
            continue
        now, stream, own = max(now, ready_times[client]), streams[client], sources[client]
        if stream.is_shed:
            ready_times[client] = now + 1
            continue
        tick = max(ticks[client], int(now * TICKS_PER_WINDOW) - MAX_QUEUED_TICKS)
        window, is_shed = min(tick // TICKS_PER_WINDOW, len(demands) - 1), pipeline.get_schema().is_shed
        is_due = now > tick // TICKS_PER_WINDOW + 2
        used = own[:0] if is_due else own[~is_shed[own]] if len(is_shed) else own
        cost = shed_cost * loads[own].sum() * (due_cost if is_due else 1) + (1 - shed_cost) * loads[used].sum()
        cost *= demands[window] / TICKS_PER_WINDOW * generator.lognormal(0, 0.15)
        now, busy_s, stream.fixed_cost = now + cost, busy_s + cost, assumed_shed_cost or shed_cost
        timestamp_ns = START_NS + (tick + 1) * 10**9 // TICKS_PER_WINDOW
        pipeline.record_arrival(stream, np.full(int(1000 * loads[own].sum()), timestamp_ns))
        pipeline.streams.record_rows(stream, used, np.full(len(used), timestamp_ns))
        pipeline.streams.reading_counts[used] += (loads[used] * 10**5).astype(int)
        if tick < len(demands) * TICKS_PER_WINDOW and now < window + 1.9:
            tick_counts[window, used] += 1
        ticks[client], ready_times[client] = tick + 1, max(now, (tick + 2) / TICKS_PER_WINDOW)
    order = np.argsort(-values / loads)
    best = np.interp(1 / np.array(demands), loads[order].cumsum(), values[order].cumsum())
    return (tick_counts == TICKS_PER_WINDOW) @ values, best
