"""Reads the index of the last applied log entry from a stopped member's bbolt database.

A page starts with its ID (8 bytes), flags (2), element count (2) and overflow page count (4). Pages 0 and 1 each name a
root page, and the one with the greater transaction ID is current. etcd's `meta` bucket sorts last and is small, so it
is stored inline in the root's last leaf, where each value follows its key.
"""

import mmap
import struct
from pathlib import Path

_META_PAGE = struct.Struct("=24xI4xQ24xQ")  # page size, root page ID, transaction ID
_PAGE_HEADER = struct.Struct("=8xHHI")
_BRANCH_ELEMENT = struct.Struct("=8xQ")  # child page ID
_BRANCH_FLAG = 1
_MAX_TREE_DEPTH = 4
_APPLIED_INDEX_KEY = b"consistent_index"


def read_applied_index(path: Path) -> int:
    """Return 0 if the database at `path` is absent, is malformed or has applied no entry."""
    try:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            first_meta = _META_PAGE.unpack_from(content)
            second_meta = _META_PAGE.unpack_from(content, first_meta[0])
            page_size, page_id, _ = max(first_meta, second_meta, key=lambda meta: meta[2])
            for _ in range(_MAX_TREE_DEPTH):
                offset = page_id * page_size
                flags, element_count, overflow_count = _PAGE_HEADER.unpack_from(content, offset)
                body = content[offset + _PAGE_HEADER.size : offset + (1 + overflow_count) * page_size]
                if flags != _BRANCH_FLAG:
                    _, key, value = body.rpartition(_APPLIED_INDEX_KEY)
                    return int.from_bytes(value[:8]) if key else 0
                (page_id,) = _BRANCH_ELEMENT.unpack_from(body, (element_count - 1) * _BRANCH_ELEMENT.size)
    except (FileNotFoundError, ValueError, OverflowError, struct.error):
        pass
    return 0
