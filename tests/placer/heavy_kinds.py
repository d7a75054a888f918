"""An operator kind with a given CPU time per window, whose state counts its windows."""

import time


class BusyCounter:
    def __init__(self, context):
        self._cpu_seconds, self._count = context.parameters["cpu_seconds"], 0

    def evaluate_window(self, window):
        end_time = time.thread_time() + self._cpu_seconds
        while time.thread_time() < end_time:
            pass
        return self._count

    def commit_window(self, window):
        self._count += 1

    def encode_state(self):
        return str(self._count).encode()

    def restore_state(self, state):
        self._count = int(state)
