"""Finds the substations with the strongest electromechanical oscillation in the last minute."""

import msgspec
import numpy as np

import ridethrough

HISTORY_NS = 60 * 10**9
BIN_COUNT = 512
MIN_HZ, MAX_HZ = 0.1, 2.5
RANKING_LENGTH = 5
READING = np.dtype([("source", "<i4"), ("value", "<f4"), ("timestamp", "<i8")])


class OscillationDetector:
    """A leaf. Its state is the last minute of raw readings. Its standby repeats each commit, so that copies none."""

    def __init__(self, context: ridethrough.OperatorContext) -> None:
        self._context = context
        self._metric = context.parameters.get("metric", context.metrics[0])
        self._history: list[tuple[int, bytes]] = []  # each window's start in milliseconds, and its readings
        self._sources: set[int] = set()  # that have been committed

    def evaluate_window(self, window: ridethrough.OperatorWindow) -> list[dict]:
        readings = np.frombuffer(b"".join(data for _, data in self._extend_history(window)), READING)
        sources = np.array(window.covered.to_array(), dtype=np.int64)
        rows = np.minimum(sources.searchsorted(readings["source"]), len(sources) - 1)
        is_covered = sources[rows] == readings["source"]
        bins = rows * BIN_COUNT + (readings["timestamp"] - self._get_start_ns(window)) * BIN_COUNT // HISTORY_NS
        counts, sums = (
            np.bincount(bins, weights, len(sources) * BIN_COUNT).reshape(-1, BIN_COUNT)
            for weights in (is_covered, readings["value"] * is_covered)
        )
        means = sums.sum(axis=1, keepdims=True) / np.maximum(counts.sum(axis=1, keepdims=True), 1)
        deviations = (sums - counts * means) / np.maximum(counts, 1)
        frequencies = np.fft.rfftfreq(BIN_COUNT, HISTORY_NS / 1e9 / BIN_COUNT)
        spectra = np.abs(np.fft.rfft(deviations)) * ((frequencies >= MIN_HZ) & (frequencies <= MAX_HZ))
        amplitudes = 2 * spectra.max(axis=1) / np.maximum(np.count_nonzero(counts, axis=1), 1)
        return [
            {
                "source": self._context.source_names[sources[row]],
                "amplitude": float(amplitudes[row]),
                "frequency_hz": float(frequencies[spectra[row].argmax()]),
            }
            for row in np.argsort(-amplitudes)[:RANKING_LENGTH]
        ]

    def commit_window(self, window: ridethrough.OperatorWindow) -> None:
        self._history = self._extend_history(window)
        self._sources.update(window.covered)

    def encode_state(self) -> bytes:
        """The sources' names are included, because a pipeline update may change their indices."""
        names = {source: self._context.source_names[source] for source in sorted(self._sources)}
        return msgspec.msgpack.encode((names, self._history))

    def restore_state(self, state: bytes) -> None:
        names, self._history = msgspec.msgpack.decode(state, type=tuple[dict[int, str], list[tuple[int, bytes]]])
        self._sources = set(names)
        if any(self._context.source_names[source : source + 1] != (name,) for source, name in names.items()):
            self._renumber_sources(names)

    def _renumber_sources(self, names: dict[int, str]) -> None:
        indices = {name: index for index, name in enumerate(self._context.source_names)}
        mapping = np.full(max(names) + 1, -1)
        mapping[list(names)] = [indices.get(name, -1) for name in names.values()]
        self._sources = set(mapping[mapping >= 0].tolist())
        for index, (start_ms, data) in enumerate(self._history):
            readings = np.frombuffer(data, READING).copy()
            readings["source"] = mapping[readings["source"]]
            self._history[index] = start_ms, readings.compress(readings["source"] >= 0).tobytes()

    def _get_start_ns(self, window: ridethrough.OperatorWindow) -> int:
        return (window.window_start_ms + self._context.window_ms) * 1_000_000 - HISTORY_NS

    def _extend_history(self, window: ridethrough.OperatorWindow) -> list[tuple[int, bytes]]:
        readings = window.readings[self._metric]
        added = np.empty(len(readings.values), READING)
        added["source"], added["value"], added["timestamp"] = readings.sources, readings.values, readings.timestamps
        start_ms = self._get_start_ns(window) // 1_000_000
        return [entry for entry in self._history if entry[0] >= start_ms] + [(window.window_start_ms, added.tobytes())]


def rank_oscillations(window: ridethrough.OperatorWindow) -> list[dict]:
    entries = [entry for result in window.inputs.values() for entry in result.payload]
    return sorted(entries, key=lambda entry: -entry["amplitude"])[:RANKING_LENGTH]
