"""The names of the generated signals and of the ways to send them. The command line imports them without numpy."""

from typing import Literal

SignalKind = Literal["white", "autocorrelated", "trending", "quantized", "cross-correlated"]
# `http` posts each request to one gateway, and `redundant-http` to all of them. `haproxy` is like `http`, with
# that load balancer between each generator and the gateways. `paired-http` posts each window to two gateways.
IngestKind = Literal["producer", "http", "haproxy", "redundant-http", "paired-http", "c37118", "kafka"]
