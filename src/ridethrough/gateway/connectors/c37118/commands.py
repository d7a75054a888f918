"""Writes command frames to the devices' sockets, a large batch in a second thread.

A takeover sends three commands to each device. In the event loop's thread, those system calls took a third of its time.
"""

import socket
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.connectors.c37118.devices import Device
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.native import send_bytes
from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_kernel

MIN_THREADED_COUNT = 32  # of a batch's commands; fewer take less time than passing them to the thread


class _Command(NamedTuple):
    device: Device
    socket: socket.socket
    frame: bytes  # all have the same size


@compile_kernel
def _send_frames(descriptors: IntArray, frames: ByteArray, sent_sizes: IntArray) -> None:
    for index in range(len(descriptors)):
        size = len(frames) // len(descriptors)
        sent_sizes[index] = send_bytes(descriptors[index], frames, index * size, size)


class CommandWriter:
    """Call `wait_for_batch` before closing a socket, or another device's may get its descriptor and its commands."""

    def __init__(self) -> None:
        self._queued: list[_Command] = []
        self._batch: list[_Command] = []
        self._sent_sizes = np.zeros(0, np.int64)  # of each command of `_batch`; -1 after an error
        self._future: Future[None] | None = None
        self._executor = ThreadPoolExecutor(1, "commands")

    def add_command(self, device: Device, frame: bytes) -> None:
        assert device.socket is not None
        self._queued.append(_Command(device, device.socket, frame))

    def flush_commands(self) -> dict[Device, OSError]:
        """Start to send the queued commands. Return the errors of open connections, which may be of the last call's."""
        if not self._queued and (not self._batch or (self._future is not None and not self._future.done())):
            return {}
        errors = self._collect_errors()
        self._batch, self._queued = [item for item in self._queued if item.device.socket is item.socket], []
        descriptors = np.array([item.socket.fileno() for item in self._batch], np.int64)
        frames = np.frombuffer(b"".join([item.frame for item in self._batch]), np.uint8)
        self._sent_sizes = np.zeros(len(descriptors), np.int64)
        if len(descriptors) >= MIN_THREADED_COUNT:
            self._future = self._executor.submit(_send_frames, descriptors, frames, self._sent_sizes)
            return errors
        _send_frames(descriptors, frames, self._sent_sizes)
        return self._collect_errors() | errors

    def wait_for_batch(self) -> None:
        if (future := self._future) is not None:
            self._future = None
            future.result()

    def close(self) -> None:
        self._executor.shutdown()

    def _collect_errors(self) -> dict[Device, OSError]:
        """The kernel cannot read `errno`, so the rest of a frame that it has not sent is sent again here."""
        self.wait_for_batch()
        batch, self._batch, errors = self._batch, [], {}
        for index in np.flatnonzero(self._sent_sizes < len(batch[0].frame)).tolist() if batch else ():
            device, connection, frame = batch[index]
            try:
                if device.socket is connection:
                    connection.sendall(frame[max(self._sent_sizes.item(index), 0) :])
            except OSError as error:
                errors[device] = error
        return errors


def load_kernels() -> None:
    _send_frames(np.zeros(0, np.int64), np.frombuffer(b"", np.uint8), np.zeros(0, np.int64))
