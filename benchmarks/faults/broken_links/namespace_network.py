"""Hosts in network namespaces of one machine, joined by a router that delays real packets.

The calling process is the router. It must run in namespaces of its own (`ISOLATION_COMMAND`), which need no root
privileges, have no route to any other network, and end every process that was started in them.
"""

import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterable, Sequence
from pathlib import Path

ISOLATION_COMMAND = ("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child")
_TUNSETIFF, _IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def _delay_packets(descriptor: int, delay: float) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        if select.select([descriptor], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)[0]:
            packets.append((time.monotonic() + delay, os.read(descriptor, 2048)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def _run_ip_commands(commands: Iterable[str], prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class NamespaceNetwork:
    """Links have an MTU of 1500 and use CUBIC. A round trip above 0 needs access to /dev/net/tun."""

    def __init__(self, host_count: int, round_trip: float = 0.0) -> None:
        if os.getpid() != 1:
            raise RuntimeError(f"this process would change the machine's network; run it under {ISOLATION_COMMAND}")
        self.addresses = [f"10.20.{index}.2" for index in range(host_count)]
        self._holders: list[subprocess.Popen[bytes]] = []
        for name, value in (("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/default/rp_filter", 0)):
            Path("/proc/sys/net/ipv4", name).write_text(str(value))
        _run_ip_commands(["link set lo up"])
        for index in range(host_count):
            self._add_host(index)
        if round_trip:
            self._start_delay(round_trip / 2)

    def get_command_prefix(self, host_index: int) -> list[str]:
        return ["nsenter", f"--net=/proc/{self._holders[host_index].pid}/ns/net"]

    def _add_host(self, index: int) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self._holders.append(holder)
        router_address = f"10.20.{index}.1"
        _run_ip_commands(
            [
                f"link add name host{index} up type veth peer name uplink netns {holder.pid}",
                f"address add {router_address}/24 dev host{index}",
            ]
        )
        host_commands = [
            "link set lo up",
            "link set uplink up",
            f"address add {self.addresses[index]}/24 dev uplink",
            f"route add 10.20.0.0/16 via {router_address} congctl cubic",
        ]
        _run_ip_commands(host_commands, self.get_command_prefix(index))

    def _start_delay(self, delay: float) -> None:
        """Route every forwarded packet through a process, because not every kernel has netem."""
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", b"delay", _IFF_TUN_WITHOUT_HEADER))
        rules = [f"rule add iif host{index} table 1" for index in range(len(self.addresses))]
        _run_ip_commands(["link set dev delay up txqueuelen 10000", "route add default dev delay table 1", *rules])
        multiprocessing.get_context("fork").Process(
            target=_delay_packets, args=(descriptor, delay), daemon=True
        ).start()
