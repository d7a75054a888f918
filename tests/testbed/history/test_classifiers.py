import numpy as np
from msgspec.structs import replace

from ridethrough.model.data.result import Anomaly
from ridethrough.testbed.history.checker import check_history
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from tests.testbed.history import reference
from tests.testbed.history.reference import PIPELINE, PROFILE, START, make_epoch, make_history, make_result

WINDOWS = range(START, START + 200)


def test_a_metric_is_judged_only_by_the_sources_that_have_it(monkeypatch):
    sources = [replace(item, metrics=("power",)) if item.name == "s1" else item for item in PIPELINE.sources]
    pipeline = replace(PIPELINE, sources=tuple(sources))
    model = LoadModel(PipelineIndex(pipeline), PROFILE)
    first_epoch = make_epoch(None, START - 1, pipeline=pipeline)
    for name, value in {"PIPELINE": pipeline, "MODEL": model, "FIRST_EPOCH": first_epoch}.items():
        monkeypatch.setattr(reference, name, value)
    # The frequency of west is that of s0. There it deviates, although the noise of s1 would cancel that.
    noisy_window = next(
        window
        for window in WINDOWS
        if abs((noise := model.compute_noise(window)[1, :2])[0]) > 1.5
        and abs(noise.sum()) / np.sqrt(2) < 1
        and model.find_step_start("west", window) is None
    )
    results = []
    for window in WINDOWS:
        # The step in the frequency of west has only 4.2 standard deviations, so it may be missed.
        keys = [("west", "power"), ("east", "power"), ("east", "frequency")]
        keys = [key for key in keys if model.find_step_start(key[0], window) is not None]
        keys += [("west", "frequency")] * (window == noisy_window)
        results.append(make_result(window, output="alerts", anomalies=[Anomaly(*key, 6.0, "above") for key in keys]))
    report = check_history(make_history(*results, window_count=len(WINDOWS)))
    assert report.violations == []
    assert report.classifiers.found_count == report.classifiers.step_count >= 12
