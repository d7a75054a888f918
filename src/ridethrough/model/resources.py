"""Named resources.

`units` is pooled over a cluster. Every other resource is a *machine resource*: it must fit the operator's machine,
which has an even share of its cluster's capacity. Arrays hold machine resources as integer multiples of 1 / `SCALE`,
so that every process computes the same sums.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta

from ridethrough.model.arrays import IntArray
from ridethrough.model.fields import ResourceUnits

UNITS = "units"
CPU = "cpu"
MEMORY = "memory_mib"
MEASURED_RESOURCES = (CPU, MEMORY)

SCALE = 1_000_000
MAX_MACHINE_AMOUNT = 10**11
MAX_RESOURCE_COUNT = 32

# An integer `n` means `{units: n}`. `validation` checks a mapping's values, so that an error can name the key.
Resources = ResourceUnits | Annotated[dict[str, int | float], Meta(min_length=1, max_length=MAX_RESOURCE_COUNT)]


def expand_resources(resources: Resources) -> Mapping[str, float]:
    return resources if isinstance(resources, dict) else {UNITS: resources}


def get_units(resources: Resources) -> int:
    return int(resources.get(UNITS, 0)) if isinstance(resources, dict) else resources


def list_machine_resources(entries: Iterable[Resources]) -> tuple[str, ...]:
    """Return the sorted names of the machine resources in `entries`."""
    return tuple(sorted({name for entry in entries if isinstance(entry, dict) for name in entry} - {UNITS}))


def tabulate_resources(entries: Sequence[Resources], names: Sequence[str]) -> IntArray:
    """Return the scaled amounts of the machine resources `names`, with one row for each of `entries`."""
    amounts = np.zeros((len(entries), len(names)))
    for column, name in enumerate(names):
        amounts[:, column] = [entry.get(name, 0) if isinstance(entry, dict) else 0 for entry in entries]
    scaled: IntArray = np.maximum(np.rint(amounts * SCALE), amounts > 0).astype(np.int64)
    return scaled


def select_memory(amounts: IntArray, names: Sequence[str]) -> IntArray:
    """Return `amounts` with 0 for each of the resources `names` except memory."""
    return amounts * np.array([name == MEMORY for name in names], np.int64)


def format_amount(amount: float) -> str:
    """Return the unscaled `amount` with at most six decimals."""
    return f"{amount:.6f}".rstrip("0").rstrip(".")


def format_totals(entries: Iterable[Resources]) -> str:
    """Return the sum of `entries`: a bare number if they have only `units`, and otherwise each resource by name."""
    totals: dict[str, float] = {}
    for entry in entries:
        for name, amount in expand_resources(entry).items():
            totals[name] = totals.get(name, 0) + amount
    if set(totals) == {UNITS}:
        return f"{int(totals[UNITS]):,}"
    return ", ".join(f"{format_amount(amount)} {name}" for name, amount in totals.items())
