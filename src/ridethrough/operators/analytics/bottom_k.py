"""The `bottom_k` kind."""

from ridethrough.operators.analytics import top_k


class Scan(top_k.Scan):
    sign = -1


class Merge(top_k.Merge):
    sign = -1
