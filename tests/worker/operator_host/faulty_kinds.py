"""Operator kinds that misbehave once, in the window whose first reading selects the fault."""

import os
import signal
import time

SEGFAULT, HANG, LEAK, EXCEPTION, COMMIT_CRASH = range(1, 6)


class FaultyCounter:
    def __init__(self, context):
        self._count, self._padding = 0, bytes(context.parameters.get("padding_bytes", 0))

    def evaluate_window(self, window):
        fault = window.readings["value"].values[0]
        if fault == SEGFAULT:
            os.kill(os.getpid(), signal.SIGSEGV)
        elif fault in (HANG, LEAK):
            self.leaked = b"x" * (200 << 20) if fault == LEAK else b""
            time.sleep(3600)
        elif fault == EXCEPTION:
            raise ValueError("bad model")
        return self._count

    def commit_window(self, window):
        if window.readings["value"].values[0] == COMMIT_CRASH:
            os.abort()
        self._count += 1

    def encode_state(self):
        return bytes([self._count]) + self._padding

    def restore_state(self, state):
        self._count = state[0]
        assert state[1:] == self._padding
