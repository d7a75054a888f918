"""A linearizable store with the failure modes that `Store` permits. tests/store checks etcd against that contract."""

from collections import Counter

from ridethrough.store.base import StoreUnavailableError, validate_write
from tests.simulation.scheduler import sleep

CALL_TIMEOUT = 2.0
QUORUM_POLL_INTERVAL = 0.05
COMMIT_STEPS = ("put_sent", "put_applied", "swap_sent", "swap_applied", "swap_answered")


class VirtualStore:
    """Each of `members` hosts a replica; with no members the store is external and every placer reaches it."""

    def __init__(self, network, members, observe_swap):
        self.network = network
        self.values = {}
        self.error_rate = self.extra_delay = 0.0
        self.unknown_outcome_count = self.conflict_count = 0
        self.observe_swap = observe_swap
        self.step_triggers = {}  # by commit step: a function that is called once, with the committing host
        self.disconnection_counts = Counter()  # by placer host: the active faults that cut it off from the store
        self._members = members

    def is_available(self, host):
        if self.disconnection_counts[host]:
            return False
        running = [member for member in self._members if member.is_running]
        for leader in running:
            quorum = [member for member in running if self.network.is_connected(leader, member)]
            if 2 * len(quorum) > len(self._members) and any(self.network.is_connected(host, item) for item in quorum):
                return True
        return not self._members

    def report_step(self, step, host):
        if trigger := self.step_triggers.pop(step, None):
            self.network.scheduler.call_later(0, trigger, host)


class StoreClient:
    """The `Store` of one placer."""

    def __init__(self, store, host):
        self._store = store
        self._host = host

    async def get(self, key):
        return await self._call_store("get", lambda: self._store.values.get(key))

    async def list_keys(self, prefix):
        return await self._call_store("list", lambda: sorted(k for k in self._store.values if k.startswith(prefix)))

    async def put(self, key, value):
        validate_write(key, value)
        await self.put_all({key: value})

    async def put_all(self, values):
        await self._call_store("put", lambda: self._store.values.update(values))

    async def compare_and_swap(self, key, expected, value, puts=None, deletes=(), guards=None):
        def swap_value():
            values = self._store.values
            if all(values.get(name) == held for name, held in {key: expected, **(guards or {})}.items()):
                values.update({key: value, **(puts or {})})
                for deleted_key in deletes:
                    values.pop(deleted_key, None)
                if key == "head":
                    self._store.observe_swap(values)
            else:
                self._store.conflict_count += 1
            return values.get(key)

        validate_write(key, value, puts, deletes)
        return await self._call_store("swap", swap_value)

    async def _call_store(self, name, operation):
        def apply_operation():
            results.append(operation())
            store.report_step(f"{name}_applied", self._host)

        def apply_late(values):
            if store.values is values:  # a restore replaces the processes that held the request
                apply_operation()

        store, scheduler, results = self._store, self._store.network.scheduler, []
        generator, deadline = scheduler.random, scheduler.time + CALL_TIMEOUT
        while not store.is_available(self._host):
            if scheduler.time >= deadline:
                raise StoreUnavailableError("the store has no quorum")
            await sleep(QUORUM_POLL_INTERVAL)
        store.report_step(f"{name}_sent", self._host)
        delay = (store.network.latency + store.extra_delay) * generator.uniform(0.5, 1.5)
        if generator.random() < store.error_rate * (1 if name == "swap" else 0.3):
            store.unknown_outcome_count += name == "swap"
            timeout = delay + generator.uniform(0, 0.2)
            outcome = generator.choice(("lost", "applied", "applied late"))
            if outcome != "lost":
                late_delay = timeout + generator.expovariate(3)
                if outcome == "applied":
                    scheduler.call_later(delay, apply_operation)
                else:
                    scheduler.call_later(late_delay, apply_late, store.values)
            await sleep(timeout)
            raise StoreUnavailableError("the store did not answer")
        scheduler.call_later(delay, apply_operation)
        await sleep(2 * delay)
        store.report_step(f"{name}_answered", self._host)
        return results[0]
