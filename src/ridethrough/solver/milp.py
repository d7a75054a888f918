"""Linear and mixed-integer linear programs, on HiGHS."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from ridethrough.model.arrays import FloatArray

Constraint = tuple[Any, ArrayLike, ArrayLike]  # a dense or sparse matrix, and the lower and upper bounds of its rows


class ProgramResult(NamedTuple):
    values: FloatArray | None  # None if no solution was found
    lower_bound: float  # on the cost of a program with integers
    is_complete: bool  # no solution is better than both `values` and the option `objective_bound`


def solve_program(
    costs: FloatArray,
    constraints: Sequence[Constraint],
    bounds: tuple[ArrayLike, ArrayLike] = (0, 1),
    is_integer: ArrayLike = True,
    **options: float | str,
) -> ProgramResult:
    """Minimize `costs @ values`, by default over binary variables. `options` are those of HiGHS."""
    import highspy  # deferred: most commands solve no program
    from scipy.sparse import csr_array, vstack

    blocks = [csr_array(constraint[0], dtype=np.float64) for constraint in constraints]
    matrix, model = vstack(blocks, "csc"), highspy.HighsLp()
    model.num_row_, model.num_col_ = matrix.shape
    model.col_cost_ = costs
    model.col_lower_, model.col_upper_ = (np.full(len(costs), bound, np.float64) for bound in bounds)
    model.row_lower_, model.row_upper_ = (
        np.concatenate([np.full(constraint[0].shape[0], constraint[side], np.float64) for constraint in constraints])
        for side in (1, 2)
    )
    types = highspy.HighsVarType.kContinuous, highspy.HighsVarType.kInteger
    model.integrality_ = [types[flag] for flag in np.full(len(costs), is_integer).tolist()]
    model.a_matrix_.start_, model.a_matrix_.index_, model.a_matrix_.value_ = matrix.indptr, matrix.indices, matrix.data
    highs = highspy.Highs()  # type: ignore[no-untyped-call]
    for name, value in {"output_flag": False, "threads": 1, **options}.items():
        highs.setOptionValue(name, value)
    highs.passModel(model)
    highs.run()

    info, statuses = highs.getInfo(), highspy.HighsModelStatus
    is_complete = highs.getModelStatus() in (statuses.kOptimal, statuses.kInfeasible, statuses.kObjectiveBound)
    is_feasible = info.primal_solution_status == highspy.SolutionStatus.kSolutionStatusFeasible
    values = np.array(highs.getSolution().col_value) if is_feasible else None
    return ProgramResult(values, info.mip_dual_bound, is_complete)
