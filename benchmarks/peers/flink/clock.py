"""Wall-clock helpers."""

import time
from collections.abc import Callable


def get_time_ms() -> float:
    return time.time() * 1000


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0, time_ms - get_time_ms()) / 1000)


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.1)
