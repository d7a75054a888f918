"""Measures the error of `estimate` and of its rivals, and how often its interval holds the truth, on real load curves.

Run it as `python -m benchmarks.operators.estimate`; `load_curves` says how to get the data. An error is the mean
absolute error over all windows of all outages, as a share of the error of `total / coverage`. For that rival, each
source's `value` is its mean absolute power over the year, which is the best case.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.operators import load_curves
from benchmarks.operators.load_curves import ORDINARY_PREFIXES, STEP_COUNT, mix_regions, read_network, select_curves
from ridethrough.operators.analytics.estimate.estimator import Estimator

OUTAGE_WINDOWS = 60
ALL_LOAD_PREFIXES = (*ORDINARY_PREFIXES, "HL", "AP", "Air", "Soil")  # with chargers and heat pumps
TUNING_GRIDS = {
    "mixed, 12": lambda generator: mix_regions(generator, 12),
    "mixed, 40": lambda generator: mix_regions(generator, 40),
    "mixed, 200": lambda generator: mix_regions(generator, 200),
    "mixed, 2,000": lambda generator: mix_regions(generator, 2000),
    "with generation, 200": lambda generator: mix_regions(generator, 200, (*ORDINARY_PREFIXES, "-PV", "-WP")),
    "distinct curves": select_curves,
    "medium voltage": lambda _: read_network(5),
}
# The constants were chosen without these grids, without the second half of the year, and with the seed 1.
HELD_OUT_GRIDS = {
    "all load curves, 500": lambda generator: mix_regions(generator, 500, ALL_LOAD_PREFIXES),
    "extra-high voltage": lambda _: read_network(1),
    "high voltage, generation": lambda _: read_network(3, has_generation=True),
    "medium voltage, generation": lambda _: read_network(5, has_generation=True),
    "low voltage": lambda _: read_network(7),
}
GRIDS = TUNING_GRIDS | HELD_OUT_GRIDS


def draw_outage(generator, weights, pattern, share):
    """Return which sources are missing, by window of the outage."""
    count = weights.shape[1]
    ranks = (np.arange(count) + generator.integers(count)) % count
    if pattern == "scattered":
        ranks = generator.permutation(count)
    elif pattern == "by-curve":  # the sources with the same main curve fail together, wherever they are
        ranks = generator.permutation(len(weights))[weights.argmax(axis=0)].argsort(kind="stable").argsort()
    windows, missing_count = np.arange(OUTAGE_WINDOWS)[:, None], max(round(share * count), 1)
    if pattern == "spreading":
        return ranks < np.ceil(missing_count * np.minimum((windows + 1) / 30, 1))
    if pattern == "intermittent":
        return (generator.permutation(count) + windows * missing_count) % count < missing_count
    return np.broadcast_to(ranks < missing_count, (OUTAGE_WINDOWS, count))


def measure_outage(generator, weights, minutes, options):
    """Return, for each window, the absolute errors of all estimators, the interval's half-width, and if it holds."""
    steps = np.arange(options.history + OUTAGE_WINDOWS) * minutes / 15
    start = generator.uniform(0, STEP_COUNT / 2 - steps[-1] - 2) + (0 if options.tuning else STEP_COUNT / 2)
    values = load_curves.sample_values(weights, np.floor(start) + steps, generator, options.noise)
    sizes = np.abs(load_curves.read_curves()[1]).mean(axis=0) @ weights
    estimator, rows = Estimator([str(index) for index in range(len(sizes))], None), []
    for window in range(options.history):
        estimator.learn_window(window, values[window])
    last = values[options.history - 1].copy()
    chained = last.copy()
    outage = draw_outage(generator, weights, options.pattern, generator.uniform(*options.share))
    for window, is_missing in enumerate(outage, options.history):
        truth, is_covered = values[window], ~is_missing
        measured, observed = truth[is_covered].sum(), np.where(is_missing, np.nan, truth)
        total, half_width = estimator.estimate_total(observed)
        estimator.learn_window(window, observed)
        last = np.where(is_missing, last, truth)
        chained = np.where(is_missing, chained * measured / (chained[is_covered].sum() or 1), truth)
        rivals = (
            measured * sizes.sum() / sizes[is_covered].sum(),
            measured / is_covered.mean(),
            last.sum(),
            chained.sum(),
        )
        errors = np.abs(np.array([total, *rivals]) - truth.sum())
        rows.append([*errors / sizes.sum(), half_width / sizes.sum(), errors[0] <= half_width])
    return rows


def measure_grid(name, minutes, options):
    generator, rows = np.random.default_rng(1 if options.tuning else options.seed), []
    for _ in range(options.outages):
        weights = GRIDS[name](generator)
        rows += measure_outage(generator, weights, minutes, options)
    error, scaled, counted, held, chained, half_width, hit_rate = np.mean(rows, axis=0)
    ratios = " ".join(f"{item / scaled:8.2f}" for item in (error, counted, held, chained))
    return f"{name:27} {weights.shape[1]:7} {minutes:7g} {scaled:8.2%} {ratios} {half_width:8.2%} {hit_rate:6.1%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tuning", action="store_true", help="use only the data on which the constants were chosen")
    parser.add_argument("--seed", type=int, default=3)
    parser.add_argument("--outages", type=int, default=50)
    parser.add_argument("--grids", nargs="+", choices=GRIDS)
    parser.add_argument("--minutes", type=float, nargs="+", default=[15, 1, 0.1], help="of the curves, per window")
    parser.add_argument("--history", type=int, default=200, help="windows before the outage")
    parser.add_argument("--share", type=float, nargs=2, default=(0.15, 0.2), help="the range of the missing share")
    patterns = ("region", "scattered", "by-curve", "spreading", "intermittent")
    parser.add_argument("--pattern", choices=patterns, default="region")
    parser.add_argument("--noise", type=float, default=0.01, help="relative, added to each value")
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    names = options.grids or (TUNING_GRIDS if options.tuning else GRIDS)
    print(f"{'grid':27} sources minutes  t / cov estimate value=1     hold    ratio    width  holds")
    with ProcessPoolExecutor(options.jobs) as pool:
        for future in [pool.submit(measure_grid, name, step, options) for name in names for step in options.minutes]:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
