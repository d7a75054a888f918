"""The rules of `capacity` and `demand`. Each check raises `InvalidInputError`."""

import re

from ridethrough.model.documents.messages import format_entry, quote_value, suggest_name
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NAME_LENGTH, MAX_RESOURCE_UNITS, NAME_PATTERN
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.resources import (
    MAX_MACHINE_AMOUNT,
    MAX_RESOURCE_COUNT,
    MEASURED_RESOURCES,
    UNITS,
    Resources,
    expand_resources,
)


def check_amounts(field: str, resources: Resources) -> None:
    if not isinstance(resources, dict):
        return
    for name, amount in resources.items():
        if len(name) > MAX_NAME_LENGTH or not re.fullmatch(NAME_PATTERN, name):
            raise InvalidInputError(f"{field}: invalid name {quote_value(name)}; a name matches {NAME_PATTERN}")
        noun, limit = ("an integer", MAX_RESOURCE_UNITS) if name == UNITS else ("a number", MAX_MACHINE_AMOUNT)
        if not 0 <= amount <= limit or (name == UNITS and amount != int(amount)):
            raise InvalidInputError(f"{field}: {name}: expected {noun} >= 0 and <= {limit:,}, got {amount}")
    if not any(resources.values()):
        raise InvalidInputError(f"{field}: every amount is 0; give at least one resource a positive amount")


def check_capacities(inventory: Inventory) -> None:
    declaring_clusters = {
        name: cluster.name for cluster in reversed(inventory.clusters) for name in expand_resources(cluster.capacity)
    }
    if len(declaring_clusters) > MAX_RESOURCE_COUNT:
        raise InvalidInputError(
            f"clusters: their capacities name {len(declaring_clusters)} resources; the limit is {MAX_RESOURCE_COUNT}"
        )
    for index, cluster in enumerate(inventory.clusters):
        field = f"{format_entry('clusters', index, cluster.name)}: capacity"
        check_amounts(field, cluster.capacity)
        for name in MEASURED_RESOURCES:
            if name in declaring_clusters and not expand_resources(cluster.capacity).get(name):
                raise InvalidInputError(
                    f"{field}: has no {name}, which cluster {quote_value(declaring_clusters[name])} declares; "
                    f"{name} is measured, so give every cluster a positive amount, or omit it everywhere"
                )


def check_demands(pipeline: Pipeline, inventory: Inventory) -> None:
    declared = {name for cluster in inventory.clusters for name in expand_resources(cluster.capacity)}
    entries = [("analytics", index, item.name, item.demand) for index, item in enumerate(pipeline.analytics or ())]
    entries += [("operators", index, item.name, item.demand) for index, item in enumerate(pipeline.operators)]
    for collection, index, entry_name, demand in entries:
        for name in expand_resources(demand or {}):
            if name not in declared:
                remedy = suggest_name(name, sorted(declared), "add it to a cluster's capacity, or remove the demand")
                raise InvalidInputError(
                    f"{format_entry(collection, index, entry_name)}: demand: "
                    f"no cluster declares the resource {quote_value(name)}; {remedy}"
                )
