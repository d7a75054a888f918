"""IEEE C37.118.2 frames and a device, all encoded and decoded by the independent `synchrophasor` package."""

import asyncio
import collections.abc
import itertools
import time

from synchrophasor.frame import CommonFrame, ConfigFrame2, DataFrame

collections.Sequence = collections.abc.Sequence  # the package uses this alias, which Python 3.10 removed

STREAM_ID = 7734
TIME_BASE = 1_000_000
CHANNEL_NAMES = ["VA", "IA", "MW", "MVAR", *(f"BREAKER {index}" for index in range(16))]
INTEGER_RECTANGULAR = (False, False, False, False)  # polar; float phasors; float analogs; float frequency


def _unwrap_single(values):
    return values if len(values) > 1 else values[0]


def make_configuration(names, formats=None, *, phasor_unit=915527, nominal_frequency=60, id_code=STREAM_ID):
    units = [(phasor_unit, "v"), (45776, "i")], [(1, "pow"), (1, "rms")], [(0, 0xFFFF)]
    stations = [
        (name, index + 1, data_format, 2, 2, 1, CHANNEL_NAMES, *units, nominal_frequency, 1)
        for index, (name, data_format) in enumerate(
            zip(names, formats or itertools.repeat(INTEGER_RECTANGULAR), strict=False)
        )
    ]
    columns = [_unwrap_single(list(column)) for column in zip(*stations, strict=True)]
    return ConfigFrame2(id_code, TIME_BASE, len(names), *columns, 50)


def encode_frame(frame, timestamp_ns=1_800_000_000_020_000_000, time_quality=0):
    # The package would replace a FRACSEC of 0 with the clock's; the leap second direction flag keeps it non-zero.
    frame.set_soc(timestamp_ns // 10**9)
    frame.set_frasec(timestamp_ns % 10**9 // 1000, leap_dir="-", time_quality=time_quality)
    return frame.convert2bytes()


def make_block(status=0, voltage=(14635, 0), frequency=0, rocof=0, power=100):
    return status, [voltage, (1092, 0)], frequency, rocof, [power, 7], [0x3C12]


def encode_data(configuration, blocks, **time_fields):
    columns = [_unwrap_single(list(column)) for column in zip(*blocks, strict=True)]
    return encode_frame(DataFrame(configuration.get_id_code(), *columns, configuration), **time_fields)


class Device:
    """A TCP server that obeys commands and sends 50 frames a second. `make_blocks` receives each frame's number."""

    def __init__(self, configuration, make_blocks, *, has_one_connection=False):
        self._has_one_connection = has_one_connection
        self.commands = []
        self.resume_time = 0.0  # before which it transmits nothing
        self._configuration = configuration
        self._make_blocks = make_blocks
        self._writers = []

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._serve_client, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()
        self.reset_connections()

    def reset_connections(self):
        while self._writers:
            self._writers.pop().transport.abort()

    def send_bytes(self, data):
        self._writers[-1].write(data)

    async def _serve_client(self, reader, writer):
        if self._has_one_connection:
            self.reset_connections()
        self._writers.append(writer)
        sender = None
        try:
            while True:
                command = CommonFrame.convert2frame(await reader.readexactly(18)).get_command()
                self.commands.append(command)
                self.answer_command(command, writer)
                if command == "start" and self._make_blocks is not None and sender is None:
                    sender = asyncio.create_task(self._send_frames(writer.write))
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()
        finally:
            if sender is not None:
                sender.cancel()

    def answer_command(self, command, writer):
        if command == "cfg2":
            self._send_reply(writer, encode_frame(self._configuration))

    def _send_reply(self, writer, frame):
        writer.write(frame)

    async def _send_frames(self, send):
        for number in itertools.count(int(time.time() * 50)):
            await asyncio.sleep(max(number / 50, self.resume_time) - time.time())
            send(encode_data(self._configuration, self._make_blocks(number), timestamp_ns=number * 20_000_000))


class UdpDevice(Device, asyncio.DatagramProtocol):
    """Sends its frames to the address from which its latest `start` command came."""

    async def __aenter__(self):
        self._sender, loop = None, asyncio.get_running_loop()
        self._server, _ = await loop.create_datagram_endpoint(lambda: self, ("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._server.get_extra_info('sockname')[1]}"
        return self

    def reset_connections(self):
        if self._sender is not None:
            self._sender.cancel()

    def datagram_received(self, data, address):
        self.commands.append(command := CommonFrame.convert2frame(data).get_command())
        if command == "cfg2":
            self._server.sendto(encode_frame(self._configuration), address)
            return
        self.reset_connections()
        if command == "start":
            self._sender = asyncio.create_task(self._send_frames(lambda frame: self._server.sendto(frame, address)))
