"""Loads the solver's kernels without the parts of Numba that only compilation needs. See journal/memory.md."""

from ridethrough.process.children import fork_process
from ridethrough.solver.kernel_cache import load_from_cache
from ridethrough.solver.planner import warm_up


def load_cached_kernels() -> bool:
    """Return whether every kernel was in Numba's cache."""
    return load_from_cache(warm_up)


def load_kernels() -> None:
    """Run `warm_up`, with any compilation in a child process. Call it before the process starts a thread."""
    if not load_cached_kernels():
        fork_process(warm_up).join()
        if not load_cached_kernels():
            warm_up()
