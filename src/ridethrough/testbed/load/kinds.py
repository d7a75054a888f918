"""The names of the generated signals and of the ways to send them. The command line imports them without numpy."""

from typing import Literal

SignalKind = Literal["white", "autocorrelated", "trending", "quantized", "cross-correlated"]
# `http` posts each request to one gateway, and `redundant-http` to all of them.
IngestKind = Literal["producer", "http", "redundant-http", "c37118"]
