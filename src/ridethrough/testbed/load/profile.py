"""The parameters that, with a pipeline, determine every generated reading."""

from typing import Annotated

import msgspec
from msgspec import Meta

from ridethrough.model.fields import Probability
from ridethrough.testbed.load.kinds import SignalKind


class LoadProfile(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    seed: Annotated[int, Meta(ge=0)] = 1
    start_time: float = 0.0  # Unix seconds. Steps begin after the classifiers' warm-up, counted from this time.
    rate_scale: Annotated[float, Meta(gt=0, le=1000)] = 1.0  # multiplies every source's rate
    skew: Annotated[float, Meta(ge=0, le=3)] = 0.8  # log-normal sigma of the rates of sources that declare none
    burst_factor: Annotated[int, Meta(ge=1, le=100)] = 3  # rate multiplier during a burst; 1 disables bursts
    has_frame_rates: bool = False  # rounds each rate to one of a few, and disables bursts and incomplete windows
    late_share: Probability = 0.0  # of the sources; their readings and watermarks are delayed
    max_delay_ms: Annotated[int, Meta(ge=0, le=60_000)] = 300
    silent_share: Probability = 0.0  # half of them are silent from the start, and the other half changes
    incomplete_share: Probability = 0.0  # of the source-windows; they have half of their readings
    signal: SignalKind = "white"  # the ordinary variation of the sources
    step_sigma: Annotated[float, Meta(ge=0, le=100)] = 6.0  # size of the steps in classifier inputs; 0 disables them
    tick_ms: Annotated[int, Meta(ge=1, le=60_000)] = 100  # interval between batches
