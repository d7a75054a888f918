"""Runs random pipelines, placements and faults through the array data plane, and compares with a naive computation."""

import copy
import math
import statistics

import numpy as np
import pytest

from ridethrough.model.data.result import build_statistics
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.transport.messages import Stage
from tests.table_plane import (
    START_NS,
    START_TIME,
    TablePlane,
    TableProducer,
    compile_version,
    make_ownership,
    make_views,
)

WORKER_COUNT = 5


def draw_pipeline(generator, name):
    """Two families of leaves partition the sources, and each aggregate reads a random set of disjoint operators."""
    metrics = [("power",), ("power", "angle"), ("angle", "power", "voltage")][generator.integers(3)]
    sources = [
        Source(f"s{index}", 1.0 + index, [None, 4.0][generator.integers(2)], [None, ("power",)][index % 5 == 4])
        for index in range(generator.integers(4, 40))
    ]
    operators, scopes = [], {}
    for _ in range(generator.integers(1, 3)):
        order = generator.permutation(len(sources)) if generator.random() < 0.5 else np.arange(len(sources))
        for part in np.array_split(order, generator.integers(2, min(16, len(sources)))):
            kind = (
                generator.choice(["aggregate", "anomaly", "custom"], p=[0.9, 0.05, 0.05]) if operators else "aggregate"
            )
            operators.append(Operator(f"o{len(operators)}", str(kind), 1, tuple(f"s{index}" for index in part)))
            scopes[operators[-1].name] = set(part.tolist())
    unused = [operator.name for operator in operators]
    for _ in range(generator.integers(1, 10)):
        kind, inputs, scope = "anomaly" if generator.random() < 0.15 else "aggregate", [], set()
        candidates = unused if generator.random() < 0.85 else list(scopes)
        for child in generator.permutation(candidates)[: generator.integers(1, 8)].tolist():
            if kind != "aggregate" or not scope & scopes[child]:
                inputs.append(child)
                scope |= scopes[child]
        operators.append(Operator(f"o{len(operators)}", kind, 1, inputs=tuple(inputs)))
        unused = [*(item for item in unused if item not in inputs), operators[-1].name]
        scopes[operators[-1].name] = scope
    return Pipeline(
        name=name,
        window_ms=1000,
        deadline_ms=1000,
        metrics=metrics,
        angle_metrics=("angle",) * ("angle" in metrics),
        min_completeness=0.5,
        sources=tuple(sources),
        operators=tuple(operators),
        outputs=tuple(Output(item) for item in scopes if item in unused or generator.random() < 0.1),
    )


class NaivePipeline:
    """Draws one window's readings, and derives what each operator must produce from sets and lists."""

    def __init__(self, generator, pipeline, slots, failed_slots):
        self.pipeline, self.failed_slots = pipeline, failed_slots
        self.operators = {operator.name: operator for operator in pipeline.operators}
        self.slots = dict(zip(self.operators, slots, strict=True))
        # Owners 1 to 3 send. Owner 4 has crashed.
        owner_sets = [(1,), (2,), (1, 3), (4, 2), (4,), ()]
        self.owners = [owner_sets[generator.choice(6, p=[0.3, 0.3, 0.2, 0.1, 0.05, 0.05])] for _ in pipeline.sources]
        offset, spread = [(0, 100), (1e9, 1e-3)][generator.integers(2)]
        self.readings = {}  # by source and metric: the offsets in the window and the values
        for index, source in enumerate(pipeline.sources):
            is_silent = generator.random() < 0.1
            for metric in source.metrics or pipeline.metrics:
                count = 0 if is_silent else generator.choice([0, 1, 3, 4, 9], p=[0.02, 0.03, 0.15, 0.5, 0.3])
                times = np.sort(generator.choice(20, count, replace=False)) * 50_000_000
                values = generator.normal(*((3.0, 0.5) if metric == "angle" else (offset, spread)), count)
                self.readings[index, metric] = times.tolist(), values.tolist()

    def move_operators(self, slots):
        moved = copy.copy(self)
        moved.slots = dict(zip(self.operators, slots, strict=True))
        return moved

    def list_counts(self, source):
        return [len(times) for (index, _), (times, _) in self.readings.items() if index == source]

    def is_tabular(self, name):
        return self.operators[name].kind == "aggregate" and all(map(self.is_tabular, self.operators[name].inputs))

    def find_sources(self, name, excluded_slots):
        if self.slots[name] in excluded_slots:
            return set()
        upstream = (self.find_sources(child, excluded_slots) for child in self.operators[name].inputs)
        return {int(source[1:]) for source in self.operators[name].sources}.union(*upstream)

    def classify_sources(self, name):
        """Return the missing reason of each of the operator's sources, or None for a covered one."""
        assigned, live = self.find_sources(name, {-1}), self.find_sources(name, {-1, *self.failed_slots})
        reasons = {}
        for source in self.find_sources(name, ()):
            counts, required_count = self.list_counts(source), 2 if self.pipeline.sources[source].rate else 1
            if source not in assigned:
                reasons[source] = "shed"
            elif not self.owners[source]:
                reasons[source] = "silent"
            elif source not in live or self.owners[source] == (4,):
                reasons[source] = "cut_off"
            else:
                reasons[source] = None if min(counts) >= required_count else "incomplete" if any(counts) else "silent"
        return reasons

    def list_covered(self, name):
        return sorted(source for source, reason in self.classify_sources(name).items() if reason is None)

    def check_statistics(self, actual, covered):
        for metric in self.pipeline.metrics:
            series = [self.readings[source, metric][1] for source in covered if (source, metric) in self.readings]
            values, result = [value for item in series for value in item], actual[metric]
            assert (result.count, result.min, result.max) == (
                len(values),
                min(values, default=None),
                max(values, default=None),
            )
            assert result.sum == pytest.approx(math.fsum(values), rel=1e-12, abs=1e-9)
            assert result.total == pytest.approx(
                sum(compute_mean(metric, item) for item in series), rel=1e-12, abs=1e-9
            )
            if values:
                length = min(abs(np.exp(1j * np.array(values)).mean()), 1)
                stddev = math.sqrt(-2 * math.log(length)) if metric == "angle" else statistics.pstdev(values)
                assert result.mean == pytest.approx(compute_mean(metric, values), rel=1e-12, abs=1e-9)
                assert result.stddev == pytest.approx(stddev, rel=1e-9, abs=1e-7 if metric == "angle" else 0)

    def check_host_input(self, item, operator, needs_means):
        summary = item.partial.summary
        covered, metrics = self.list_covered(operator.name), self.pipeline.metrics
        assert list(summary.covered) == covered
        self.check_statistics(build_statistics(metrics, summary.moments), covered)
        series = {source: [self.readings.get((source, metric), ([], [])) for metric in metrics] for source in covered}
        if needs_means:
            rows = np.frombuffer(summary.source_means).reshape(-1, 1 + len(metrics))
            expected = [
                [source, *map(compute_mean, metrics, (pair[1] for pair in series[source]))] for source in covered
            ]
            np.testing.assert_allclose(rows[rows[:, 0].argsort()], expected, rtol=1e-12, atol=1e-9)
        if operator.kind == "custom":
            raw = {}
            for part in item.readings:
                chunks = np.split(part.readings, part.counts.sum(axis=1).cumsum()[:-1])
                raw |= {source: chunk.tolist() for source, chunk in zip(part.sources.tolist(), chunks, strict=True)}
            assert raw == {
                source: [[value, time] for pair in pairs for time, value in zip(*pair, strict=True)]
                for source, pairs in series.items()
            }


def compute_mean(metric, values):
    if not values:
        return math.nan
    return np.angle(np.exp(1j * np.array(values)).sum()) if metric == "angle" else math.fsum(values) / len(values)


def send_window(generator, naive, producer):
    """Every producer gets every source, in a random order and with repeats. Only its own may count."""
    metrics = naive.pipeline.metrics
    rows = [
        (source, metrics.index(metric), START_NS + time, value)
        for (source, metric), pair in naive.readings.items()
        for time, value in zip(*pair, strict=True)
    ]
    order = np.arange(len(rows)) if generator.random() < 0.5 else generator.permutation(len(rows))
    order = np.concatenate([order, order[::3]])
    sources, metric_indices, times, values = (np.array(column)[order] for column in zip(*rows, strict=True))
    frames = producer.set_watermark(START_NS, producer.indices, START_TIME)
    outcomes = producer.reducer.add_readings(sources, times, values, metric_indices, START_TIME + 1).outcomes
    assert (outcomes == 0).sum() == len(rows)
    for part in np.array_split(generator.permutation(producer.indices), 3):
        frames += producer.set_watermark(START_NS + 10**9, part, START_TIME + 1)
    return frames


def draw_slots(generator, pipeline):
    slots = generator.integers(generator.integers(1, WORKER_COUNT + 1), size=len(pipeline.operators))
    return np.where(generator.random(len(slots)) < generator.choice([0, 0.1]), -1, slots).tolist()


def draw_standby_epoch(generator, naive):
    is_moved = generator.random(len(naive.slots)) < generator.choice([0, 0.15, 0.6])
    return naive.move_operators(np.where(is_moved, draw_slots(generator, naive.pipeline), list(naive.slots.values())))


@pytest.mark.parametrize(("seed", "has_standby"), [(seed, seed >= 150) for seed in range(230)])
def test_every_output_and_host_input_equals_the_naive_computation(seed, has_standby):
    generator = np.random.default_rng(seed)
    pipelines = [draw_pipeline(generator, f"p{index}") for index in range(generator.integers(1, 4))]
    versions, failed_slots = list(map(compile_version, pipelines)), {1} if generator.random() < 0.5 else set()
    naives = [NaivePipeline(generator, item, draw_slots(generator, item), failed_slots) for item in pipelines]
    ownerships = []
    for naive in naives:
        groups = {key: [index for index, item in enumerate(naive.owners) if item == key] for key in naive.owners if key}
        ownerships.append(make_ownership(naive.pipeline.name, groups))
    first_slots = [slot for item in pipelines for slot in draw_slots(generator, item)]
    first_views = make_views(versions, first_slots, ownerships, 1, WORKER_COUNT)
    standbys = [draw_standby_epoch(generator, naive) for naive in naives] if has_standby else []
    slots, secondary_slots = ([slot for item in items for slot in item.slots.values()] for items in (naives, standbys))
    fields = {"secondary_slots": np.array(secondary_slots, np.int32)} if has_standby else {}
    views = make_views(versions, slots, ownerships, 3, WORKER_COUNT, **fields)

    plane, producers = TablePlane(first_views), []
    plane.set_time(1.0)
    for slot in failed_slots:
        del plane.workers[str(slot)]
    for naive, first_view, view in zip(naives, first_views, views, strict=True):
        for owner in (1, 2, 3):
            producers.append((producer := TableProducer(first_view, owner), view))
            plane.queue += send_window(generator, naive, producer)
    plane.run_until(1.0, generator)
    for producer, view in producers:  # the replays and some records arrive before the epoch
        plane.queue += producer.activate_epoch(view, plane.now.wall)
    plane.activate_epoch(views, addresses=["0", "2"])
    plane.run_until(1.0, generator)
    plane.activate_epoch(views, addresses=["1", "3", "4"])
    plane.run_until(1.9, generator)

    host_inputs = {
        (int(address), item.deployment.name, item.partial.operator): item
        for address, item in plane.host_inputs
        if item.record.epoch.number == 3
    }
    for naive, view in zip(naives + standbys, views + views, strict=False):
        pipeline = naive.pipeline
        instances = range(len(pipeline.operators))
        instances = list(map(view.instances.get_secondary_instance, instances) if naive in standbys else instances)
        for name in filter(naive.is_tabular, (output.operator for output in pipeline.outputs)):
            epoch = 3 - view.instances.is_secondary(instances[view.graph.outputs[name]])
            result, covered = plane.get_result(name, pipeline.name, epoch), naive.list_covered(name)
            assert (list(result.covered) if result else []) == covered
            if result:
                assert (result.epoch, result.commit_epoch) == (epoch, 3)
                reasons = naive.classify_sources(name)
                assert result.missing_reasons == {f"s{index}": reason for index, reason in reasons.items() if reason}
                below_rate = [i for i in covered if pipeline.sources[i].rate and min(naive.list_counts(i)) < 4]
                assert result.below_rate == [f"s{index}" for index in below_rate]
                naive.check_statistics(result.metrics, covered)
                partials = plane.partials[pipeline.name, name, epoch, START_TIME]
                if any(partial.stage == Stage.COMPLETE for _, partial in partials):
                    assert all(
                        list(item.summary.covered) == covered for _, item in partials if item.stage == Stage.COMPLETE
                    )
        for index, operator in zip(instances, pipeline.operators, strict=True):
            consumers = [item.name for item in pipeline.operators if operator.name in item.inputs]
            hosts = (
                [name for name in consumers if not naive.is_tabular(name)] if naive.is_tabular(operator.name) else []
            )
            hosts += [operator.name] * (operator.kind != "aggregate" and bool(operator.sources))
            for name in hosts if naive.list_covered(operator.name) else ():
                if naive.slots[name] not in (-1, *failed_slots):
                    item = host_inputs[naive.slots[name], pipeline.name, index]
                    naive.check_host_input(item, operator, needs_means=naive.operators[name].kind == "anomaly")
