"""Injects faults. Each action is a generator: it applies the fault, yields how long to wait, and then reverses it."""

from collections import Counter
from itertools import permutations, product

from msgspec.structs import replace

from ridethrough.placer.api import requests
from ridethrough.testbed.history.assignments import find_assigned_workers, get_first_number
from ridethrough.testbed.history.records import FaultApplied
from tests.simulation import workload
from tests.simulation.link_faults import PARTIAL_PARTITIONS, list_domain_hosts, list_partition_routes
from tests.simulation.store import COMMIT_STEPS

TARGET_WEIGHTS = {
    "worker": 4,
    "cluster": 2,
    "domain": 3,
    "leader": 2,
    "minority": 1,
    "placers": 1,
    "client": 1,
    "any": 1,
}
# The output, whether its worker in the standby epoch is meant, and whether that worker's whole domain is selected.
OUTPUT_TARGETS = {
    "root": ("root", False, False),
    "root_domain": ("root", False, True),
    "standby_root_domain": ("root", True, True),
    "classifier_domain": ("classifier", False, True),
}
REPAIR_POLL_INTERVAL = 0.05
STOP_POLL_INTERVAL = 0.01
MAX_REPAIR_WAIT = 20.0  # above the checker's limit, so that a missing repair is reported
WORKERLESS_DURATION = 9.0  # exceeds the start-up grace period plus the delay for a mass failure


class FaultInjector:
    def __init__(self, cluster):
        self.active_count = 0
        self.counts = Counter()
        self._cluster = cluster
        self._network, self._monitor, self._administrator = cluster.network, cluster.monitor, cluster.administrator
        self._scheduler, self._random = cluster.scheduler, cluster.scheduler.random
        self._impairments = Counter()  # by placer: the active faults that exclude it from a working majority

    def schedule_fault(self, fault):
        self.counts[fault.action] += 1
        self._start_action(fault.action, getattr(self, fault.action)(fault.duration, fault.target), fault.start_time)

    def select_hosts(self, target):
        """`target` is a list of hosts, `producers`, a key of OUTPUT_TARGETS or TARGET_WEIGHTS, or None to draw one."""
        if isinstance(target, list):
            return target
        if target in OUTPUT_TARGETS:
            return self._select_output_hosts(*OUTPUT_TARGETS[target])
        cluster, generator = self._cluster, self._random
        domain = generator.choice(list(cluster.hosts_by_cluster.values()))
        hosts = {
            "worker": [generator.choice(cluster.workers)],
            "cluster": [host for host in domain if host in cluster.workers],
            "domain": domain,
            "leader": cluster.list_leaders()[:1] or cluster.placers[:1],
            "minority": generator.sample(cluster.placers, len(cluster.placers) // 2),
            "placers": cluster.placers,
            "client": [generator.choice(cluster.producers + cluster.subscribers)],
            "producers": generator.sample(cluster.producers, min(generator.choice((1, 1, 2)), len(cluster.producers))),
            "any": [host for host in self._network.hosts.values() if generator.random() < 0.4],
        }[target or generator.choices(list(TARGET_WEIGHTS), list(TARGET_WEIGHTS.values()))[0]]
        self._monitor.trace_event(f"selected {', '.join(host.name for host in hosts)}")
        return hosts

    def kill_hosts(self, duration, target, loses_power=False):
        hosts = self.select_hosts(target)
        for host in hosts:
            host.crash_count += 1
            if host.process is not None:
                self._network.crash_process(host, loses_power)
        yield from self._wait_for_repair(duration, hosts)
        for host in hosts:
            host.crash_count -= 1
            if not host.crash_count:
                self._network.start_process(host)

    def cut_power(self, duration, target):
        return self.kill_hosts(duration, target, loses_power=True)

    def restart_producer(self, duration, target):
        return self.kill_hosts(duration / 10, [self._random.choice(self._cluster.producers)])

    def stop_producer(self, duration, target):
        """Close a producer or stop a gateway, which releases its sources or moves its shards."""
        host, stopped = self._random.choice(self._cluster.producers), []

        async def stop_process():
            await process.node.stop_gracefully()
            stopped.append(process)

        if (process := host.process) is not None:
            process.start_task(stop_process())
            while process.is_alive and not stopped:
                yield STOP_POLL_INTERVAL
        yield from self.kill_hosts(duration / 10, [host])

    def stop_worker(self, duration, target):
        (host,) = self.select_hosts("worker")
        if host.process is not None:
            host.process.call_later(0, host.process.node.leave_cluster)
        yield min(duration, 0.5)
        yield from self.kill_hosts(duration / 10, [host])

    def pause_hosts(self, duration, target):
        hosts = self.select_hosts(target)
        for host in hosts:
            host.pause_count += 1
        yield from self._wait_for_repair(duration, hosts)
        for host in hosts:
            host.pause_count -= 1
            if host.is_running:
                if self._random.random() < 0.5:  # the timer fires before the sockets are read
                    host.process.node.advance(host.process.read_clock())
                host.process.request_wake(self._scheduler.time)

    def slow_hosts(self, duration, target):
        hosts = self.select_hosts(target)
        final_delays = [self._random.uniform(0.02, 0.2) for _ in hosts]
        step_count = self._random.choice((1, 1 + int(duration)))  # a long fault is abrupt or worsens gradually
        for step in range(1, step_count + 1):
            for host, final_delay in zip(hosts, final_delays, strict=True):
                host.wake_delay = final_delay * min(2 * step / step_count, 1)
            yield from self._impair_placers(duration / step_count, hosts)
        for host in hosts:
            host.wake_delay = 0.0

    def shift_clocks(self, duration, target):
        hosts = self.select_hosts(target)
        for host in hosts:
            host.clock_offset = self._random.choice((0.3, 1.0, 3.0, 3600.0)) * self._random.uniform(-1, 1)
            self._monitor.trace_event(f"{host.name} has clock offset {host.clock_offset:.3f}")
        yield duration
        for host in hosts:
            host.clock_offset = self._random.uniform(-0.02, 0.02)

    def isolate_hosts(self, duration, target):
        """Partition the network in two. The side without a placer majority counts as down."""
        hosts = self.select_hosts(target)
        others = self._list_other_hosts(hosts)
        if 2 * sum(host in hosts for host in self._cluster.placers) > len(self._cluster.placers):
            hosts, others = others, hosts
        routes = [*product(hosts, others), *product(others, hosts)]
        self._network.block_routes(routes)
        for host in hosts:
            host.isolation_count += 1
        yield from self._wait_for_repair(duration, hosts)
        for host in hosts:
            host.isolation_count -= 1
        self._network.unblock_routes(routes)

    def cut_one_way(self, duration, target):
        hosts = self.select_hosts(target)
        sides = self._random.sample([hosts, self._list_other_hosts(hosts)], 2)
        yield from self._block_routes(duration, list(product(*sides)), hosts)

    def cut_routes(self, duration, target):
        """Block a partial partition: random routes, a worker's data links, or the leader's links to the workers."""
        cluster, kind = self._cluster, target or self._random.choice(("any", "worker", "leader"))
        if kind == "any":
            routes = [route for route in permutations(self._network.hosts.values(), 2) if self._random.random() < 0.15]
            impaired = self._list_separated_placers(routes)
        else:
            impaired = self.select_hosts(kind)
            others = [host for host in self._list_other_hosts(impaired) if host not in cluster.placers]
            routes = [*product(impaired, others), *product(others, impaired)]
        yield from self._block_routes(duration, routes, impaired)

    def cut_domain(self, duration, target):
        """Separate one domain from another, from the producers or from the subscribers."""
        routes = self.draw_partition_routes(target)
        yield from self._block_routes(duration, routes, self._list_separated_placers(routes))

    def lose_packets(self, duration, target):
        routes = self.draw_partition_routes(target)
        self._network.loss_rates |= dict.fromkeys(routes, self._random.choice((0.01, 0.1, 0.3)))
        yield from self._impair_placers(duration, self._list_separated_placers(routes))
        for route in routes:
            self._network.loss_rates.pop(route, None)

    def draw_partition_routes(self, kind):
        domains = self._random.sample(list_domain_hosts(self._cluster), 2)
        kind = kind or self._random.choice(PARTIAL_PARTITIONS)
        self._monitor.trace_event(f"selected {kind}: the domains of {domains[0][0].name} and {domains[1][0].name}")
        return list_partition_routes(self._cluster, kind, *domains)

    def depose_leader(self, duration, target):
        """Cut the leader off with a worker and a producer, and send an update to each side."""
        (leader,) = self.select_hosts("leader")
        self._deploy_random_version(leader)
        self._deploy_random_version()
        yield from self.isolate_hosts(duration, [leader, *self.select_hosts("worker"), self._cluster.producers[0]])

    def interrupt_commit(self, duration, target):
        """Fail the largest minority of placers, with the committer among them, at one step of a commit."""

        def fail_placers(committer):
            others = [host for host in self._cluster.placers if host is not committer]
            hosts = [committer, *self._random.sample(others, max(len(others) // 2 - 1, 0))]
            actions = ("kill_hosts", "cut_power", *(() if target else ("pause_hosts", "isolate_hosts")))
            action = self._random.choice(actions)
            self.counts[f"interrupted at {step}"] += 1
            self._monitor.trace_event(f"{step}: selected {', '.join(host.name for host in hosts)}")
            self._start_action(action, getattr(self, action)(duration, hosts))

        step, triggers = target or self._random.choice(COMMIT_STEPS), self._cluster.store.step_triggers
        triggers[step] = fail_placers
        self._cause_commit(duration, needs_blobs=step.startswith("put"))
        yield max(duration, 0.3)
        triggers.pop(step, None)

    def reset_links(self, duration, target):
        for _ in range(3):
            for link in self._sample_links():
                link.abort_connection()
            yield duration / 3

    def stall_links(self, duration, target):
        for link in self._sample_links():
            link.stall_output(self._random.uniform(0, duration))
        yield from self._impair_placers(duration, self._cluster.placers)

    def disorder_messages(self, duration, target):
        """Break the `Link` contract. Only safety must hold, until the affected links are reset at the end."""
        self._network.disorder_rate = self._random.choice((0.02, 0.1, 0.4))
        yield from self._impair_placers(duration, self._cluster.placers)
        self._network.disorder_rate = 0.0
        while self._network.disordered_links:
            self._network.disordered_links.popitem()[0].abort_connection()

    def fail_store_calls(self, duration, target):
        self._cluster.store.error_rate = self._random.choice((0.5, 1.0))
        self._cause_commit(duration)
        yield from self._impair_placers(duration, self._cluster.placers)
        self._cluster.store.error_rate = 0.0

    def disconnect_store(self, duration, target):
        """The placers that are first in line to lead lose the store, but keep their other links."""
        hosts = self._cluster.placers[: len(self._cluster.placers) // 2]
        self._cluster.store.disconnection_counts.update(hosts)
        self._cause_commit(duration)
        yield from self._impair_placers(duration, hosts)
        self._cluster.store.disconnection_counts.subtract(hosts)

    def slow_store(self, duration, target):
        self._cluster.store.extra_delay = self._random.uniform(0.02, 0.2)
        yield duration
        self._cluster.store.extra_delay = 0.0

    def update_pipeline(self, duration, target):
        self._deploy_random_version()
        yield duration
        if self._random.random() < 0.5:
            self._administrator.deploy_pipeline(workload.build_main_pipeline(self._cluster.schedule, 0))

    def toggle_pipeline(self, duration, target):
        self._administrator.deploy_pipeline(workload.build_second_pipeline(self._cluster.schedule))
        self._cluster.start_clients(workload.SECOND_PIPELINE)
        yield duration
        if name := self._random.choice((None, workload.MAIN_PIPELINE, workload.SECOND_PIPELINE)):
            self._administrator.submit_request(requests.create_undeploy_request(name))
        if name == workload.MAIN_PIPELINE:  # it returns with another operator offset
            yield 0.15
            self._deploy_random_version()

    def drain_target(self, duration, target):
        name = self._random.choice(self._cluster.workers).name
        target = self._random.choice((f"worker:{name}", name.partition("/")[0], "power-0"))
        self._administrator.submit_request(requests.create_drain_request(target))
        yield duration
        self._administrator.submit_request(requests.create_undrain_request(target))

    def change_inventory(self, duration, target):
        """Reorder the clusters, and remove or resize one."""
        inventory = self._cluster.inventory
        first, *others = self._random.sample(inventory.clusters, len(inventory.clusters))
        changed = self._random.choice(
            (
                [],
                [replace(first, capacity=first.capacity // 2)],
                [replace(first, machines=first.machines + 1)],
                [replace(first, machines=max(first.machines - 1, 1))],
            )
        )
        clusters = (*changed, *others)
        if clusters == inventory.clusters:  # the draws changed nothing
            clusters = clusters[::-1]
        self._administrator.apply_inventory(replace(inventory, clusters=clusters))
        yield duration
        self._administrator.apply_inventory(inventory)

    def restore_backup(self, duration, target):
        """Replace the store with an earlier state, usually while every placer is stopped. Then cause a commit."""
        cluster, monitor = self._cluster, self._monitor
        if stops_placers := target == "placers" or self._random.random() < 0.7:
            yield from self.kill_hosts(duration, "placers")
        backup = dict(self._random.choice(monitor.backups[1:]))  # the first epoch names no worker to ask
        monitor.trace_event(f"restored the backup of epoch {int(backup['head'][:20])}")
        monitor.is_restored = True
        # Replacing the store's contents shows only to a process with a later epoch. The procedure needs none.
        if stops_placers and all(host.process.node.feed.number < monitor.head.number for host in cluster.workers):
            self.counts["restores_from_file"] += 1
            cluster.restore_from_file(backup)
        else:
            cluster.store.values = backup
        if stops_placers and self._random.random() < 0.25:
            self.counts["restores_without_workers"] += 1
            routes = [*product(cluster.placers, cluster.workers), *product(cluster.workers, cluster.placers)]
            yield from self._block_routes(WORKERLESS_DURATION, routes, cluster.placers)
        self._cause_commit(duration)

    def _select_output_hosts(self, output, is_standby, is_domain):
        """An output that is shed or not deployed has no worker, so a random one stands in."""
        commit = self._monitor.head
        name = self._monitor.find_output_worker(output, get_first_number(commit) if is_standby else commit.number)
        hosts = [self._network.hosts.get(name) or self._random.choice(self._cluster.workers)]
        if is_domain:
            hosts = next(domain for domain in list_domain_hosts(self._cluster) if hosts[0] in domain)
        self._monitor.trace_event(f"selected {', '.join(host.name for host in hosts)}")
        return hosts

    def _start_action(self, name, steps, delay=0.0):
        def resume_action(is_reversal):
            wait_time = next(steps, None)
            self._record_state(name, is_reversal)
            if wait_time is None or not is_reversal:
                self._monitor.trace_event(f"{name} {'ended' if is_reversal else 'started'}")
            if wait_time is None:
                self.active_count -= 1
            else:
                self._scheduler.call_later(wait_time, resume_action, True)

        self.active_count += 1
        self._scheduler.call_later(delay, resume_action, False)

    def _record_state(self, action, is_reversal):
        cluster, time = self._cluster, self._scheduler.wall_time
        workers = tuple(host.name for host in cluster.workers if host.is_down)
        placers = tuple(index for index, host in enumerate(cluster.placers) if host.is_down or self._impairments[host])
        self._monitor.history.append(FaultApplied(time, action, f"at {time:.3f}", is_reversal, workers, placers))

    def _wait_for_repair(self, duration, hosts):
        """Extend half of the outages until their repair, which tests the commit limit without simulating 10 s."""
        yield duration
        cluster, deadline = self._cluster, self._scheduler.time + self._random.choice((0, MAX_REPAIR_WAIT))
        while (
            self._scheduler.time < deadline
            and 2 * sum(host.is_down for host in cluster.placers) < len(cluster.placers)
            and not all(host.is_down for host in cluster.workers)
            and not {host.name for host in hosts}.isdisjoint(find_assigned_workers(self._monitor.head))
        ):
            yield REPAIR_POLL_INTERVAL

    def _impair_placers(self, duration, hosts):
        self._impairments.update(hosts)
        yield duration
        self._impairments.subtract(hosts)

    def _block_routes(self, duration, routes, impaired_hosts):
        self._network.block_routes(routes)
        yield from self._impair_placers(duration, impaired_hosts)
        self._network.unblock_routes(routes)

    def _cause_commit(self, duration, needs_blobs=False):
        if needs_blobs or self._random.random() < 0.5:
            self._deploy_random_version()
        else:
            self._start_action("kill_hosts", self.kill_hosts(duration, "worker"))

    def _deploy_random_version(self, host=None):
        version = self._random.randrange(1, workload.VERSION_COUNT)
        self._monitor.trace_event(f"deploying version {version}")
        self._administrator.deploy_pipeline(workload.build_main_pipeline(self._cluster.schedule, version), host)

    def _list_separated_placers(self, routes):
        return [host for route in routes if set(route) <= set(self._cluster.placers) for host in route]

    def _list_other_hosts(self, hosts):
        return [host for host in self._network.hosts.values() if host not in hosts]

    def _sample_links(self):
        share = self._random.choice((0.05, 0.2, 0.6))
        return [link for link in self._network.list_links() if self._random.random() < share]
