"""The names of the generated signals. The command line imports them without numpy."""

from typing import Literal

SignalKind = Literal["white", "autocorrelated", "trending", "quantized", "cross-correlated"]
