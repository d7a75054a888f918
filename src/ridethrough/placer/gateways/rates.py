"""The readings per second that the pipelines declare for their sources, and the estimates for connectors."""

from collections import Counter
from collections.abc import Mapping
from functools import cached_property
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.connectors import Connector, ConnectorDocument, HttpConnector, PmuConnector
from ridethrough.model.encoding import decode_blob
from ridethrough.placer.epochs.specification import PipelineVersion


class _CatalogCounts(msgspec.Struct):
    declared_counts: IntArray
    has_metrics: BoolArray | None = None


class _CatalogNames(msgspec.Struct):
    source_names: list[str]
    aliases: dict[str, int] = {}


class SourceTable:
    """The columns of a pipeline's catalog that the gateways' planning needs. Each is decoded on first use."""

    def __init__(self, version: PipelineVersion) -> None:
        self._data, self._pipeline = version.catalog_blob.data, version.graph.pipeline

    def decode_names(self) -> list[str]:
        """The result is not cached, because it has an object for each source."""
        return decode_blob(self._data, _CatalogNames).source_names

    def decode_accepted_names(self) -> set[str]:
        """Return the names and the aliases."""
        catalog = decode_blob(self._data, _CatalogNames)
        return {*catalog.source_names, *catalog.aliases}

    @cached_property
    def rates(self) -> FloatArray:
        """Readings/s over all metrics. A source without a rate counts as the mean, or as one reading per window."""
        catalog = decode_blob(self._data, _CatalogCounts)
        counts, metric_counts = catalog.declared_counts, np.full(1, len(self._pipeline.metrics))
        if catalog.has_metrics is not None:
            metric_counts = np.maximum(catalog.has_metrics.reshape(len(counts), -1).sum(axis=1), 1)
        filled = np.where(counts > 0, counts, counts[counts > 0].mean() if counts.any() else 1.0)
        rates: FloatArray = filled * metric_counts * (1000 / self._pipeline.window_ms)
        return rates

    @cached_property
    def midpoints(self) -> FloatArray:
        """The share of all readings that precedes each source's middle."""
        midpoints: FloatArray = (self.rates.cumsum() - self.rates / 2) / self.rates.sum()
        return midpoints


_tables: WeakKeyDictionary[PipelineVersion, SourceTable] = WeakKeyDictionary()


def get_source_table(version: PipelineVersion) -> SourceTable:
    if version not in _tables:
        _tables[version] = SourceTable(version)
    return _tables[version]


def estimate_loads(document: ConnectorDocument, pipelines: Mapping[str, PipelineVersion]) -> list[float]:
    """Return each connector's readings/s: its `rate`, or else the sum of an estimate for each of its pipelines.

    That is the rate of the sources that it names. The connectors that name none share the rate of the other sources.
    """
    feeders: dict[str, list[int]] = {}
    for index, connector in enumerate(document.connectors):
        for name in () if isinstance(connector, HttpConnector) else connector.pipelines:
            feeders.setdefault(name, []).append(index)
    loads = Counter[int]()
    for name in sorted(feeders.keys() & pipelines.keys()):
        table = get_source_table(pipelines[name])
        rates = dict(zip(table.decode_names(), table.rates.tolist(), strict=True))
        named = {index: _find_named_sources(document.connectors[index], rates) for index in feeders[name]}
        remainder = float(table.rates.sum()) - sum(rates[source] for source in set().union(*named.values()))
        share = max(remainder, 0) / max(sum(not sources for sources in named.values()), 1)
        for index, sources in named.items():
            loads[index] += round(sum(map(rates.__getitem__, sources)) if sources else share)
    return [
        loads[index] if isinstance(connector, HttpConnector) or connector.rate is None else connector.rate
        for index, connector in enumerate(document.connectors)
    ]


def _find_named_sources(connector: Connector, rates: Mapping[str, float]) -> set[str]:
    names = (connector.sources.values() or [connector.name]) if isinstance(connector, PmuConnector) else ()
    return {name for name in names if name in rates}
