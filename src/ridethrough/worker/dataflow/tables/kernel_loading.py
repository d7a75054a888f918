"""Loads the tables' kernels before a worker registers, so that no frame waits for a compilation."""

from functools import cache

import numpy as np

from ridethrough.solver.kernel_loading import load_or_compile
from ridethrough.worker.dataflow.tables import kernels


def warm_up() -> None:
    """Call each kernel on an empty table, with the types that `Computation` passes."""
    table, words, is_angle = np.zeros((0, 2), np.int64), np.zeros(0, np.int64), np.zeros(1, np.bool_)
    received = np.frombuffer(b"", np.int64)  # a read-only array has its own type
    kernels.merge_rows(table, table, is_angle, words, words, 0, 0, received, received, 0, 0)
    kernels.merge_records(table, table, words, 1, words, 1, received)
    kernels.emit_records(table, table, table, words, is_angle, table, words, is_angle, words, table)


@cache
def load_kernels() -> None:
    """Call it before the process starts a thread. A fork server calls it once for all of its children."""
    load_or_compile(warm_up)
