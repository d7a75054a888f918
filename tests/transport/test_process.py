import subprocess
import sys

TRIM_SCRIPT = """
import asyncio
import psutil
from ridethrough.transport import process

async def serve(shutdown):
    limit = psutil.Process().memory_info().rss + 20_000_000
    await asyncio.to_thread(lambda: len([bytes([index]) * 1_000_000 for index in range(40)]))
    assert psutil.Process().memory_info().rss > limit
    trims = []
    task = asyncio.create_task(process.trim_heap_periodically(lambda: trims.append(True)))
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
