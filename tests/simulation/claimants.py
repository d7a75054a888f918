"""Producers that a test drives call by call, in a simulated cluster."""

import contextlib
from functools import partial

import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.producer.source_state import SourceState
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.config import Role
from ridethrough.model.epoch import CauseKind
from tests.simulation import runner, workload
from tests.simulation.cluster import VirtualCluster
from tests.simulation.monitor import Monitor
from tests.simulation.schedule import Schedule
from tests.simulation.scheduler import Host, Scheduler

PIPELINE = workload.MAIN_PIPELINE
SECOND = 10**9


class Claimant:
    """Times are seconds since the start of window 0 of `fixture`."""

    def __init__(self, fixture, host):
        self.host, self.core = host, host.process.node
        self._fixture = fixture

    def send(self, sources, time=None, value=1.0, input=None):
        """Wait as `Producer.send` does, unless there is an `input`."""
        sources = np.array(sources)
        while input is None and not self.call(self.core.claim_sources, sources):
            self._fixture.run_for(0.005)
        timestamps = np.full(len(sources), self._fixture.convert_time(time))
        return self.call(self.core.add_readings, sources, 0, timestamps, np.full(len(sources), value), input=input)

    def set_watermark(self, time, sources=range(6), input=None):
        self.call(self.core.set_watermark, self._fixture.convert_time(time), np.array(sources), input=input)

    def get_states(self, sources, input=None):
        return [SourceState(state) for state in self.call(self.core.get_source_states, np.array(sources), input=input)]

    def close(self, keeps_sources=False):
        self.call(self.core.flush_windows)
        self._fixture.run_for(0.02)
        self.call(self.core.claims.release_sources, keeps_sources)
        self._fixture.wait_until(lambda: self.core.claims.is_release_acknowledged)
        self.crash()

    def crash(self, loses_power=False):
        self._fixture.network.crash_process(self.host, loses_power)

    def call(self, method, *arguments, **options):
        process = self.host.process
        process.request_wake(self._fixture.scheduler.time)
        return method(*arguments, process.read_clock(), **options)


class ClaimFixture(VirtualCluster):
    """Has the sources 0 to 5, windows of 1 s and a deadline of 1 s."""

    def start_cluster(self):
        for host in (*self.placers, *self.workers):
            self.network.start_process(host)
        self.wait_until(lambda: self.find_control_plane_defect() is None)
        self.deploy_version(0)
        host = Host(
            "subscriber", Role.READER, lambda _, network: SubscriberCore(self.placer_addresses, PIPELINE, network)
        )
        self.network.start_process(host)
        self._results = host.process.node.add_subscription("root", 1.0).results
        self.run_for(2.0)
        self._origin = int(self.scheduler.wall_time) + 1
        self.run_until(-0.001)

    def deploy_version(self, version):
        self.administrator.deploy_pipeline(workload.build_main_pipeline(self.schedule, version))
        self.wait_until(lambda: self.find_control_plane_defect() is None)

    def open_producer(self, **options):
        create_core = partial(ProducerCore, self.placer_addresses, PIPELINE, allowed_lateness_ms=0, **options)
        host = Host(f"producer-{next(self.scheduler.sequence)}", Role.PRODUCER, lambda _, net: create_core(network=net))
        self.network.start_process(host)
        self.wait_until(lambda: host.process.node.view is not None)
        self.run_for(0.03)
        return Claimant(self, host)

    def convert_time(self, time):
        return (
            int(self.scheduler.wall_time * 1000) * 10**6
            if time is None
            else self._origin * SECOND + round(time * SECOND)
        )

    def run_for(self, duration):
        self.scheduler.run_for(duration)

    def run_until(self, time):
        duration = self._origin + time - self.scheduler.wall_time
        assert duration >= 0
        self.run_for(duration)

    def wait_until(self, condition, timeout=20.0):
        end_time = self.scheduler.time + timeout
        while not condition():
            assert self.scheduler.time < end_time, "\n".join(self.monitor.trace)
            self.run_for(0.005)

    def list_routes(self, claimant, hosts):
        return [route for host in hosts for route in ((claimant.host, host), (host, claimant.host))]

    def get_result(self, window):
        """Return the covered sources' names and the sum of their readings, once `window` is due."""
        self.run_for(max(self._origin + window + 2.0 - self.scheduler.wall_time, 0))
        result = next((item for item in self._results if item.window_start_ms == (self._origin + window) * 1000), None)
        if result is None:
            return [], 0.0
        names = (result.source_names[index] for index in result.covered)
        return sorted(map(workload.get_source_number, names)), result.metrics["value"].sum

    def get_ownership(self):
        return self.monitor.head.find_ownership(PIPELINE)

    def list_owned_sources(self, claimant):
        return list(self.get_ownership().find_sources(claimant.core.owner))

    def count_ownership_epochs(self):
        return sum(epoch.cause_kind is CauseKind.OWNERSHIP for epoch in self.monitor.epochs.values())


@contextlib.contextmanager
def run_cluster(seed=0, **fields):
    scheduler = Scheduler(seed)
    monitor = Monitor(scheduler)
    fixture = ClaimFixture(Schedule(seed, window_ms=1000, deadline_ms=1000, **fields), scheduler, monitor)
    with runner._capture_logs(monitor), runner._replace_timed_search(scheduler.random):
        try:
            fixture.start_cluster()
            yield fixture
        finally:
            for host in fixture.network.hosts.values():
                if host.process:
                    host.stop_process()
    assert not monitor.violations, "\n".join(monitor.trace)
