"""Both epochs of a commit as one graph under one assignment, to which the data plane's code applies unchanged.

An operator has one *instance* if the two epochs share it, and otherwise two. The first has the operator's own index.
The *copies*, which only the standby epoch uses, follow them. A copy reads only copies and shared instances, and no
other instance reads a copy. So no path mixes the epochs, and a shared instance's record serves both.
"""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import asdict, replace

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, compute_offsets, expand_ranges
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch.placement import UNASSIGNED


def find_copied_operators(graph: CompiledGraph, slots: IndexArray, secondary_slots: IndexArray) -> BoolArray:
    """Mark the operators of `graph` that the two epochs of a commit compute separately.

    Any other is *shared*: it has the same worker and only shared inputs in both, and is computed once.
    """
    is_assigned = (slots != UNASSIGNED) | (secondary_slots != UNASSIGNED)
    return graph.find_downstream((slots != secondary_slots).nonzero()[0], is_assigned)


class InstanceGraph(CompiledGraph, frozen=True, eq=False, kw_only=True):
    """A graph with copies. Its `outputs` are the primary epoch's. It is never encoded."""

    original: CompiledGraph
    operators: IntArray  # of each instance
    secondary_instances: IntArray  # of each operator, in the standby epoch

    @cached_property
    def heights(self) -> list[int]:
        heights = self.original.heights
        return heights + [heights[operator] for operator in self.operators[len(heights) :].tolist()]

    @cached_property
    def output_names(self) -> dict[int, str]:
        names = self.original.output_names
        return names | {self.secondary_instances.item(index): name for index, name in names.items()}


class Instances(NamedTuple):
    """One deployment's instances. Without a copy, `graph` is the deployment's own."""

    graph: CompiledGraph
    slots: IndexArray  # of each instance
    offset: int  # added to an instance's index, it gives a key that is unique among the commit's deployments

    def get_operator(self, instance: int) -> int:
        return self.graph.operators.item(instance) if isinstance(self.graph, InstanceGraph) else instance

    def get_secondary_instance(self, operator: int) -> int:
        """Return the instance of `operator` that the standby epoch uses."""
        return self.graph.secondary_instances.item(operator) if isinstance(self.graph, InstanceGraph) else operator

    def is_secondary(self, instance: int) -> bool:
        """Whether `instance` is a copy."""
        return self.get_operator(instance) != instance


def add_copies(graph: CompiledGraph, is_copied: BoolArray) -> InstanceGraph:
    copied, count = is_copied.nonzero()[0], len(is_copied)
    operators, secondary = np.concatenate([np.arange(count), copied]), np.arange(count)
    secondary[copied] = np.arange(count, len(operators))
    input_counts = np.diff(graph.input_offsets).astype(np.int64)[operators]
    edges = expand_ranges(graph.input_offsets[copied].astype(np.int64), input_counts[count:])
    inputs = np.concatenate([graph.input_operators, secondary[graph.input_operators[edges]]])
    is_run_copied = is_copied[graph.run_leaves]
    run_leaves = graph.run_leaves.repeat(1 + is_run_copied)
    run_leaves[np.cumsum(1 + is_run_copied)[is_run_copied] - 1] = secondary[graph.run_leaves[is_run_copied]]
    copy_specs = {
        secondary.item(index): replace(
            spec, input_names={secondary.item(child): name for child, name in spec.input_names.items()}
        )
        for index, spec in graph.specs.items()
        if is_copied[index]
    }
    fields: dict[str, Any] = asdict(graph) | {
        **{name: getattr(graph, name)[operators] for name in ("demands", "levels", "leaf_sizes", "needs_source_means")},
        "input_offsets": compute_offsets(input_counts),
        "input_operators": inputs,
        "consumer_offsets": compute_offsets(np.bincount(inputs, minlength=len(operators))),
        "consumer_operators": np.arange(len(operators)).repeat(input_counts)[inputs.argsort(kind="stable")],
        "run_starts": graph.run_starts.repeat(1 + is_run_copied),
        "run_leaves": run_leaves,
        "specs": graph.specs | copy_specs,
    }
    return InstanceGraph(**fields, original=graph, operators=operators, secondary_instances=secondary)
