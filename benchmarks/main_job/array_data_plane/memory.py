"""Times the cores in one process, with warm caches and no transport."""

import collections
import time

from ridethrough.transport.messages.table_frames import RowFrame
from tests.table_plane import START_TIME, TablePlane


class Stopwatch:
    def __init__(self):
        self.seconds = collections.Counter()

    def time_call(self, phase, function, *arguments):
        start = time.thread_time()
        value = function(*arguments)
        self.seconds[phase] += time.thread_time() - start
        return value


def run_window(workload, plane, producers, window_index, stopwatch):
    """Return the frames of the window that went to a worker."""
    window_seconds = workload.window_ns / 1e9
    window = START_TIME * 10**9 // workload.window_ns + window_index
    plane.set_time((window_index + 1) * window_seconds)
    queue, frames, wall_time = collections.deque(), [], plane.now.wall
    for index, producer in enumerate(producers):
        for slice_index in range(workload.slice_count):
            readings = workload.create_readings(index, window, slice_index)
            if stopwatch.time_call("reduce", producer.reducer.add_readings, *readings, wall_time).any():
                raise AssertionError(f"producer {index} refused a reading of window {window}")
        watermark = (window + 1) * workload.window_ns, workload.producer_sources[index], wall_time
        for sealed in stopwatch.time_call("seal", producer.reducer.advance_watermark, *watermark):
            queue += stopwatch.time_call("route", producer.router.route_rows, sealed, wall_time)
    start = time.thread_time()
    while (worker := plane.workers.get(queue[0][0])) is not None:
        _, frame, *_ = queue.popleft()
        frames.append(frame)
        (worker.accept_rows if type(frame) is RowFrame else worker.accept_records)(frame, plane.now)
        queue += worker.collect_emission(plane.now)[0]
        if len(queue) > 1 and queue[0][0] not in plane.workers:
            queue.rotate(-1)
    stopwatch.seconds["workers"] += time.thread_time() - start
    plane.partials.clear()
    stopwatch.time_call("subscriber", plane.deliver_frame, *queue[0][:2])
    result = plane.get_result(pipeline=workload.pipeline.name, window_index=window_index)
    workload.check_result(result)
    if result.coverage < 1:
        raise AssertionError(f"window {window} has the coverage {result.coverage}")
    return frames


def run_in_memory(workload, window_count=50):
    """This also loads every kernel, which forked processes then share."""
    start = time.thread_time()
    plane, first_window = TablePlane([workload.view]), START_TIME * 10**9 // workload.window_ns
    activation_seconds = (time.thread_time() - start) / workload.worker_count
    producers = [workload.create_producer(index, first_window) for index in range(len(workload.slices))]
    for window_index in range(5 + window_count):
        if window_index <= 5:
            stopwatch = Stopwatch()
        frames = run_window(workload, plane, producers, window_index, stopwatch)
    seconds = {phase: total / window_count for phase, total in stopwatch.seconds.items()}
    producer_seconds = seconds["reduce"] + seconds["seal"] + seconds["route"]
    row_frame_count = sum(type(frame) is RowFrame for frame in frames)
    print(
        f"in memory, {window_count} checked windows of {workload.reading_count:,} readings, "
        f"{row_frame_count} row frames and {len(frames) - row_frame_count} record frames:\n"
        f"  workers: {seconds['workers'] * 1e3:.2f} ms per window, {seconds['workers'] / len(frames) * 1e6:.1f} us per "
        f"frame; {activation_seconds * 1e3:.2f} ms each to activate an epoch\n"
        f"  producers: {producer_seconds / workload.reading_count * 1e9:.1f} ns per reading, of which "
        f"{seconds['reduce'] / workload.reading_count * 1e9:.1f} on arrival; each seals a window in "
        f"{seconds['seal'] / len(producers) * 1e3:.2f} ms and routes it in "
        f"{seconds['route'] / len(producers) * 1e3:.2f}\n"
        f"  subscriber: {seconds['subscriber'] * 1e6:.0f} us to decode a result",
        flush=True,
    )
    return len(frames)
