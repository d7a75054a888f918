"""The on-disk cache of all Numba kernels. A missing, stale, corrupt or unwritable cache costs only a compilation."""

import contextlib
import hashlib
import os
import re
import stat
import tempfile
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import numba
from numba.core import event
from numba.core.registry import cpu_target
from numba.core.runtime.nrt import rtsys

_core: Any = numba.core  # its caching and config modules are untyped
_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(r"^from ridethrough([\w.]*) import (\([^)]*\)|.*)", re.MULTILINE)


@cache
def _read_module(path: Path) -> tuple[bytes, list[Path]]:
    """Return the module's source, and the modules of this package that it imports."""
    source, imports = path.read_bytes(), []
    for module, names in _IMPORT_PATTERN.findall(source.decode()):
        base = _PACKAGE_DIRECTORY.joinpath(*module.split("."))
        if base.is_dir():
            imports += [base / "__init__.py", *(base / f"{name}.py" for name in re.findall(r"\w+", names))]
        else:
            imports.append(base.with_suffix(".py"))
    return source, [path for path in imports if path.is_file()]


@cache
def _compute_source_digest(path: Path) -> str:
    """Hash a module and its transitive imports, whose functions, constants and tuple layouts its kernels contain."""
    paths, digest = [path], hashlib.sha256()
    for current in paths:
        source, imports = _read_module(current)
        digest.update(source)
        paths += [imported for imported in dict.fromkeys(imports) if imported not in paths]
    return digest.hexdigest()[:16]


class _TolerantCache(_core.caching.FunctionCache):  # type: ignore[misc]
    def load_overload(self, signature: Any, context: Any) -> Any:
        try:
            return super().load_overload(signature, context)
        except Exception:  # Numba does not sync its files, and a damaged pickle can raise anything
            with contextlib.suppress(OSError):
                self.flush()
            return None

    def save_overload(self, signature: Any, result: Any) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(signature, result)


def _create_temporary_cache(function: Callable[..., Any]) -> _TolerantCache:
    directory = Path(tempfile.gettempdir(), f"ridethrough-kernels-{os.geteuid()}")
    directory.mkdir(0o700, exist_ok=True)
    status = directory.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(f"{directory} is not private, and a cache contains executable code")
    configured, _core.config.CACHE_DIR = _core.config.CACHE_DIR, str(directory)
    try:
        return _TolerantCache(function)
    finally:
        _core.config.CACHE_DIR = configured


def create_cache(function: Callable[..., Any]) -> Any:
    """Return a cache in one of Numba's directories, or else in a private temporary one, or else a disabled cache.

    Numba checks only the kernel's own file, and only after it has unpickled types that may no longer exist. So the
    cache's file names contain a digest of the sources, and one version never opens the files of another.
    """
    with contextlib.suppress(OSError, RuntimeError):
        function.__qualname__ += "_" + _compute_source_digest(Path(function.__code__.co_filename))
        try:
            return _TolerantCache(function)
        except RuntimeError:  # NUMBA_CACHE_DIR, the package and the user's cache directory are all unwritable
            return _create_temporary_cache(function)
    return _core.caching.NullCache()


def has_disk_cache(kernel: Any) -> bool:
    return isinstance(kernel._cache, _TolerantCache)


class _CacheMissError(Exception):
    pass


class _CacheMissListener(event.Listener):
    def on_start(self, event: event.Event) -> None:
        raise _CacheMissError

    def on_end(self, event: event.Event) -> None:
        pass


def load_from_cache(warm_up: Callable[[], None]) -> bool:
    """Return whether every kernel that `warm_up` calls was in Numba's cache.

    Before it reads its cache, Numba calls `refresh`, which imports every implementation that it can compile, and
    scipy.linalg. A cached kernel needs only the runtime's symbols. See journal/memory.md.
    """
    context = cpu_target.target_context
    context.refresh = partial(rtsys.initialize, context)
    try:
        with event.install_listener("numba:compile", _CacheMissListener()):
            warm_up()
    except _CacheMissError:
        return False
    finally:
        del context.refresh
    return True
