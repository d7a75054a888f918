"""Starts child processes that the kernel kills when their parent exits, even if they are paused.

The kernel tracks the parent *thread*, so start children from a thread that lasts as long as the process.
`wrap_command` runs this file as a script, so it imports only the standard library.
"""

import ctypes
import os
import signal
import sys
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from multiprocessing.process import BaseProcess

_PR_SET_PDEATHSIG = 1


def exit_with_parent(parent_id: int) -> None:
    """Call in a new child. `parent_id` was read before the fork, which reveals a parent that has already exited."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent_id:
        os._exit(1)


def fork_process(target: Callable[..., None], *arguments: object) -> "BaseProcess":
    """Run `target(*arguments)` in a fork. The caller must run no other thread."""
    import multiprocessing

    def run_target(parent_id: int) -> None:
        exit_with_parent(parent_id)
        target(*arguments)

    process = multiprocessing.get_context("fork").Process(target=run_target, args=(os.getpid(),))
    process.start()
    return process


def wrap_command(command: Sequence[str]) -> list[str]:
    """Return the arguments that run `command` as such a child. Unlike `preexec_fn`, this is safe with threads."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    os.execvp(sys.argv[2], sys.argv[2:])
