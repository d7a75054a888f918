"""The ordinary variation of generated sources, as a pure function of the seed and the window."""

import numpy as np

from ridethrough.model.arrays import FloatArray
from ridethrough.testbed.load.kinds import SignalKind

_NOISE_STREAM = 3
_TIME_SCALES = (4, 16, 64, 256)  # windows
_TREND_PERIOD_WINDOWS = 20_000
_TREND_AMPLITUDE = 200.0
_QUANTIZATION_STEP = 3.0


def _draw_noise(seed: int, stream: int, position: int, shape: tuple[int, ...]) -> FloatArray:
    return np.random.default_rng([seed, _NOISE_STREAM + stream, position]).standard_normal(shape)


def _compute_wander(seed: int, window: int, shape: tuple[int, ...]) -> FloatArray:
    """Return noise that is interpolated at several time scales, and so resembles a random walk."""
    wander = np.zeros(shape)
    for scale in _TIME_SCALES:
        position, phase = divmod(window, scale)
        start, end = (_draw_noise(seed, scale, position + offset, shape) for offset in (0, 1))
        wander += np.sqrt(scale) * (start + (end - start) * phase / scale)
    return wander


def compute_signal(kind: SignalKind, seed: int, window: int, metric_count: int, source_count: int) -> FloatArray:
    """Return each source's deviation from its level, by metric and source. `white` is standard normal."""
    noise = _draw_noise(seed, 0, window, (metric_count, source_count))
    if kind == "autocorrelated":
        noise += _compute_wander(seed, window, noise.shape)
    elif kind == "cross-correlated":
        noise += _draw_noise(seed, 1, window, (metric_count, 1)) + _compute_wander(seed, window, (metric_count, 1))
    elif kind == "trending":
        phases = _draw_noise(seed, 2, 0, noise.shape) + 2 * np.pi * (window / _TREND_PERIOD_WINDOWS % 1)
        noise += _TREND_AMPLITUDE * np.sin(phases)
    elif kind == "quantized":
        noise = np.rint(noise / _QUANTIZATION_STEP) * _QUANTIZATION_STEP
    return noise
