"""A librdkafka plugin that confines a client's connections to this host.

A client connects to any address that a broker advertises, at any time. Only its `connect_cb` can refuse one before the
first byte, and the Python package does not expose that. A plugin can set it, through librdkafka's public interface.
The plugin is built in memory, so that the installation needs no C compiler.
journal/bugs/V13-kafka-plaintext-before-the-host-check.md has the alternatives.
"""

import ctypes
import errno
import os
import struct
from functools import cache
from pathlib import Path

import llvmlite.binding as llvm
from confluent_kafka import cimpl

from ridethrough.model.errors import RidethroughError

REFUSAL_TEXT = os.strerror(errno.EADDRNOTAVAIL)  # in the client's error for a refused connection

# The callback binds the socket to its destination's address, which fails for that of another host. With
# `ip_nonlocal_bind` it succeeds, but then no handshake can complete, because the answer is addressed to that host.
# It is not Python code: librdkafka calls it with a broker's lock held, so waiting for the GIL could deadlock.
_CONNECT_CALLBACK_IR = f"""
declare i32 @bind(i32, i8*, i32)
declare i32 @connect(i32, i8*, i32)
declare i8* @memcpy(i8*, i8*, i64)
declare i8* @memset(i8*, i32, i64)
declare i32* @__errno_location()

define i32 @connect_locally(i32 %socket, i8* %destination, i32 %length, i8* %broker_name, i8* %opaque) {{
  %size = zext i32 %length to i64
  %source = alloca i8, i64 %size, align 8
  call i8* @memcpy(i8* %source, i8* %destination, i64 %size)
  %source_port = getelementptr i8, i8* %source, i64 2  ; in sockaddr_in and in sockaddr_in6
  call i8* @memset(i8* %source_port, i32 0, i64 2)
  %bind_status = call i32 @bind(i32 %socket, i8* %source, i32 %length)
  %is_bound = icmp eq i32 %bind_status, 0
  br i1 %is_bound, label %start_connection, label %read_errno
start_connection:
  %connect_status = call i32 @connect(i32 %socket, i8* %destination, i32 %length)
  %is_connected = icmp eq i32 %connect_status, 0
  br i1 %is_connected, label %return_success, label %read_errno
read_errno:
  %errno_address = call i32* @__errno_location()
  %errno = load i32, i32* %errno_address
  %is_in_progress = icmp eq i32 %errno, {errno.EINPROGRESS}
  br i1 %is_in_progress, label %return_success, label %return_errno
return_errno:
  ret i32 %errno
return_success:
  ret i32 0
}}
"""
_ENTRY_POINT = "conf_init"
_EntryPoint = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
_retained_objects: list[object] = []  # they own the code that librdkafka calls

# From the ELF specification, for 64-bit files.
_FILE_HEADER, _SEGMENT = struct.Struct("=16sHHIQQQIHHHHHH"), struct.Struct("=IIQQQQQQ")
_SYMBOL, _DYNAMIC_SECTION, _HASH_TABLE = struct.Struct("=IBBHQQ"), struct.Struct("=12Q"), struct.Struct("=5I")
_ET_DYN, _PT_LOAD, _PT_DYNAMIC, _PT_GNU_STACK, _PF_READ_WRITE = 3, 1, 2, 0x6474E551, 6
_DT_HASH, _DT_STRTAB, _DT_SYMTAB, _DT_STRSZ, _DT_SYMENT = 4, 5, 6, 10, 11
_GLOBAL_FUNCTION, _SHN_ABS = 0x12, 0xFFF1


@cache
def create_plugin() -> str:
    """Return the value for `plugin.library.paths`. It is valid only in this process."""
    callback_address = _compile_connect_callback()
    set_callback = ctypes.CDLL(cimpl.__file__).rd_kafka_conf_set_connect_cb  # of the librdkafka that it links to
    set_callback.argtypes, set_callback.restype = [ctypes.c_void_p, ctypes.c_void_p], None

    def configure_client(configuration: int, *_: object) -> int:
        set_callback(configuration, callback_address)
        return 0

    _retained_objects.append(entry_point := _EntryPoint(configure_client))
    entry_address = ctypes.cast(entry_point, ctypes.c_void_p).value or 0
    try:
        descriptor = os.memfd_create("ridethrough-kafka-plugin")
        os.write(descriptor, _encode_shared_object(_ENTRY_POINT, entry_address))
        library = ctypes.CDLL(path := f"/proc/self/fd/{descriptor}")
        if ctypes.cast(library[_ENTRY_POINT], ctypes.c_void_p).value != entry_address:
            raise OSError("the dynamic loader relocates absolute symbols, as glibc did before 2.28")
    except OSError as error:
        reason = f"cannot confine Kafka plaintext to this host: {error}; set security.protocol in kafka.properties"
        raise RidethroughError(reason) from None
    return path


def _compile_connect_callback() -> int:
    """Return its address."""
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    machine = llvm.Target.from_default_triple().create_target_machine(jit=True)
    _retained_objects.append(engine := llvm.create_mcjit_compiler(llvm.parse_assembly(_CONNECT_CALLBACK_IR), machine))
    return int(engine.get_function_address("connect_locally"))


def _encode_shared_object(name: str, address: int) -> bytes:
    """Return an ELF file without code, whose only symbol is `name` with the absolute value `address`."""
    with Path("/proc/self/exe").open("rb") as executable:
        identification, _, machine, version, _, _, _, flags, *_ = _FILE_HEADER.unpack(
            executable.read(_FILE_HEADER.size)
        )
    segment_count, strings = 3, f"\0{name}\0".encode()
    symbols = bytes(_SYMBOL.size) + _SYMBOL.pack(1, _GLOBAL_FUNCTION, 0, _SHN_ABS, address, 0)
    dynamic_offset = _FILE_HEADER.size + segment_count * _SEGMENT.size
    symbols_offset = dynamic_offset + _DYNAMIC_SECTION.size
    hash_offset = symbols_offset + len(symbols)
    strings_offset = hash_offset + _HASH_TABLE.size
    file_size, page_size = strings_offset + len(strings), os.sysconf("SC_PAGE_SIZE")
    tables = _DT_SYMTAB, symbols_offset, _DT_HASH, hash_offset, _DT_STRTAB, strings_offset
    sizes = _FILE_HEADER.size, _SEGMENT.size, segment_count
    parts = [
        _FILE_HEADER.pack(identification, _ET_DYN, machine, version, 0, _FILE_HEADER.size, 0, flags, *sizes, 0, 0, 0),
        _SEGMENT.pack(_PT_LOAD, _PF_READ_WRITE, 0, 0, 0, file_size, file_size, page_size),
        _SEGMENT.pack(_PT_DYNAMIC, _PF_READ_WRITE, *[dynamic_offset] * 3, *[_DYNAMIC_SECTION.size] * 2, 8),
        _SEGMENT.pack(_PT_GNU_STACK, _PF_READ_WRITE, 0, 0, 0, 0, 0, 16),  # or the loader makes the stacks executable
        _DYNAMIC_SECTION.pack(*tables, _DT_STRSZ, len(strings), _DT_SYMENT, _SYMBOL.size, 0, 0),
        symbols,
        _HASH_TABLE.pack(1, 2, 1, 0, 0),  # one bucket and two symbols; the bucket's chain has only symbol 1
        strings,
    ]
    return b"".join(parts)
