"""Tells a worker that its own operators overload from one whose machine is slow. Performs no I/O."""

from ridethrough.transport.messages import ProbeReply, Register

# Of a process's one core, or of its host's cores. A window's work comes in a burst, so it is late well below 1.
BUSY_SHARE = 0.5


class CpuLoads:
    """The latest CPU use of each worker, and their sum on each host."""

    def __init__(self) -> None:
        self._loads: dict[int, tuple[float, float]] = {}  # cores in use and their share of the host, by incarnation
        self._hosts: dict[str, tuple[int, float]] = {}  # the number of those workers, and the sum of their shares

    def record_reply(self, identity: Register, reply: ProbeReply) -> None:
        self.remove_worker(identity)
        self._loads[identity.incarnation] = reply.cpu_cores, (share := reply.cpu_cores / reply.core_count)
        count, total = self._hosts.get(identity.host, (0, 0.0))
        self._hosts[identity.host] = count + 1, total + share

    def remove_worker(self, identity: Register) -> None:
        if (load := self._loads.pop(identity.incarnation, None)) is not None:
            count, total = self._hosts.pop(identity.host)
            if count > 1:
                self._hosts[identity.host] = count - 1, total - load[1]

    def is_busy(self, identity: Register) -> bool:
        load = self._loads.get(identity.incarnation)
        return load is not None and max(load[0], self._hosts[identity.host][1]) >= BUSY_SHARE
