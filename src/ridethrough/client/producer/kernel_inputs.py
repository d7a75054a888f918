"""Prepares and checks the columns that a producer's kernels get from its callers."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_kernel


def convert_input(column: Any, dtype: type[np.generic]) -> Any:
    """Return the one array type for which the kernels are compiled: read-only, contiguous and aligned."""
    array = np.ascontiguousarray(column, dtype)
    view = array.view() if array.flags.aligned else array.copy()
    view.setflags(write=False)
    return view


@compile_kernel
def has_only_value(table: NDArray[np.int32], indices: IntArray, value: int) -> bool:
    """Whether `table` has `value` at each of `indices` that is within its bounds."""
    for row in range(len(indices)):
        index = np.uint64(indices[row])
        if index < np.uint64(len(table)) and table[index] != value:
            return False
    return True
