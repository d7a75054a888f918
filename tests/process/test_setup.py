import subprocess
import sys

TRIM_SCRIPT = """
import asyncio
import psutil
from ridethrough.process import setup as process

async def serve(shutdown):
    limit = psutil.Process().memory_info().rss + 20_000_000
    await asyncio.to_thread(lambda: len([bytes([index]) * 1_000_000 for index in range(40)]))
    assert psutil.Process().memory_info().rss > limit
    trims = []
    run_in_thread = asyncio.to_thread

    async def record_trim(*arguments):  # on the event loop: in the thread, it would race with trims.clear()
        trims.append(await run_in_thread(*arguments))

    asyncio.to_thread = record_trim
    task = asyncio.create_task(process.trim_heap_periodically())
    async with asyncio.timeout(30):
        while psutil.Process().memory_info().rss > limit:
            await asyncio.sleep(0.01)

    chunks = [bytes([index]) * 1_000_000 for index in range(40)]
    trims.clear()
    async with asyncio.timeout(30):
        while not trims:
            await asyncio.sleep(0.001)
        del chunks  # freed after the trim, without any further growth
        while psutil.Process().memory_info().rss > limit:
            await asyncio.sleep(0.01)
    assert not task.done()

process.TRIM_POLL_INTERVAL = 0.01
process.use_single_arena()
process.run_process("test", serve)
"""


def test_memory_that_a_thread_freed_is_retained_until_the_heap_is_trimmed():
    subprocess.run([sys.executable, "-c", TRIM_SCRIPT], check=True)


DESCRIPTOR_SCRIPT = """
import os, re
from pathlib import Path
from ridethrough.process.setup import run_process

def read_table_size():
    return re.search("FDSize.*", Path("/proc/self/status").read_text())[0]

async def serve(shutdown):
    initial_size = read_table_size()
    for _ in range(500):
        os.dup(2)
    assert read_table_size() == initial_size

run_process("test", serve)
"""


def test_new_connections_do_not_grow_the_descriptor_table():
    subprocess.run([sys.executable, "-c", DESCRIPTOR_SCRIPT], check=True)
