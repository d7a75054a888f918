"""SIMD vectors of 16 float32 for kernels. LLVM splits them on narrower processors. Nothing here checks bounds.

Its automatic vectorizer adds alias checks and scalar remainders, which dominate on rows of about 100 elements.
"""

import operator
from collections.abc import Callable
from typing import Any

import numba
from llvmlite import ir

WIDTH = 16

_numba: Any = numba  # its extension API is untyped
_FLOAT, _INDEX = ir.FloatType(), ir.IntType(32)
_VECTOR = ir.VectorType(_FLOAT, WIDTH)


class _VectorType(_numba.types.Type):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__("float32x16")


_vector_type = _VectorType()
_numba.extending.register_model(_VectorType)(
    lambda manager, value_type: _numba.extending.models.PrimitiveModel(manager, value_type, _VECTOR)
)


def _convert_operand(context: Any, builder: Any, value: Any, value_type: Any) -> Any:
    """Broadcast a scalar."""
    if value_type == _vector_type:
        return value
    scalar = context.cast(builder, value, value_type, _numba.float32)
    vector = builder.insert_element(_VECTOR(ir.Undefined), scalar, _INDEX(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(_INDEX, WIDTH)([0] * WIDTH))


def _get_pointer(context: Any, builder: Any, array_type: Any, array: Any, index: Any) -> Any:
    data = context.make_array(array_type)(context, builder, array).data
    return builder.bitcast(builder.gep(data, [index]), _VECTOR.as_pointer())


def _define_elementwise(generate: Callable[[Any, Any, Any], Any]) -> Any:
    def define(_: Any, first: Any, second: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pairs = zip(arguments, signature.args, strict=True)
            return generate(builder, *(_convert_operand(context, builder, *pair) for pair in pairs))

        return _vector_type(first, second), generate_code

    return _numba.extending.intrinsic(define)


def _overload_operator(function: Callable[..., Any], instruction: str) -> None:
    apply = _define_elementwise(lambda builder, *operands: getattr(builder, instruction)(*operands, flags=["contract"]))

    def select(first: Any, second: Any) -> Any:
        return (lambda first, second: apply(first, second)) if _vector_type in (first, second) else None

    _numba.extending.overload(function, strict=False, jit_options={"forceinline": True, "_nrt": False})(select)


def _select_minimum(builder: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered("<", first, second), first, second)


def _define_reduction(combine: Callable[[Any, Any, Any], Any]) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        [vector] = arguments
        for distance in (8, 4, 2, 1):
            mask = ir.VectorType(_INDEX, WIDTH)([lane ^ distance for lane in range(WIDTH)])
            vector = combine(builder, vector, builder.shuffle_vector(vector, vector, mask))
        return builder.extract_element(vector, _INDEX(0))

    return _numba.extending.intrinsic(lambda _, vector: (_numba.float32(vector), generate_code))


def _define_load(_: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, array, *arguments), align=4)

    return _vector_type(array, _numba.intp), generate_code


def _define_store(_: Any, array: Any, index: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, array, *arguments[:2])
        builder.store(_convert_operand(context, builder, arguments[2], value), pointer, align=4)
        return context.get_dummy_value()

    return _numba.void(array, _numba.intp, value), generate_code


def _define_gather(_: Any, array: Any, indices: Any, start: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data, vector = context.make_array(array)(context, builder, arguments[0]).data, _VECTOR(ir.Undefined)
        positions = builder.gep(context.make_array(indices)(context, builder, arguments[1]).data, [arguments[2]])
        for lane in map(_INDEX, range(WIDTH)):
            position = builder.zext(builder.load(builder.gep(positions, [lane])), ir.IntType(64))
            vector = builder.insert_element(vector, builder.load(builder.gep(data, [position])), lane)
        return vector

    return _vector_type(array, indices, _numba.intp), generate_code


def _define_search(_: Any, vector: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        matches = builder.fcmp_ordered("==", arguments[0], _convert_operand(context, builder, arguments[1], value))
        return builder.zext(builder.cttz(builder.bitcast(matches, ir.IntType(WIDTH)), ir.IntType(1)(0)), ir.IntType(64))

    return _numba.int64(vector, value), generate_code


for _function, _instruction in ((operator.add, "fadd"), (operator.sub, "fsub"), (operator.mul, "fmul")):
    _overload_operator(_function, _instruction)

# An index is into the flattened array. A scalar operand is broadcast.
load_vector: Any = _numba.extending.intrinsic(_define_load)  # (array, index)
store_vector: Any = _numba.extending.intrinsic(_define_store)  # (array, index, value)
gather_vector: Any = _numba.extending.intrinsic(_define_gather)  # (array, uint32 indices, index into those)
find_lane: Any = _numba.extending.intrinsic(_define_search)  # (vector, value): the first match, or WIDTH
take_minimum: Any = _define_elementwise(_select_minimum)
take_maximum: Any = _define_elementwise(
    lambda builder, first, second: builder.select(builder.fcmp_ordered(">", first, second), first, second)
)
reduce_minimum: Any = _define_reduction(_select_minimum)
reduce_sum: Any = _define_reduction(lambda builder, first, second: builder.fadd(first, second))
