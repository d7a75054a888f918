import socket
from contextlib import ExitStack, closing, suppress

import pytest

from ridethrough.gateway.connectors.c37118.commands import MIN_THREADED_COUNT, CommandWriter
from ridethrough.gateway.connectors.c37118.devices import Device


@pytest.mark.parametrize("device_count", [4, MIN_THREADED_COUNT + 4], ids=["inline", "threaded"])
def test_each_open_connection_gets_its_commands_in_order_or_an_error(device_count):
    with ExitStack() as stack, closing(CommandWriter()) as writer:
        pairs = [tuple(map(stack.enter_context, socket.socketpair())) for _ in range(device_count)]
        devices = [Device((False, index, ""), index, None, local) for index, (local, _) in enumerate(pairs)]
        for device in devices:
            device.socket.setblocking(False)
            writer.add_command(device, b"A%02d" % device.index)
        reset, full, replaced = devices[:3]
        pairs[reset.index][1].close()
        with suppress(BlockingIOError):
            while True:
                full.socket.send(bytes(1024))
        replaced.socket = None
        errors = writer.flush_commands()
        writer.add_command(devices[3], b"B03")
        errors |= writer.flush_commands()
        assert {device: type(error) for device, error in errors.items()} == {
            reset: BrokenPipeError,
            full: BlockingIOError,
        }
        pairs[replaced.index][0].close()
        received = [remote.recv(100) for _, remote in pairs[2:]]
        assert received == [b"", b"A03B03", *(b"A%02d" % index for index in range(4, device_count))]
