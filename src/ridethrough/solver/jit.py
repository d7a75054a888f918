"""The Numba options shared by the solver's kernels, and their random number generator."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

from ridethrough.solver.kernel_cache import create_cache

Function = TypeVar("Function", bound=Callable[..., Any])
WordArray = NDArray[np.uint64]
IndexArray = NDArray[np.uint32]  # unsigned, so that Numba emits no check for negative indices

# Kernels never allocate, so reference counting is disabled: it would cost two atomic operations per array and call.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def compile_kernel(function: Function) -> Function:
    """Compile a function that Python calls. It releases the GIL and is cached on disk."""
    cache = create_cache(function)
    kernel: Any = numba.njit(nogil=True, **_OPTIONS)(function)
    kernel._cache = cache
    return cast(Function, kernel)


def compile_inline(function: Function) -> Function:
    """Compile a function that only kernels call. Calling it from Python is not supported."""
    registered: Function = numba.extending.register_jitable(forceinline=True, **_OPTIONS)(function)
    return registered


def create_random_state(*seed: int) -> WordArray:
    """Return the one-element state of `draw_uniform`."""
    return np.random.SeedSequence([part % 2**64 for part in seed]).generate_state(1, np.uint64).astype(np.uint64)


@compile_inline
def draw_uniform(random_state: WordArray) -> float:
    """Return a number in [0, 1) from the high bits of a 64-bit linear congruential generator."""
    state = random_state[0] * np.uint64(6364136223846793005) + np.uint64(1442695040888963407)
    random_state[0] = state
    return float(np.int64(state >> np.uint64(11))) * 2.0**-53


@compile_inline
def draw_index(random_state: WordArray, count: int) -> int:
    """Return an integer in [0, count)."""
    return int(draw_uniform(random_state) * count)
