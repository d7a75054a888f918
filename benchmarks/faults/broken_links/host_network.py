"""Drops and limits this host's packets with `nft` and `tc`. It needs root privileges in its network namespace."""

import json
import subprocess
from collections.abc import Mapping

import psutil

TABLE = "ip ridethrough_faults"
INGRESS_DEVICE = "rt-ingress"  # `tc` shapes only egress, so received packets are redirected through this device


def _run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


class HostNetwork:
    """Controls the device that has the IPv4 address `address`."""

    def __init__(self, address: str) -> None:
        devices = [name for name, items in psutil.net_if_addrs().items() if address in (item.address for item in items)]
        if not devices:
            raise ValueError(f"no network device of this host has the address {address}")
        self._device = devices[0]
        self._original_segment_count = json.loads(_run_command(f"ip -j -d link show {self._device}"))[0]["gso_max_segs"]
        self._is_limited = False
        _run_command(f"ip link set {self._device} gso_max_segs 1")  # otherwise one drop can discard 64 KiB

    def restore_settings(self) -> None:
        self.set_bandwidth(None)
        self.set_packet_loss({})
        _run_command(f"nft delete table {TABLE}")
        _run_command(f"ip link set {self._device} gso_max_segs {self._original_segment_count}")

    def set_packet_loss(self, percents: Mapping[str, int]) -> None:
        """Drop that share of the packets from each address, in place of the previous losses.

        Packets are dropped on arrival, because a drop in the sender's kernel is reported to its TCP stack.
        """
        lines = [f"add table {TABLE}", f"add counter {TABLE} dropped", f"flush table {TABLE}"]
        lines.append(f"add chain {TABLE} losses {{ type filter hook input priority 0; }}")
        for address, percent in percents.items():
            selection = f"numgen random mod 100 < {percent}" if percent < 100 else ""
            match = f'iifname "{self._device}" ip saddr {address} {selection}'
            lines.append(f"add rule {TABLE} losses {match} counter name dropped drop")
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def count_dropped_packets(self) -> int:
        words = _run_command(f"nft list counter {TABLE} dropped").split()
        return int(words[words.index("packets") + 1])

    def set_bandwidth(self, bits_per_second: float | None) -> None:
        """Limit each direction, or with None remove the limit."""
        commands = []
        if self._is_limited:
            commands += [f"tc qdisc del dev {self._device} {parent}" for parent in ("root", "ingress")]
            commands.append(f"ip link del {INGRESS_DEVICE}")
        if bits_per_second is not None:
            limit = f"root tbf rate {bits_per_second:.0f}bit burst 16k latency 200ms"
            redirection = f"u32 match u32 0 0 action mirred egress redirect dev {INGRESS_DEVICE}"
            commands += [f"ip link add {INGRESS_DEVICE} up type ifb", f"tc qdisc add dev {self._device} ingress"]
            commands += [f"tc qdisc add dev {device} {limit}" for device in (self._device, INGRESS_DEVICE)]
            commands.append(f"tc filter add dev {self._device} parent ffff: {redirection}")
        self._is_limited = bits_per_second is not None
        for command in commands:
            _run_command(command)

    def count_bytes(self) -> tuple[int, int]:
        """Return the bytes sent and received."""
        counters = psutil.net_io_counters(pernic=True)[self._device]
        return counters.bytes_sent, counters.bytes_recv
