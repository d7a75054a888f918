"""Finds the class of an operator that `model.analytics` or `model.alarms` has generated."""

import importlib

from ridethrough.model.analytics import ANALYTIC_KINDS
from ridethrough.model.pipeline import ALARM_KIND, ANALYTIC_KIND_PREFIX, MERGE_KIND_SUFFIX
from ridethrough.operators.analytics.alarms import AlarmOperator


def load_analytic(kind: str) -> type:
    """Import only the module of `kind`, so that no other process pays for its libraries."""
    if kind == ALARM_KIND:
        return AlarmOperator
    name = kind.removeprefix(ANALYTIC_KIND_PREFIX).removesuffix(MERGE_KIND_SUFFIX)
    if name not in ANALYTIC_KINDS:
        raise LookupError(f"this worker's version has no analytic of the kind {name!r}")
    module = importlib.import_module(f"{__package__}.{name}")
    loaded: type = module.Merge if kind.endswith(MERGE_KIND_SUFFIX) else module.Scan
    return loaded
