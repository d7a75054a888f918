"""The virtual clock, and processes that run a production core on it."""

import heapq
import itertools
import math
import random
import types

from ridethrough.transport.clock import FleetClock
from ridethrough.transport.node import Instant

START_WALL_TIME = 1_800_000_000.0


class Scheduler:
    """Holds the true time and the only random number generator. Events of equal time run in insertion order."""

    def __init__(self, seed):
        self.time = 0.0
        self.random = random.Random(f"events {seed}")
        self.sequence = itertools.count()
        self._events = []

    @property
    def wall_time(self):
        return START_WALL_TIME + self.time

    def call_at(self, time, function, *arguments):
        heapq.heappush(self._events, (time, next(self.sequence), function, arguments))

    def call_later(self, delay, function, *arguments):
        self.call_at(self.time + delay, function, *arguments)

    def run_for(self, duration):
        events, end_time = self._events, self.time + duration
        while events and events[0][0] <= end_time:
            self.time, _, function, arguments = heapq.heappop(events)
            function(*arguments)
        self.time = end_time


@types.coroutine
def sleep(delay):
    """Suspend a coroutine that was started with `Process.start_task`."""
    yield delay


class Future:
    """Like `asyncio.Future`, for a coroutine that was started with `Process.start_task`."""

    def __init__(self):
        self.on_done = lambda: None
        self._results = []

    def __await__(self):
        if not self._results:
            yield self
        return self.result()

    def done(self):
        return bool(self._results)

    def result(self):
        return self._results[0]

    def set_result(self, result):
        self._results.append(result)
        self.on_done()


# Replaces the module in production code that only sleeps and awaits futures.
VIRTUAL_ASYNCIO = types.SimpleNamespace(
    sleep=sleep, shield=lambda future: future, get_running_loop=lambda: types.SimpleNamespace(create_future=Future)
)


class Process:
    """One incarnation of a node. It drives `node` as `TcpNetwork` does, and is the placer's `Runtime`.

    It wakes at most once per `quantum`, handles every event that has arrived, and then calls `node.advance`. Each
    message that it receives or sends occupies it for `event_cost` seconds, which delays its output and its next wake.
    """

    def __init__(self, scheduler, host, quantum, event_cost=0.0):
        self.host = host
        self.node = self.synchronized_node = self.check_refusals = None
        self.clock = FleetClock()
        self.links = {}  # the open ones, as an ordered set
        self.is_alive, self.stop_time = True, math.inf  # the true wall time
        self._scheduler = scheduler
        self.set_quantum(quantum)
        self._monotonic_offset = scheduler.random.uniform(0, 1000)
        self._inbox = []
        self.event_cost, self.busy_time = event_cost, 0.0
        self._wake_time = math.inf
        self.request_wake(scheduler.time)

    def set_quantum(self, quantum):
        self._quantum, self._phase = quantum, self._scheduler.random.random() * quantum

    def charge_event(self):
        """Return the time at which the process has finished one more message."""
        self.busy_time = max(self.busy_time, self._scheduler.time) + self.event_cost
        return self.busy_time

    def mark_stopped(self):
        self.is_alive, self.stop_time = False, self._scheduler.wall_time

    def read_clock(self):
        return self.clock.convert_time(self.read_host_clock())

    def read_host_clock(self):
        time = self._scheduler.time
        return Instant(time + self._monotonic_offset, START_WALL_TIME + time + self.host.clock_offset)

    def deliver_event(self, time, link, payload):
        """Queue a message that arrives on `link`, or a function to call if `link` is None."""
        heapq.heappush(self._inbox, (time, next(self._scheduler.sequence), link, payload))
        if time < self._wake_time - self._quantum:
            self.request_wake(time)

    def call_later(self, delay, function):
        self.deliver_event(self._scheduler.time + delay, None, function)

    def start_task(self, coroutine):
        def resume_task():
            try:
                awaited = coroutine.send(None)
            except StopIteration:
                del self.host.tasks[coroutine]
                return
            if isinstance(awaited, Future):
                awaited.on_done = lambda: self.call_later(0, resume_task)
            else:
                self.call_later(awaited, resume_task)

        self.host.tasks[coroutine] = None
        self.call_later(0, resume_task)

    async def compute(self, function):
        generator = self._scheduler.random
        await sleep(generator.uniform(0.02, 0.15) if generator.random() < 0.02 else generator.uniform(0, 0.002))
        return function()

    compute_urgently = compute

    async def sleep(self, seconds):
        await sleep(seconds)

    def request_wake(self, time):
        time = max(time, self.busy_time)
        time += (self._phase - time) % self._quantum + self.host.wake_delay
        if time < self._wake_time - 1e-9:
            self._wake_time = time
            self._scheduler.call_at(time, self._handle_wake)

    def _handle_wake(self):
        time = self._scheduler.time
        if time != self._wake_time or not self.is_alive:
            return
        if self.host.pause_count:
            self._wake_time = math.inf
            return
        inbox, node, now = self._inbox, self.synchronized_node, self.read_host_clock()
        while inbox and inbox[0][0] <= time:
            arrival_time, _, link, payload = heapq.heappop(inbox)
            if link is None:
                payload()
            elif arrival_time <= link.cutoff_time:
                self.charge_event()
                node.handle_message(link, payload, now)
        next_time = node.advance(now) - self._monotonic_offset + 1e-6
        self._wake_time = math.inf
        if inbox and inbox[0][0] < next_time:
            next_time = inbox[0][0]
        if next_time < math.inf:
            self.request_wake(max(next_time, time + 1e-6))


class Host:
    """A machine that runs one process at a time. Its faults outlast a restart."""

    def __init__(self, name, role, create_node):
        self.name = name
        self.role = role
        self.create_node = create_node  # takes the process and its `Network`
        self.address = f"{name}:1"
        self.process = None
        self.tasks = {}
        self.clock_offset = self.wake_delay = 0.0
        self.crash_count = self.pause_count = self.isolation_count = 0  # of the active faults
        self.has_power = True

    @property
    def is_gateway(self):
        return self.name.startswith("gateway")

    @property
    def is_running(self):
        return self.process is not None and not self.pause_count

    @property
    def is_down(self):
        return not self.is_running or self.isolation_count > 0

    def stop_process(self):
        self.process.mark_stopped()
        self.process = None
        while self.tasks:
            self.tasks.popitem()[0].close()
