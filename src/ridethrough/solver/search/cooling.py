"""The temperature and the capacity penalties as functions of an annealing run's progress.

This runs inside the kernel, clock included. Returning to Python for each step would wait for the GIL every time.
"""

import math
import time
from typing import Any, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import IntArray
from ridethrough.solver.jit import compile_inline

CLOSING_START = 0.88  # progress at which the penalty starts to force the loads under the capacities
_CLOSING_FACTOR = 30.0  # by which every penalty then grows
_OVERLOAD_FACTOR = 100.0  # by which the penalty of a cluster that stays overloaded grows in addition
_FINAL_PENALTY = 10.0  # before those factors
_FINAL_TEMPERATURE = 0.003
_PRICE_GAIN_LIMIT = 0.3  # on price_step times penalty; above it, the prices oscillate
_MOVE_COST_EXPONENT = 0.3  # on the ratio of the move count to its target
_INITIAL_MOVE_COST_FACTOR = 10.0  # with a `Phase.move_target`
_MAXIMUM_BOOST = 30.0
_MAXIMUM_PRICE = 1.0  # the loss is at most 1, and an overload that persists would overflow its price

LOAD = np.dtype(
    [
        ("excess", np.int64),  # load minus capacity
        ("price", np.float64),  # the Lagrange multiplier
        ("penalty", np.float64),  # the coefficient of the quadratic term
        ("penalty_scale", np.float64),  # initially the inverse of the capacity
        ("boost", np.float64),  # factor on the penalty, which grows while the excess is above the tolerance
        ("tolerance", np.float64),
        ("hazard", np.float64),
    ]
)

_CLOCK = time.CLOCK_MONOTONIC
_clock_gettime: Any = numba.types.ExternalFunction("clock_gettime", numba.int32(numba.int32, numba.uintp))


class Phase(NamedTuple):
    """The part of a run, from `start_progress` to `end_progress`, that one call of the kernel performs."""

    start_progress: float
    end_progress: float
    seconds: float
    work: float  # if finite, progress is measured in work, and `seconds` is only a timeout
    temperature: float  # at progress 0, in units of `temperature_unit`
    temperature_unit: float
    penalty: float  # at progress 0; 0 keeps the loads' prices and penalties constant
    price_floor: float
    price_step: float
    move_cost: float  # of each operator that is away from its home cluster
    move_limit: int  # on the number of those operators
    move_target: float  # if positive, a phase with a penalty raises the move cost to keep that number near it
    mean_demand: float
    scoring_cost_limit: float
    loss_allowance: float
    stop: NDArray[np.uint8]
    timespec: IntArray  # two elements of scratch


@compile_inline
def read_clock(timespec: IntArray) -> float:
    _clock_gettime(_CLOCK, timespec.ctypes.data)
    return float(timespec[0] + 1e-9 * timespec[1])


@compile_inline
def compute_penalty_change(load: Any, demand: int) -> float:
    """Return the change in the augmented Lagrangian term of the LOAD record `load` if it gains `demand`."""
    before, after = load.price + load.penalty * load.excess, load.price + load.penalty * (load.excess + demand)
    before, after = before if before > 0.0 else 0.0, after if after > 0.0 else 0.0
    change: float = (after - before) * (after + before) * 0.5 / load.penalty
    return change


@compile_inline
def advance_phase(
    phase: Phase, loads: np.ndarray, move_cost: float, last_progress: float, progress: float
) -> tuple[float, float]:
    """Set the loads' penalties, and return the temperature and the price step, for `progress`."""
    temperature = phase.temperature * phase.temperature_unit
    if phase.penalty == 0.0:
        return temperature * (1.0 - progress) * (1.0 - progress), 0.0
    penalty = phase.penalty * (_FINAL_PENALTY / phase.penalty) ** (progress * progress)
    # The penalty must outweigh a raised move cost, or no operator leaves an overloaded cluster.
    price_floor = phase.price_floor + (move_cost - phase.move_cost) / phase.mean_demand
    growth = 1.0
    if progress > CLOSING_START:
        penalty *= _CLOSING_FACTOR ** ((progress - CLOSING_START) / (1.0 - CLOSING_START))
    if last_progress > CLOSING_START:
        growth = _OVERLOAD_FACTOR ** ((progress - last_progress) / (1.0 - CLOSING_START))
    for cluster in range(len(loads)):
        load = loads[cluster]
        if load.excess > 0:
            load.penalty_scale *= growth
        load.penalty = penalty * load.boost * load.penalty_scale * (load.price + price_floor)
    price_step = phase.price_step if phase.price_step * penalty < _PRICE_GAIN_LIMIT else _PRICE_GAIN_LIMIT / penalty
    return temperature * (_FINAL_TEMPERATURE / phase.temperature) ** progress, price_step


@compile_inline
def update_prices(loads: np.ndarray, price_step: float) -> None:
    """Update the multipliers after a sweep."""
    for cluster in range(len(loads)):
        load = loads[cluster]
        price = load.price + price_step * load.penalty * load.excess
        load.price = 0.0 if price < 0.0 else price if price < _MAXIMUM_PRICE else _MAXIMUM_PRICE
        # A small cluster that the backbone competes for needs many times its estimated price.
        boost = load.boost * (1.25 if load.excess > load.tolerance else 0.9)
        load.boost = 1.0 if boost < 1.0 else boost if boost < _MAXIMUM_BOOST else _MAXIMUM_BOOST


@compile_inline
def compute_initial_move_cost(phase: Phase) -> float:
    return phase.move_cost * (_INITIAL_MOVE_COST_FACTOR if phase.move_target * phase.penalty > 0.0 else 1.0)


@compile_inline
def update_move_cost(phase: Phase, loads: np.ndarray, move_cost: float, move_count: int) -> float:
    """Return the move cost after a sweep. It is the Lagrange multiplier of `phase.move_target`."""
    if phase.move_target == 0.0 or phase.penalty == 0.0:
        return move_cost
    for cluster in range(len(loads)):
        move_count += math.ceil(max(0, loads[cluster].excess) / phase.mean_demand)  # to remove the overload
    move_cost *= min(2.0, max(0.5, move_count / phase.move_target)) ** _MOVE_COST_EXPONENT
    return min(_MAXIMUM_PRICE, max(phase.move_cost, move_cost))
