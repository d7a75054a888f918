"""The `estimate` kind. See journal/estimate.md."""

from ridethrough.operators.analytics.estimate.operators import Merge, Scan

__all__ = ["Merge", "Scan"]
