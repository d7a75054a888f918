"""Seeded DAGs shaped like scientific workflows: repeated fan-out and fan-in, many outputs, heavy-tailed demands.

Every operator without a consumer is an output of weight 1. The operators of one stage have similar demands, and the
stages differ by orders of magnitude.
"""

import itertools
from collections.abc import Callable, Iterable, Sequence

import numpy as np

from ridethrough.model.pipeline import Operator, Output, Pipeline, Source

LARGEST_DEMAND_SHARE = 1 / 90  # of the total demand: about half of a mean cluster, with 60 clusters at 70%


class WorkflowBuilder:
    def __init__(self, generator: np.random.Generator) -> None:
        self.generator = generator
        self._inputs: list[tuple[int, ...]] = []
        self._demands: list[float] = []
        self._stage_demands: dict[str, float] = {}

    def add_stage(self, stage: str, inputs: Iterable[Sequence[int]]) -> list[int]:
        """Add one operator for each element of `inputs`, and return their indices."""
        start, median = len(self._inputs), self._stage_demands.setdefault(stage, self.generator.lognormal(4, 1.3))
        self._inputs += [tuple(dict.fromkeys(row)) for row in inputs]
        self._demands += (median * self.generator.lognormal(0, 0.7, len(self._inputs) - start)).tolist()
        return list(range(start, len(self._inputs)))

    def add_leaves(self, stage: str, count: int) -> list[int]:
        return self.add_stage(stage, [()] * count)

    def add_maps(self, stages: str, inputs: Sequence[int], shared: Sequence[int] = ()) -> list[int]:
        """Add, for each input, a chain of the space-separated `stages`. Each link also reads `shared`."""
        for stage in stages.split():
            inputs = self.add_stage(stage, [(index, *shared) for index in inputs])
        return list(inputs)

    def build_pipeline(self) -> Pipeline:
        demands = np.array(self._demands)
        for _ in range(20):
            demands = np.minimum(demands, LARGEST_DEMAND_SHARE * demands.sum())
        operators = tuple(
            Operator(
                f"task-{index}",
                "anomaly" if inputs else "aggregate",
                1 + int(demand),
                sources=() if inputs else (f"source-{index}",),
                inputs=tuple(f"task-{child}" for child in inputs),
            )
            for index, (inputs, demand) in enumerate(zip(self._inputs, demands, strict=True))
        )
        consumed = {name for operator in operators for name in operator.inputs}
        names = [name for operator in operators for name in operator.sources]
        return Pipeline(
            name="workflow",
            window_ms=1000,
            deadline_ms=1000,
            sources=tuple(Source(name, float(self.generator.lognormal(0, 0.7))) for name in names),
            operators=operators,
            outputs=tuple(Output(operator.name) for operator in operators if operator.name not in consumed),
        )


def add_mosaic(builder: WorkflowBuilder, size: int) -> None:
    """Three bands of tiles: pairwise differences, one global fit, a correction of each tile, and a merge."""
    bands = []
    for _ in range(3):
        tiles = builder.add_leaves("project", size // 24)
        pairs = [(tile, tile + step) for tile in tiles for step in (1, 2, 3, 9, 10, 11) if tile + step <= tiles[-1]]
        fit = builder.add_maps("model", builder.add_stage("concatenate", [builder.add_stage("difference", pairs)]))
        corrected = builder.add_maps("correct", tiles, fit)
        bands += builder.add_stage("merge", [corrected + builder.add_stage("index", [corrected])])
    builder.add_stage("view", [bands, *([band] for band in bands)])


def add_population(builder: WorkflowBuilder, size: int) -> None:
    """22 independent parts, each a wide merge that 14 outputs read: 308 outputs."""
    for _ in range(22):
        merged = builder.add_stage("merge", [builder.add_leaves("parse", size // 22 - 16)])
        inputs = merged + builder.add_leaves("sift", 1)
        builder.add_stage("overlap", [inputs] * 7)
        builder.add_stage("frequency", [inputs] * 7)


def add_lanes(builder: WorkflowBuilder, size: int) -> None:
    """Each of six inputs is split into parallel chains, which are merged again."""
    lanes = [
        builder.add_stage("merge", [builder.add_maps("filter convert encode map", [leaf] * (size // 24))])[0]
        for leaf in builder.add_leaves("split", 6)
    ]
    builder.add_maps("index report", builder.add_stage("combine", [lanes]))


def add_scatter(builder: WorkflowBuilder, size: int) -> None:
    """Two inputs that every task reads, and two outputs that read every task."""
    builder.add_stage("gather", [builder.add_stage("search", [builder.add_leaves("split", 2)] * (size - 4))] * 2)


def add_sweep(builder: WorkflowBuilder, size: int) -> None:
    """Many small diamonds, with two summaries for each group of them and a plot for every five groups."""
    summaries = []
    for _ in range(size // 66):
        baselines = builder.add_leaves("baseline", 16)
        runs, variants = builder.add_maps("run", baselines), builder.add_maps("variant", baselines)
        builder.add_stage("compare", [builder.add_stage("parse", zip(runs, variants, strict=True))])
        summaries += builder.add_stage("summarize", [runs])
    builder.add_stage("plot", [summaries[start : start + 5] for start in range(0, len(summaries), 5)])


def add_shuffle(builder: WorkflowBuilder, size: int) -> None:
    """A chain for each sample, a fan-out to 20 partitions, and a fan-in by partition."""
    samples = builder.add_maps("sort deduplicate label target realign", builder.add_leaves("align", size // 26))
    calls = [builder.add_maps("call", samples) for _ in range(20)]
    combined = builder.add_stage("combine", [builder.add_stage("genotype", calls)])
    builder.add_maps("select threshold", combined * 2)
    builder.add_stage("archive", [list(itertools.chain(*calls))])


def add_layers(builder: WorkflowBuilder, size: int) -> None:
    """Eight stages of uneven width. Each operator reads one to three nearby operators of the previous stage."""
    generator, weights = builder.generator, builder.generator.lognormal(0, 0.6, 8)
    widths = (size * np.append(np.sort(weights[:2])[::-1], weights[2:] / np.arange(1, 7)) + 1).tolist()
    first, *others = (max(2, int(size * width / sum(widths))) for width in widths)
    level = builder.add_leaves("read", first)
    for depth, width in enumerate(others):
        groups: list[list[int]] = [[] for _ in range(width)]
        for position, index in enumerate(level):
            groups[position * width // len(level)].append(index)
        for position, group in enumerate(groups):
            offsets = generator.integers(-4, 5, generator.integers(not group, 3))
            group += [level[(position * len(level) // width + offset) % len(level)] for offset in offsets]
        level = builder.add_stage(f"stage-{depth}", groups)


# The shape, and the approximate number of operators.
WORKFLOWS: dict[str, tuple[Callable[[WorkflowBuilder, int], None], int]] = {
    "mosaic-small": (add_mosaic, 500),
    "mosaic": (add_mosaic, 6500),
    "population": (add_population, 900),
    "lanes": (add_lanes, 1700),
    "scatter-small": (add_scatter, 200),
    "scatter": (add_scatter, 1000),
    "sweep": (add_sweep, 3300),
    "shuffle": (add_shuffle, 700),
    "layers": (add_layers, 2000),
}


def build_workflow(name: str, generator: np.random.Generator, scale: int = 1) -> Pipeline:
    (add_shape, size), builder = WORKFLOWS[name], WorkflowBuilder(generator)
    add_shape(builder, size * scale)
    return builder.build_pipeline()
