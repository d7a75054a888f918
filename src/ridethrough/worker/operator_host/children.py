"""The main functions of a worker's child processes.

A worker forks one *fork server* for each version of a kind. It imports that once and forks the operators' processes,
so those share the imported modules' memory and start in milliseconds.
"""

import contextlib
import faulthandler
import gc
import logging
import os
import random
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ridethrough.operators import execution
from ridethrough.operators.execution import Definition, Executor, Reply, Request
from ridethrough.process.children import exit_with_parent
from ridethrough.process.logs import JsonFormatter
from ridethrough.worker.operator_host.channel import Buffers, receive_message, send_message

NICENESS = 10  # so that busy operators never delay the worker's heartbeats and aggregates
THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
THREADED_IMPORT_STATUS = 86  # of a fork server whose import started threads, which a fork would lose


class Command(msgspec.Struct, array_like=True):
    """Starts the process `identifier` on the attached socket, or kills and reaps it if `definition` is None."""

    identifier: int
    definition: Definition | None = None


class ProcessStatus(msgspec.Struct, array_like=True):
    """A fork server's answer to a command."""

    identifier: int
    process_id: int
    exit_status: int | None = None
    inherited_bytes: int = 0  # anonymous memory that the new process shares with the fork server


class OperatorCall(msgspec.Struct, array_like=True):
    """Loads `definition` as the operator `identifier`, runs its `request`, or without either unloads it."""

    identifier: int
    definition: Definition | None
    request: Request | None


def encode_call(call: OperatorCall) -> Buffers:
    """Return the encoding of `call` without its request's buffers, followed by those."""
    if call.request is None:
        return [msgspec.msgpack.encode(call)]
    return [msgspec.msgpack.encode(replace(call, request=replace(call.request, buffers=[]))), *call.request.buffers]


def read_process_activity(process_id: int) -> tuple[bool, float]:
    """Return whether the process is runnable, and its CPU seconds."""
    fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
    return fields[0] == b"R", (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_anonymous_bytes(statm_descriptor: int) -> int:
    fields = os.pread(statm_descriptor, 128, 0).split()
    return (int(fields[1]) - int(fields[2])) * os.sysconf("SC_PAGE_SIZE")


def read_run_queue_seconds(schedstat_descriptor: int | None) -> float:
    """Return how long the process has been runnable without a core, or 0 if the kernel does not record that."""
    return 0.0 if schedstat_descriptor is None else int(os.pread(schedstat_descriptor, 128, 0).split()[1]) / 1e9


def fork_isolated_process(name: str, connection: socket.socket, main: Callable[[socket.socket], int]) -> int:
    """Run `main` in a child that dies with this process and inherits only `connection` and the standard streams."""
    parent_id = os.getpid()
    if process_id := os.fork():
        return process_id
    exit_status = 1
    try:
        gc.freeze()  # collecting the parent's objects would copy their pages and close reused descriptors
        exit_with_parent(parent_id)
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):  # a stopping worker needs its operators
            signal.signal(signal_number, signal.SIG_IGN)
        os.closerange(3, connection.fileno())
        os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        with contextlib.suppress(OSError):
            Path("/proc/self/comm").write_text(name[-15:])
        handler = logging.StreamHandler()
        handler.setFormatter(JsonFormatter(name))
        logging.root.handlers = [handler]
        exit_status = main(connection)
    except (EOFError, ConnectionError):
        exit_status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_status)


def run_fork_server(kind: str, imports_kind: bool, connection: socket.socket) -> int:
    os.nice(NICENESS)
    with contextlib.suppress(OSError):  # a woken operator then does not preempt the worker that is dispatching
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")  # the kernel then kills an operator, not the worker
    faulthandler.enable(2)
    for variable in THREAD_COUNT_VARIABLES:
        os.environ.setdefault(variable, "1")
    start_time = time.monotonic()
    if imports_kind:
        with contextlib.suppress(BaseException):  # each operator's process repeats the import and reports the error
            execution.load_versioned_kind(kind)
        if len(os.listdir("/proc/self/task")) > 1:
            return THREADED_IMPORT_STATUS
    import_seconds = time.monotonic() - start_time
    statm_descriptor = os.open("/proc/self/statm", os.O_RDONLY)
    process_ids: dict[int, int] = {}
    while True:
        buffers, descriptors = receive_message(connection)
        command = msgspec.msgpack.decode(buffers[0], type=Command)
        if command.definition is None:
            process_id = process_ids.pop(command.identifier)
            os.kill(process_id, signal.SIGKILL)
            status = ProcessStatus(command.identifier, process_id, wait_for_exit(process_id))
        else:
            execution.build_context(command.definition)  # caches the source names, which the processes then share
            main = partial(_serve_calls, import_seconds)
            with socket.socket(fileno=descriptors[0]) as operator_connection:
                process_id = fork_isolated_process(f"operator:{command.definition.name}", operator_connection, main)
            process_ids[command.identifier] = process_id
            status = ProcessStatus(command.identifier, process_id, None, read_anonymous_bytes(statm_descriptor))
        send_message(connection, [msgspec.msgpack.encode(status)])


def wait_for_exit(process_id: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])


def _serve_calls(import_seconds: float, connection: socket.socket) -> int:
    if generator := sys.modules.get("numpy.random"):  # unlike `random`, it would repeat the fork server's sequence
        generator.seed(random.getrandbits(32))
    executors: dict[int, Executor] = {}
    decoder, schedstat_descriptor = msgspec.msgpack.Decoder(OperatorCall), None
    with contextlib.suppress(OSError):
        schedstat_descriptor = os.open("/proc/self/schedstat", os.O_RDONLY)
    cpu_seconds, wait_seconds = time.process_time(), read_run_queue_seconds(schedstat_descriptor)
    while True:
        buffers, _ = receive_message(connection)
        start_time = time.perf_counter()
        reply = _run_call(executors, decoder.decode(buffers[0]), buffers[1:])
        seconds = time.perf_counter() - start_time
        reply.load_seconds = import_seconds + seconds if reply.is_loaded else 0.0
        reply.cpu_seconds = time.process_time() - cpu_seconds
        # A fast operator on a busy machine must not count as slow, or it would wait for inputs and send keepalives.
        queue_seconds = read_run_queue_seconds(schedstat_descriptor) - wait_seconds
        reply.call_seconds = max(seconds - queue_seconds, reply.cpu_seconds)
        reply.queue_seconds = min(queue_seconds, max(reply.evaluation_seconds - reply.cpu_seconds, 0.0))
        reply.evaluation_seconds -= reply.queue_seconds
        cpu_seconds, wait_seconds = cpu_seconds + reply.cpu_seconds, wait_seconds + queue_seconds
        send_message(connection, [msgspec.msgpack.encode(replace(reply, buffers=[])), *reply.buffers])
        del buffers, reply  # either may hold the whole state


def _run_call(executors: dict[int, Executor], call: OperatorCall, buffers: list[memoryview]) -> Reply:
    if call.request is not None:
        call.request.buffers = buffers
        return executors[call.identifier].handle_request(call.request)
    if call.definition is None:
        executors.pop(call.identifier, None)
        return Reply()
    try:
        kind = execution.load_versioned_kind(call.definition.versioned_kind)
        executor = Executor(kind, execution.build_context(call.definition))
    except BaseException as error:
        return execution.describe_exception("loading", error)
    executors[call.identifier] = executor
    return Reply(is_loaded=True, is_stateful=executor.is_stateful)
