"""Loads the solver's kernels without the parts of Numba that only compilation needs. See journal/memory.md."""

from ridethrough.solver import planner
from ridethrough.solver.joint.planner import warm_up_pairs
from ridethrough.solver.kernel_cache import load_from_cache
from ridethrough.solver.kernel_loading import load_or_compile


def warm_up() -> None:
    planner.warm_up()
    warm_up_pairs()


def load_cached_kernels() -> bool:
    """Return whether every kernel was in Numba's cache."""
    return load_from_cache(warm_up)


def load_kernels() -> None:
    """Call it before the process starts a thread."""
    load_or_compile(warm_up)
