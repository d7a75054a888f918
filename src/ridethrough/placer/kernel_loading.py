"""Loads the solver's kernels without the parts of Numba that only compilation needs. See journal/memory.md."""

from functools import partial

from numba.core import event
from numba.core.registry import cpu_target
from numba.core.runtime.nrt import rtsys

from ridethrough.placer.dashboard.sidecars import fork_process
from ridethrough.solver.planner import warm_up


class _CacheMissError(Exception):
    pass


class _CacheMissListener(event.Listener):
    def on_start(self, event: event.Event) -> None:
        raise _CacheMissError

    def on_end(self, event: event.Event) -> None:
        pass


def load_cached_kernels() -> bool:
    """Return whether every kernel was in Numba's cache.

    Before it reads its cache, Numba calls `refresh`, which imports every implementation that it can compile, and
    scipy.linalg. A cached kernel needs only the runtime's symbols.
    """
    context = cpu_target.target_context
    context.refresh = partial(rtsys.initialize, context)
    try:
        with event.install_listener("numba:compile", _CacheMissListener()):
            warm_up()
    except _CacheMissError:
        return False
    finally:
        del context.refresh
    return True


def load_kernels() -> None:
    """Run `warm_up`, with any compilation in a child process. Call it before the process starts a thread."""
    if not load_cached_kernels():
        fork_process(warm_up).join()
        if not load_cached_kernels():
            warm_up()
