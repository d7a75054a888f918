"""Numba intrinsics for the prefetch instruction and for `memmove`."""

from typing import Any

from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic


def _define_prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """`prefetch(array, index)` starts loading the element at that flat index. One out of bounds has no effect."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        address, word = builder.bitcast(builder.gep(data, [arguments[1]]), ir.IntType(8).as_pointer()), ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [address.type, word, word, word])
        function = builder.module.declare_intrinsic("llvm.prefetch", [address.type], function_type)
        builder.call(function, [address, word(0), word(3), word(1)])  # for reading, into every level of the data cache
        return arguments[1]

    return index(array, index), generate_code


def _define_move(typing_context: Any, array: Any, start: Any, stop: Any, target: Any) -> Any:
    """`move_words(array, start, stop, target)` copies `array[start:stop]` to the index `target`. They may overlap."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        origin, destination = builder.gep(data, [arguments[1]]), builder.gep(data, [arguments[3]])
        cgutils.raw_memmove(builder, destination, origin, builder.sub(arguments[2], arguments[1]), 8)  # type: ignore[no-untyped-call]
        return arguments[3]

    return target(array, start, stop, target), generate_code


prefetch: Any = intrinsic(_define_prefetch)
move_words: Any = intrinsic(_define_move)
