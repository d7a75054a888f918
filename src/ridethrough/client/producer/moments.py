"""Adds a value to the moments of a cell. Compiled with Numba. `operators.table_format` defines the moments."""

import math

import numpy as np

from ridethrough.client.producer import layout
from ridethrough.model.arrays import FloatArray
from ridethrough.solver.jit import compile_inline

MAX_REDUCED_ANGLE = 1e6  # a greater one needs the C library's argument reduction
_PI_HIGH = float(np.float32(math.pi))  # its product with a number of half turns is exact
_PI_LOW = math.pi - _PI_HIGH + math.sin(math.pi)
# Taylor coefficients, the highest first. The remainders are below 2e-18 between -pi/2 and pi/2.
_COSINE_TERMS = tuple((-1) ** power / math.factorial(2 * power) for power in range(11, -1, -1))
_SINE_TERMS = tuple((-1) ** power / math.factorial(2 * power + 1) for power in range(11, -1, -1))


@compile_inline
def _evaluate_polynomial(terms: tuple[float, ...], square: float) -> float:
    """Horner's rule on the even and the odd powers, which halves its latency."""
    fourth, odd, even = square * square, terms[0], terms[1]
    for position in range(2, len(terms), 2):
        odd, even = odd * fourth + terms[position], even * fourth + terms[position + 1]
    return even + odd * square


@compile_inline
def compute_point(angle: float) -> tuple[float, float]:
    """Return the cosine and the sine to within 1e-15. The C library's functions take several times as long."""
    if abs(angle) > MAX_REDUCED_ANGLE:
        return math.cos(angle), math.sin(angle)
    half_turns = np.rint(angle * (1 / math.pi))
    rest, sign = angle - half_turns * _PI_HIGH - half_turns * _PI_LOW, 1.0 - 2.0 * (int(half_turns) & 1)
    square = rest * rest
    return sign * _evaluate_polynomial(_COSINE_TERMS, square), sign * rest * _evaluate_polynomial(_SINE_TERMS, square)


@compile_inline
def start_moments(moments: FloatArray, cell: np.uint64, value: float, is_angle: bool) -> None:
    moments[cell, layout.SUM] = moments[cell, layout.MINIMUM] = moments[cell, layout.MAXIMUM] = value
    moments[cell, layout.X_ORIGIN], moments[cell, layout.Y_ORIGIN] = compute_point(value) if is_angle else (value, 0.0)
    moments[cell, layout.X_SUM] = moments[cell, layout.Y_SUM] = moments[cell, layout.SQUARES] = 0.0


@compile_inline
def add_value(moments: FloatArray, cell: np.uint64, value: float, is_angle: bool) -> None:
    minimum, maximum = moments[cell, layout.MINIMUM], moments[cell, layout.MAXIMUM]
    moments[cell, layout.SUM] += value
    moments[cell, layout.MINIMUM] = value if value < minimum else minimum
    moments[cell, layout.MAXIMUM] = value if value > maximum else maximum
    if is_angle:
        x, y = compute_point(value)
        x, y = x - moments[cell, layout.X_ORIGIN], y - moments[cell, layout.Y_ORIGIN]
        moments[cell, layout.Y_SUM] += y
        square = x * x + y * y
    else:
        x = value - moments[cell, layout.X_ORIGIN]
        square = x * x
    moments[cell, layout.X_SUM] += x
    moments[cell, layout.SQUARES] += square
