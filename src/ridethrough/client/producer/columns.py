"""Converts the columns that a caller passes to the Python producer."""

from collections.abc import Mapping, Sequence, Set
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyroaring import AbstractBitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.errors import InvalidInputError

Sources = Sequence[str] | Sequence[int] | NDArray[Any]

MIN_CACHED_LENGTH = 16  # of a column of names
MAX_CACHED_NAMES = 1 << 21


def convert_column(name: str, column: ArrayLike, kinds: str, description: str) -> NDArray[Any]:
    """A masked element becomes NaN if `kinds` includes floats, and is an error otherwise."""
    try:
        array = np.asarray(column)
    except ValueError as error:
        raise InvalidInputError(f"{name} must be a flat sequence of {description}: {error}") from None
    if array.ndim != 1 or (len(array) and array.dtype.kind not in kinds):
        raise InvalidInputError(
            f"{name} must be a flat sequence of {description}, got dtype {array.dtype} and shape {array.shape}"
        )
    if array is not column and np.ma.is_masked(column):
        if "f" not in kinds:
            raise InvalidInputError(f"{name} has masked elements; remove those readings, or mask their values instead")
        return np.where(np.ma.getmask(column), np.nan, array)
    return array


class SourceResolver:
    """Senders repeat their columns of names, and comparing one is several times faster than looking up each name."""

    def __init__(self) -> None:
        self._cache: dict[object, tuple[object, IntArray]] = {}  # a copy of each column, and its indices
        self._cached_count = 0
        self._indices: Mapping[str, int] | None = None  # of the names and the aliases; None without an alias

    def set_aliases(self, known: Mapping[str, int], aliases: Mapping[str, int]) -> None:
        """An alias takes precedence, because `known` keeps the names of removed sources."""
        if aliases or self._indices is not None:
            self._indices = {**known, **aliases} if aliases else None
            self._cache, self._cached_count = {}, 0

    def resolve_sources(self, sources: Sources, known: Mapping[str, int]) -> IntArray:
        """`known` has the index of each name, and only grows. The caller must not modify the result."""
        if type(sources) is not np.ndarray or sources.dtype.kind not in "iu":
            if isinstance(sources, str) or not hasattr(sources, "__len__") or getattr(sources, "ndim", 1) == 0:
                raise InvalidInputError(f"sources must be a sequence of names or indices, got {sources!r:.80}")
            if isinstance(first := next(iter(sources), None), str):
                return self._resolve_names(sources, first, self._indices or known)
            if isinstance(sources, Set | AbstractBitMap) or getattr(sources, "dtype", None) == np.object_:
                sources = np.array(list(sources))
        indices = convert_column("sources", sources, "iu", "names or indices").astype(np.int64, copy=False)
        if len(indices) and indices.view(np.uint64)[row := indices.view(np.uint64).argmax()] >= len(known):
            raise InvalidInputError(f"source index {indices[row]} is out of range for {len(known)} sources")
        return indices

    def _resolve_names(self, sources: Any, first: str, known: Mapping[str, int]) -> IntArray:
        is_text_array = type(sources) is np.ndarray and sources.dtype.kind == "U"
        names = sources if is_text_array or type(sources) is list else list(sources)
        content = (sources.dtype, sources.tobytes()) if is_text_array else names
        try:
            key = len(names), first, names[-1]
            if (cached := self._cache.get(key)) and cached[0] == content:
                return cached[1]
            indices = np.fromiter(
                map(known.__getitem__, sources.tolist() if is_text_array else names), np.int64, len(names)
            )
        except (KeyError, TypeError, ValueError) as error:
            raise InvalidInputError(f"unknown source {error!s:.200}") from None
        if MIN_CACHED_LENGTH <= len(names) <= MAX_CACHED_NAMES:
            self._cached_count += 0 if cached else len(names)
            if self._cached_count > MAX_CACHED_NAMES:
                self._cache, self._cached_count = {}, len(names)
            self._cache[key] = content if is_text_array else names.copy(), indices
        return indices
