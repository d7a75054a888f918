"""Builds grids of sources from SimBench's load and generation curves: one year, in steps of 15 minutes.

The data (ODbL) comes with the package `simbench`, which needs none of its dependencies for this:
`uv pip install --no-deps simbench`.
"""

import importlib.util
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow.csv

STEP_COUNT = 35_136
NETWORK = "networks/1-complete_data-mixed-all-0-sw"
# Households, trade, agriculture, and the sums of whole grids. The others are chargers, heat pumps and storage.
ORDINARY_PREFIXES = ("H0", "G", "L", "BL", "WB", "lv_", "mv_", "hv_")


@cache
def read_table(name):
    if (spec := importlib.util.find_spec("simbench")) is None:
        raise SystemExit("the load curves are missing; run `uv pip install --no-deps simbench`")
    path = Path(spec.origin).parent / NETWORK / f"{name}.csv"
    table = pyarrow.csv.read_csv(path, parse_options=pyarrow.csv.ParseOptions(delimiter=";"))
    return {column: table[column].to_numpy() for column in table.column_names if column != "time"}


@cache
def read_curves():
    """Return the names of the curves, and their active power by step and curve. Generation is negative."""
    curves = {name.removesuffix("_pload"): row for name, row in read_table("LoadProfile").items() if "_pload" in name}
    curves |= {f"-{name}": -row for name, row in read_table("RESProfile").items()}
    curves = {name: row for name, row in curves.items() if row.any()}
    return list(curves), np.array(list(curves.values()), float).T


def mix_regions(generator, source_count, prefixes=ORDINARY_PREFIXES):
    """Each of 12 regions prefers a few curves, and each source adds three of its region's."""
    names, curves = read_curves()
    candidates = np.flatnonzero([name.startswith(prefixes) for name in names])
    weights, magnitudes = np.zeros((len(names), source_count)), np.abs(curves).mean(axis=0)
    for sources in np.array_split(np.arange(source_count), 12):
        selected = generator.choice(candidates, (3, len(sources)), p=generator.dirichlet([0.3] * len(candidates)))
        shares = generator.dirichlet([1] * 3, len(sources)).T * generator.lognormal(0, 0.8, len(sources))
        np.add.at(weights, (selected, sources), shares / magnitudes[selected])
    return weights


def select_curves(generator, prefixes=ORDINARY_PREFIXES):
    """Each source is a different curve, so no covered source shares a missing one's."""
    names, curves = read_curves()
    selected = generator.permutation(np.flatnonzero([name.startswith(prefixes) for name in names]))
    return (np.eye(len(names)) / np.abs(curves).mean(axis=0))[:, selected] * generator.lognormal(0, 0.5, len(selected))


@cache
def read_network(voltage_level, has_generation=False):
    """Each source is a node of SimBench's networks, in the order of its subnets."""
    names, _ = read_curves()
    rows = []
    for name, column, prefix in (("Load", "pLoad", ""), ("RES", "pRES", "-"))[: 1 + has_generation]:
        table = read_table(name)
        for index in np.flatnonzero((table["voltLvl"] == voltage_level) & (table[column] > 0)):
            if (curve := prefix + table["profile"][index]) in names:
                rows.append((table["node"][index], names.index(curve), table[column][index]))
    nodes, curves, powers = zip(*rows, strict=True)
    sources = np.unique(nodes, return_inverse=True)[1]
    weights = np.zeros((len(names), sources.max() + 1))
    np.add.at(weights, (curves, sources), powers)
    return weights


def sample_values(weights, steps, generator, noise):
    """Return the values by window and source at the fractional `steps`, with relative white `noise`."""
    curves, lower = read_curves()[1], steps.astype(int)
    shares = (steps - lower)[:, None]
    values = ((1 - shares) * curves[lower] + shares * curves[lower + 1]) @ weights
    return values * generator.normal(1, noise, values.shape)
