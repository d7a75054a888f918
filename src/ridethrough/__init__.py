"""Failure-aware operator placement and streaming runtime."""

from importlib import import_module
from typing import TYPE_CHECKING

from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError

if TYPE_CHECKING:
    from ridethrough.client.connection import Client, connect
    from ridethrough.client.producer.api import Producer
    from ridethrough.model.data.result import Result
    from ridethrough.model.documents.loading import load_inventory, load_pipeline
    from ridethrough.model.documents.placement import Placement
    from ridethrough.model.inventory import Inventory
    from ridethrough.model.pipeline import Pipeline
    from ridethrough.operators.interface import Classification, OperatorContext, OperatorWindow
    from ridethrough.operators.testing import OperatorHarness
    from ridethrough.solver.library import (
        Evaluation,
        evaluate_placement,
        plan_capacity,
        plan_placement,
        repair_placement,
    )

__all__ = [
    "Classification",
    "Client",
    "Evaluation",
    "InvalidInputError",
    "Inventory",
    "OperatorContext",
    "OperatorHarness",
    "OperatorWindow",
    "Pipeline",
    "Placement",
    "PlacementRefusedError",
    "Producer",
    "Result",
    "RidethroughError",
    "connect",
    "evaluate_placement",
    "load_inventory",
    "load_pipeline",
    "plan_capacity",
    "plan_placement",
    "repair_placement",
]

# Imported on first use, so that the command line starts without numpy.
_LAZY_MODULES = {
    "Client": "client.connection",
    "connect": "client.connection",
    "Producer": "client.producer.api",
    "load_inventory": "model.documents.loading",
    "load_pipeline": "model.documents.loading",
    "Inventory": "model.inventory",
    "Pipeline": "model.pipeline",
    "Result": "model.data.result",
    "Placement": "model.documents.placement",
    **dict.fromkeys(
        ("Evaluation", "evaluate_placement", "plan_capacity", "plan_placement", "repair_placement"), "solver.library"
    ),
    **dict.fromkeys(("Classification", "OperatorContext", "OperatorWindow"), "operators.interface"),
    "OperatorHarness": "operators.testing",
}


def __getattr__(name: str) -> object:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_LAZY_MODULES[name]}"), name)
