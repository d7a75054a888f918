"""Starts a placer."""

import gc
import sys

from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.planning.kernel_loading import load_kernels
from ridethrough.placer.server import serve_placer
from ridethrough.process.logs import configure_logging
from ridethrough.process.setup import use_single_arena

# The event loop reacquires the GIL for every event, and waits this long each time while another thread computes.
GIL_SWITCH_INTERVAL = 0.0002


def run_placer(
    config: PlacerConfig,
) -> None:
    """Run a placer until SIGTERM or SIGINT."""
    configure_logging(f"placer:{config.index}")
    use_single_arena()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL)
    gc.set_threshold(20_000, 20, 100)  # a full collection stalls the event loop for tens of milliseconds
    load_kernels()
    serve_placer(config)
