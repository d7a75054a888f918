"""Unaligned loads, vector comparisons and the C library's functions, for Numba kernels. Most check no bounds."""

import socket
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from ridethrough.solver.jit import compile_inline

_ADDRESS = types.intp
BLOCK_SIZE = 64
_recv: Any = types.ExternalFunction("recv", types.intp(types.intc, _ADDRESS, types.intp, types.intc))
_send: Any = types.ExternalFunction("send", types.intp(types.intc, _ADDRESS, types.intp, types.intc))
_DONTWAIT = int(socket.MSG_DONTWAIT)
_memmove: Any = types.ExternalFunction("memmove", _ADDRESS(_ADDRESS, _ADDRESS, types.intp))


@compile_inline
def get_address(array: NDArray[Any], byte_offset: int) -> int:
    return int(np.int64(array.ctypes.data)) + byte_offset


@compile_inline
def copy_bytes(target: NDArray[np.uint8], target_start: int, data: NDArray[np.uint8], start: int, size: int) -> None:
    _memmove(get_address(target, target_start), get_address(data, start), size)


@compile_inline
def receive_bytes(descriptor: int, target: NDArray[np.uint8], start: int, size: int) -> int:
    """Return the count of bytes read from a socket: 0 at its end, and -1 if none is ready or after an error."""
    return int(_recv(descriptor, get_address(target, start), size, _DONTWAIT))


@compile_inline
def send_bytes(descriptor: int, data: NDArray[np.uint8], start: int, size: int) -> int:
    """Return the count of bytes written to a socket, or -1 if its buffer is full or after an error."""
    return int(_send(descriptor, get_address(data, start), size, _DONTWAIT))


def _define_load(_: Any, address: Any) -> tuple[Any, Any]:
    def generate_code(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], context.get_value_type(types.int64).as_pointer()), align=1)

    return types.int64(_ADDRESS), generate_code


_load: Any = intrinsic(_define_load)


@compile_inline
def load_address(address: int) -> int:
    """Return the eight bytes at `address` in native byte order."""
    return int(_load(address))


@compile_inline
def load_word(data: NDArray[np.uint8], position: int) -> int:
    return load_address(get_address(data, position))


def _define_comparison(_: Any, address: Any, value: Any) -> tuple[Any, Any]:
    def generate_code(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        block_type, index_type = ir.VectorType(ir.IntType(8), BLOCK_SIZE), ir.IntType(32)
        block = builder.load(builder.inttoptr(arguments[0], block_type.as_pointer()), align=1)
        first = builder.insert_element(block_type(None), arguments[1], index_type(0))
        repeated = builder.shuffle_vector(first, first, ir.VectorType(index_type, BLOCK_SIZE)(None))
        return builder.bitcast(builder.icmp_unsigned("==", block, repeated), ir.IntType(BLOCK_SIZE))

    return types.int64(_ADDRESS, types.uint8), generate_code


def _define_trailing_zeros(_: Any, mask: Any) -> tuple[Any, Any]:
    return types.int64(types.int64), lambda _, builder, __, arguments: builder.cttz(arguments[0], ir.IntType(1)(0))


def _define_byte_swap(_: Any, word: Any) -> tuple[Any, Any]:
    return types.int64(types.int64), lambda _, builder, __, arguments: builder.bswap(arguments[0])


swap_bytes: Any = intrinsic(_define_byte_swap)
_compare_block: Any = intrinsic(_define_comparison)
count_trailing_zeros: Any = intrinsic(_define_trailing_zeros)  # 64 for 0


@compile_inline
def match_bytes(data: NDArray[np.uint8], start: int, value: int) -> int:
    """Return a mask whose bit `n` is set if `data[start + n]` exists and is `value`. `data` must fill a block."""
    overlap = max(start + BLOCK_SIZE - len(data), 0)
    mask = np.uint64(_compare_block(get_address(data, start - overlap), np.uint8(value)))
    return int(np.int64(mask >> np.uint64(overlap))) if overlap < BLOCK_SIZE else 0
