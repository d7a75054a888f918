"""What a placer's coroutines need from their driver: asyncio, or the simulator."""

from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, Protocol, TypeVar

from ridethrough.transport.clock import FleetClock
from ridethrough.transport.node import Instant

ResultT = TypeVar("ResultT")


class Runtime(Protocol):
    clock: FleetClock

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` concurrently, starting after the caller returns."""

    def compute(self, function: Callable[[], ResultT]) -> Awaitable[ResultT]:
        """Run CPU-bound work outside the event loop."""

    def compute_urgently(self, function: Callable[[], ResultT]) -> Awaitable[ResultT]:
        """Like `compute`, but the work has priority over the event loop. A repair may be waiting for it."""

    def sleep(self, seconds: float) -> Awaitable[None]: ...

    def check_refusals(self, addresses: Sequence[str]) -> Awaitable[bool]:
        """Return whether each of `addresses` refuses a connection."""

    def read_clock(self) -> Instant: ...
