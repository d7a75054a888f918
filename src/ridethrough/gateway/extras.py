"""Reports a missing optional dependency."""

import importlib

from ridethrough.model.errors import InvalidInputError


def require_extra(module_name: str, extra: str) -> None:
    try:
        importlib.import_module(module_name)
    except ModuleNotFoundError:
        raise InvalidInputError(
            f"{module_name} is not installed; install ridethrough with the extra [{extra}]"
        ) from None
