"""Loads a process's kernels without the parts of Numba that only compilation needs. See journal/memory.md."""

from collections.abc import Callable

from ridethrough.process.children import fork_process
from ridethrough.solver.kernel_cache import load_from_cache


def load_or_compile(warm_up: Callable[[], None]) -> None:
    """Run `warm_up`, with any compilation in a child process. Call it before the process starts a thread."""
    if not load_from_cache(warm_up):
        fork_process(warm_up).join()
        if not load_from_cache(warm_up):
            warm_up()
