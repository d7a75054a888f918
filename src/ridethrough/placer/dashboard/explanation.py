"""Explains one source: its state in the latest window, and its paths to an output in the current epoch."""

import itertools
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.epoch.owners import SHARDED_HTTP, InputKind
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.reports.explanation import (
    NO_RESULT_REASON,
    NOT_UPSTREAM_REASON,
    PENDING_REASON,
    Explanation,
    PathStep,
    SourceOwner,
)
from ridethrough.placer.dashboard.sources import COVERED, SOURCE_STATES, SourceTable

MAX_LISTED_PATHS = 100
MAX_SUGGESTED_NAMES = 5


def _find_source(view: PipelineView, name: str) -> int:
    names = view.catalog.source_names
    if name in names:
        return names.index(name)
    if name in (aliases := view.catalog.aliases or {}):
        return aliases[name]
    part = name.strip().lower()
    similar = ", ".join(itertools.islice((item for item in names if part in item.lower()), MAX_SUGGESTED_NAMES))
    hint = f"; similar names: {similar}" if similar else ""
    raise InvalidInputError(f"pipeline {view.deployment.name!r} has no source {name!r}{hint}")


def _generate_paths(graph: CompiledGraph, source: int, output: int, is_included: list[bool]) -> Iterator[list[int]]:
    """`is_included` marks the operators upstream of `output`, so every partial path leads to a complete one."""
    stack = [[leaf] for leaf in graph.find_edges(np.array([source]))[1].tolist()[::-1] if is_included[leaf]]
    while stack:
        if (operator := (path := stack.pop())[-1]) == output:
            yield path
            continue
        start, stop = graph.consumer_offsets[operator : operator + 2]
        stack += [[*path, item] for item in graph.consumer_operators[start:stop].tolist()[::-1] if is_included[item]]


def _describe_step(view: PipelineView, operator: int) -> PathStep:
    epoch, index = view.record.epoch, view.deployment.operator_offset + operator
    slot = epoch.operator_slots.item(index)
    copy_slot = epoch.get_operator_slots(is_secondary=True).item(index)
    worker, standby, copy = (
        None if item == UNASSIGNED else epoch.format_worker_name(item)
        for item in (slot, epoch.get_standby_slot(index), UNASSIGNED if copy_slot == slot else copy_slot)
    )
    cluster = None if slot == UNASSIGNED else epoch.cluster_names[epoch.find_cluster(slot)]
    return PathStep(view.catalog.operator_names[operator], cluster, worker, standby, standby_epoch_worker=copy)


def _add_owners(explanation: Explanation, view: PipelineView, source: int) -> Explanation:
    epoch = view.record.epoch
    ownership = epoch.find_ownership(view.deployment.name)
    group = next((item for item in ownership.groups if source in item.sources), None)
    owners = group.owners if group else ()
    if group is None or group.input == SHARDED_HTTP:
        owners = next((shard.owners for shard in ownership.shards if source in shard.sources), ())
    members = {item.incarnation: SourceOwner(item.name, item.cluster or None) for item in epoch.gateways}
    prefix = "producer" if group and group.input.kind is InputKind.PRODUCER else "gateway"
    return replace(
        explanation,
        input=group and group.input.kind.value,
        input_name=group.input.name if group and group.input != SHARDED_HTTP else "",
        owners=tuple(members.get(owner) or SourceOwner(f"{prefix}:{owner:x}") for owner in owners),
    )


def explain_source(
    view: PipelineView, output: str, name: str, table: SourceTable | None, is_pending: bool
) -> Explanation:
    """`table` is None before the output's first result. While `is_pending`, that result is not due yet."""
    graph, epoch, source = view.graph, view.record.epoch, _find_source(view, name)
    name = view.catalog.source_names[source]
    operator, is_assigned = graph.outputs[output], epoch.operator_slots[view.deployment.operators] != UNASSIGNED
    is_upstream = graph.find_upstream(operator, np.ones_like(is_assigned)).tolist()
    paths = list(itertools.islice(_generate_paths(graph, source, operator, is_upstream), MAX_LISTED_PATHS + 1))
    row = table.find_row(name) if table else None
    if not paths:
        reason = NOT_UPSTREAM_REASON
    elif not graph.mark_sources(graph.find_upstream(operator, is_assigned))[source]:
        reason = "shed"
    else:  # a result that lacks the row predates the update that added the source
        reason = PENDING_REASON if is_pending or (table and table.result) else NO_RESULT_REASON
    explanation = Explanation(
        pipeline=view.deployment.name,
        output=output,
        source=name,
        value=view.catalog.source_values.item(source),
        reason=reason,
        epoch=epoch.number,
        paths=[[_describe_step(view, item) for item in path] for path in paths[:MAX_LISTED_PATHS]],
        has_more_paths=len(paths) > MAX_LISTED_PATHS,
    )
    explanation = _add_owners(explanation, view, source)
    return explanation if table is None or row is None else _add_observation(explanation, table, row)


def _add_observation(explanation: Explanation, table: SourceTable, row: int) -> Explanation:
    since_ms, state, result = table.since_ms.item(row), table.states.item(row), table.result
    explanation = replace(explanation, since_ms=since_ms, is_since_exact=since_ms > table.start_ms)
    if result is None:
        return explanation
    reason: str | None = None if state == COVERED else SOURCE_STATES[state]
    return replace(
        explanation,
        covered=reason is None,
        reason=result.missing_reasons[explanation.source] if reason == "operator_failed" else reason,
        below_rate=explanation.source in result.below_rate,
        window_start_ms=result.window_start_ms,
        on_time=result.on_time,
    )
