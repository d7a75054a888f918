"""yyjson's C interface, for Numba kernels."""

import math
import sys
from importlib.util import find_spec
from typing import Any

import numpy as np
from llvmlite import binding
from numba import types

from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.native import get_address
from ridethrough.solver.jit import compile_inline

# From yyjson.h. A document starts with the address of its values, an allocator and the count of the bytes read. A value
# is a tag and an 8-byte payload, and a tag is a length above an 8-bit type. A container's keys and values follow it,
# and its payload is the size of all of them and itself in bytes.
READ_SIZE_OFFSET, VALUE_SIZE, PAYLOAD_OFFSET, LENGTH_SHIFT, TYPE_MASK, SUBTYPE_MASK = 40, 16, 8, 8, 0x07, 0x1F
NULL, BOOLEAN, NUMBER, STRING, ARRAY, OBJECT = range(2, 8)
TRUE, UNSIGNED, SIGNED, REAL = 0x0B, 0x04, 0x0C, 0x14
READ_IN_SITU, STOP_WHEN_DONE, _ALLOW_INF_AND_NAN = 1, 2, 16
PADDING_SIZE = 8  # yyjson needs four zero bytes after its input, and a key is read as one word
_ALLOCATOR_SIZE = 64

_ADDRESS = types.intp
_initialize_pool: Any = types.ExternalFunction("yyjson_alc_pool_init", types.int8(_ADDRESS, _ADDRESS, types.intp))
_read_document: Any = types.ExternalFunction(
    "yyjson_read_opts", _ADDRESS(_ADDRESS, types.intp, types.uint32, _ADDRESS, _ADDRESS)
)


def _load_library() -> bool:
    """The `yyjson` package has no wheel for the newest Python versions, so it may be absent."""
    spec = find_spec("cyyjson")
    if spec is None or spec.origin is None or sys.maxsize < 2**32:
        return False
    binding.load_library_permanently(spec.origin)
    return all(binding.address_of_symbol(function.symbol) for function in (_initialize_pool, _read_document))


IS_AVAILABLE = _load_library()


@compile_inline
def read_document(address: int, size: int, flags: int, pool: ByteArray) -> int:
    """Return the address of the document, which replaces the previous one in `pool`, or 0."""
    allocator = get_address(pool, 0)
    _initialize_pool(allocator, allocator + _ALLOCATOR_SIZE, len(pool) - _ALLOCATOR_SIZE)
    return int(_read_document(address, size, flags | _ALLOW_INF_AND_NAN, allocator, 0))


@compile_inline
def convert_number(kind: int, payload: int) -> float:
    if kind == REAL:
        return float(np.int64(payload).view(np.float64))
    return math.nan if kind == NULL else float(np.uint64(payload)) if kind == UNSIGNED else float(payload)
