"""The parent of one host's testbed processes: a single-threaded fork server and fault injector.

Workers are forked after the imports, so each starts in milliseconds and shares most of its memory. Every child dies
with the supervisor. Unless it is detached, the supervisor exits when its standard input closes.
"""

import contextlib
import gc
import os
import select
import shutil
import signal
import socket
import statistics
import sys
import time
from functools import partial

import msgspec

from ridethrough.model.errors import RidethroughError
from ridethrough.model.scenario import REVERSALS, Action, Disk
from ridethrough.testbed.faults.table import FaultState, Partition
from ridethrough.testbed.hosting.control import ActionRequest, DataDirectory, LaunchRequest, Lifetime, Reply, Request
from ridethrough.testbed.hosting.nodes import NodeRunner
from ridethrough.testbed.hosting.processes import ProcessTable
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.tls import initialize_libraries
from ridethrough.worker.dataflow.tables.kernel_loading import load_kernels

_REAP_INTERVAL = 0.2
_READ_TIMEOUT = 5.0
_GRACEFUL_STOP_TIMEOUT = 10.0
_SIGNALS = {
    # SIGKILL follows. A dying process takes milliseconds of CPU time, which would delay the signals to the others.
    Action.CRASH: signal.SIGSTOP,
    Action.PAUSE: signal.SIGSTOP,
    Action.RESUME: signal.SIGCONT,
    Action.STOP: signal.SIGTERM,
}


class Supervisor:
    def __init__(self, directory: DataDirectory) -> None:
        self.processes = ProcessTable()
        self._directory = directory
        self._runner = NodeRunner(directory)
        host_index = self._runner.config.host_index
        self._nodes = {node.id: node for node in self._runner.topology.nodes if node.host_index == host_index}
        self._state = FaultState()
        self._faulted_nodes: dict[tuple[Action, str], frozenset[int]] = {}  # by reversal and target

    def start_nodes(self) -> None:
        # The first signature initializes 1.3 MB of OpenSSL's tables, which the children then share.
        Keychain(self._runner.config.worker_template).sign_payload("", b"")
        initialize_libraries(self._runner.config.worker_template)
        load_kernels()
        gc.collect()
        gc.freeze()  # A collection in a child would otherwise copy every page that holds an object header.
        if self._runner.etcd_routes:
            log_path = self._directory.logs_path / "etcd-proxy.log"
            self.processes.start_process("etcd-proxy", log_path, self._runner.run_etcd_proxy)
        for node in self._nodes.values():
            self._start_node(node)

    def serve_connection(self, connection: socket.socket) -> None:
        self.processes.private_sockets.add(connection)
        connection.settimeout(_READ_TIMEOUT)
        with connection, contextlib.suppress(OSError, msgspec.DecodeError):
            with connection.makefile("rb") as stream:
                request = msgspec.json.decode(stream.readline(), type=Request)
            try:
                reply = self._handle_request(request)
            except (RidethroughError, OSError) as error:
                reply = Reply(error=str(error))
            connection.sendall(msgspec.json.encode(reply))
            connection.shutdown(socket.SHUT_WR)
        self.processes.private_sockets.discard(connection)

    def _handle_request(self, request: Request) -> Reply:
        if isinstance(request, ActionRequest):
            return self._apply_action(request)
        if isinstance(request, LaunchRequest):
            self._runner.launches[request.node_id] = request
            self._start_node(self._nodes[request.node_id])
            return Reply()
        self.processes.reap_exited()
        process_ids = self.processes.process_ids
        workers = [node for node in self._nodes.values() if node.kind is NodeKind.WORKER and node.name in process_ids]
        incarnations = frozenset(self._runner.incarnations[node.id] for node in workers)
        return Reply(process_ids=process_ids, incarnations=incarnations, exits=self.processes.exits)

    def _apply_action(self, request: ActionRequest) -> Reply:
        event, action = request.event, request.event.action
        groups = self._track_targets(request)
        node_ids = frozenset[int]().union(*groups.values())
        nodes = [self._nodes[node_id] for node_id in sorted(node_ids) if node_id in self._nodes]
        names = [node.name for node in nodes]
        time.sleep(max(request.not_before - time.time(), 0))
        start_time = time.time()
        if action in _SIGNALS:
            self.processes.send_signal(names, _SIGNALS[action])
        elif action is Action.RESTART:
            self._restart_nodes(nodes, event.disk)
        elif action is Action.SNAPSHOT:
            self._snapshot_disks([node for node in nodes if node.kind is NodeKind.PLACER])
        else:
            self._update_faults(request, groups, node_ids)
        if action in (Action.LIMIT_CPU, Action.RESET):
            self.processes.set_affinity(names, sorted(os.sched_getaffinity(0))[: event.cpu_count])
        end_time = time.time()
        if action is Action.CRASH:
            self.processes.send_signal(names, signal.SIGKILL)
        elif action is Action.STOP:
            self.processes.send_signal(names, signal.SIGCONT)
        placer_ids = [placer.id for placer in self._runner.topology.list_nodes(NodeKind.PLACER)]
        return Reply(start_time, end_time, node_ids, self._list_down_nodes(), self._state.list_cut_links(placer_ids))

    def _list_down_nodes(self) -> list[int]:
        placers = self._runner.topology.list_nodes(NodeKind.PLACER)
        majority_side = statistics.mode(self._state.find_side(placer.id) for placer in placers)
        return [
            node.id
            for node in self._nodes.values()
            if not self.processes.is_active(node.name) or self._state.find_side(node.id) != majority_side
        ]

    def _track_targets(self, request: ActionRequest) -> dict[str, frozenset[int]]:
        """Return the nodes of each target. A reversed dynamic target has the nodes that were faulted under its name."""
        action, groups = request.event.action, dict(request.groups)
        for target in request.event.all_targets:
            groups.setdefault(target, self._faulted_nodes.pop((action, target), frozenset()))
            if action in REVERSALS:
                key = (REVERSALS[action], target)
                self._faulted_nodes[key] = self._faulted_nodes.get(key, frozenset()) | groups[target]
        return groups

    def _update_faults(
        self, request: ActionRequest, groups: dict[str, frozenset[int]], node_ids: frozenset[int]
    ) -> None:
        event, state = request.event, self._state
        if event.action is Action.PARTITION:
            state.partitions.append(Partition(groups, request.peers, event.direction, event.traffic))
        elif event.action is Action.HEAL:
            for target, group in groups.items():
                state.heal_target(target, group)
        elif event.action is Action.RESET:
            for node_id in node_ids:
                state.clock_offsets_ms.pop(node_id, None)
                state.loop_delays_ms.pop(node_id, None)
        elif event.offset_ms is not None:
            state.clock_offsets_ms.update(dict.fromkeys(node_ids, event.offset_ms))
        elif event.delay_ms is not None:
            state.loop_delays_ms.update(dict.fromkeys(node_ids, event.delay_ms))
        self._runner.table.publish_state(state)

    def _start_node(self, node: NodeSpec) -> None:
        has_main = node.kind not in (NodeKind.PRODUCER, NodeKind.SUBSCRIBER) or node.id in self._runner.launches
        if has_main and node.name not in self.processes.process_ids:
            self._runner.incarnations[node.id] = 0
            main = partial(self._runner.run_node, node)
            self.processes.start_process(node.name, self._directory.get_log_path(node), main)

    def _restart_nodes(self, nodes: list[NodeSpec], disk: Disk) -> None:
        """Start those of `nodes` that are down, once the previous processes have released their ports and files."""
        deadline = time.monotonic() + _GRACEFUL_STOP_TIMEOUT
        while names := self.processes.list_terminating(node.name for node in nodes):
            if time.monotonic() > deadline:
                self.processes.send_signal(names, signal.SIGKILL)
            time.sleep(0.002)
            self.processes.reap_exited()
        nodes = [node for node in nodes if node.name not in self.processes.process_ids]
        for node in nodes:
            if node.kind is NodeKind.PLACER and disk is not Disk.INTACT:
                path = self._directory.get_placer_path(node.index)
                snapshot_path = path.with_suffix(".snapshot")
                if disk is Disk.OLD and not snapshot_path.exists():
                    raise RidethroughError(f'{node.name} has no old disk; apply the action "snapshot" to it first')
                shutil.rmtree(path, ignore_errors=True)
                if disk is Disk.OLD:
                    shutil.copytree(snapshot_path, path, symlinks=True)
                elif disk is Disk.REPLACED:
                    with self._directory.get_replacement_path(node.index).open("ab") as file:
                        file.write(b"\n")
            self._start_node(node)

    def _snapshot_disks(self, placers: list[NodeSpec]) -> None:
        """Copy each data directory while its placer is paused, so that the copy is crash-consistent."""
        for node in placers:
            path = self._directory.get_placer_path(node.index)
            shutil.rmtree(path.with_suffix(".snapshot"), ignore_errors=True)
            with self.processes.pause_process(node.name):
                shutil.copytree(path, path.with_suffix(".snapshot"), symlinks=True)


def run_supervisor(directory: DataDirectory, lifetime: Lifetime) -> None:
    signal_reader, signal_writer = socket.socketpair()
    signal_writer.setblocking(False)
    signal.set_wakeup_fd(signal_writer.fileno())
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: None)
    listener = socket.socket(socket.AF_UNIX)
    with directory.open_control_path() as path:
        listener.bind(path)
    listener.listen()
    exit_descriptors = {signal_reader.fileno()} | (set() if lifetime is Lifetime.DETACHED else {sys.stdin.fileno()})
    supervisor = Supervisor(directory)
    supervisor.processes.private_sockets |= {listener, signal_reader, signal_writer}
    try:
        supervisor.start_nodes()
        while True:
            readable, _, _ = select.select([listener.fileno(), *exit_descriptors], [], [], _REAP_INTERVAL)
            if exit_descriptors.intersection(readable):
                break
            if readable:
                supervisor.serve_connection(listener.accept()[0])
            else:
                supervisor.processes.reap_exited()
    finally:
        supervisor.processes.kill_all()
    if lifetime is Lifetime.TEMPORARY and sys.stdin.fileno() in readable:
        shutil.rmtree(directory.path, ignore_errors=True)


if __name__ == "__main__":
    run_supervisor(DataDirectory(sys.argv[1]), Lifetime(sys.argv[2]))
