"""Stops a real placer at one step of a commit. test_commit_steps.py puts this directory on the testbed's PYTHONPATH.

The first placer that reaches STEP deletes the file `$BREAKPOINT_DIRECTORY/STEP`, and sends itself SIGSTOP.
"""

import asyncio
import os
import signal
from pathlib import Path

from ridethrough.placer.api.changes import ChangeApplier
from ridethrough.store.etcd.client import EtcdStore

DIRECTORY = Path(os.environ["BREAKPOINT_DIRECTORY"])
SEND_ITERATION_COUNT = 8  # of the event loop, in which a request on an open connection is written
original_put, original_swap, original_apply = EtcdStore.put, EtcdStore.compare_and_swap, ChangeApplier.apply_submissions


def stop_at_step(step):
    """Return whether this process was stopped and resumed."""
    try:
        (DIRECTORY / step).unlink()
    except FileNotFoundError:
        return False
    signal.raise_signal(signal.SIGSTOP)
    return True


async def put_value(store, *arguments):
    stop_at_step("before_blob")
    await original_put(store, *arguments)
    stop_at_step("after_blob")


async def swap_value(store, key, expected, value, *arguments):
    was_stopped = stop_at_step("before_swap")
    swap = asyncio.ensure_future(original_swap(store, key, expected, value, *arguments))
    for _ in range(SEND_ITERATION_COUNT):
        await asyncio.sleep(0)
    stop_at_step("during_swap")
    actual = await swap
    stop_at_step("after_swap")
    if was_stopped:
        (DIRECTORY / ("swap_applied" if actual == value else "swap_refused")).touch()
    return actual


async def apply_submissions(applier, submissions):
    await original_apply(applier, submissions)
    stop_at_step("before_acknowledgement")


EtcdStore.put, EtcdStore.compare_and_swap, ChangeApplier.apply_submissions = put_value, swap_value, apply_submissions
