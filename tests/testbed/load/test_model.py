import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.testbed.load.model import STEP_INTERVAL_WINDOWS, STEP_WARMUP_WINDOWS, LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.load.schedule import WindowSchedule
from ridethrough.testbed.workload import make_grid_workload

PIPELINE, _ = make_grid_workload(source_count=1000, readings_per_second=20_000, operator_count=100, cluster_count=5)
ALL_SOURCES = np.arange(1000)
WINDOW = 1_800_000_001


def create_model(pipeline=PIPELINE, **options):
    return LoadModel(PipelineIndex(pipeline), LoadProfile(start_time=WINDOW, **options))


def collect_readings(model, window):
    schedule = WindowSchedule(model, window, 0, ALL_SOURCES)
    batches = [schedule.make_batches(tick)[0][1:] for tick in range(schedule.tick_count)]
    return [np.concatenate(column) for column in zip(*batches, strict=True)]


def test_sources_send_their_declared_rate_inside_the_window():
    sources, timestamps, _ = collect_readings(create_model(), WINDOW)
    assert np.bincount(sources).tolist() == [source.rate for source in PIPELINE.sources]
    assert set(timestamps // 10**9) == {WINDOW}
    assert sources[timestamps == WINDOW * 10**9].tolist() == ALL_SOURCES.tolist()


def test_no_reading_is_sent_before_its_timestamp():
    schedule = WindowSchedule(create_model(), WINDOW, 0, ALL_SOURCES)
    for tick in range(schedule.tick_count):
        assert schedule.make_batches(tick)[0].timestamps.max() / 1e9 <= schedule.get_due_time(tick)
    assert schedule.get_due_time(schedule.tick_count - 1) == pytest.approx(WINDOW + 1, abs=1e-6)


@pytest.mark.parametrize("window_ms", [20, 100, 1000])
def test_the_last_tick_is_sent_after_its_timestamps_and_before_the_watermark(window_ms):
    model = create_model(replace(PIPELINE, window_ms=window_ms))
    schedule = WindowSchedule(model, WINDOW * 1000 // window_ms, 0, ALL_SOURCES)
    tick = schedule.tick_count - 1
    newest_time = schedule.make_batches(tick)[0].timestamps.max() / 1e9
    assert newest_time - 1e-6 <= schedule.find_send_time(tick) < schedule.end_ns / 1e9


def test_values_are_distinct_per_source_and_sum_exactly_in_any_order():
    sources, _, values = collect_readings(create_model(), WINDOW)
    assert len(set(zip(sources.tolist(), values.tolist(), strict=True))) == len(values)
    assert values.sum() == np.random.default_rng(0).permutation(values).cumsum()[-1]


def test_values_depend_only_on_the_seed_and_the_window():
    values = collect_readings(create_model(), WINDOW)[2]
    assert np.array_equal(values, collect_readings(create_model(), WINDOW)[2])
    assert (values != collect_readings(create_model(), WINDOW + 1)[2]).mean() > 0.99
    assert (values != collect_readings(create_model(seed=2), WINDOW)[2]).mean() > 0.99


@pytest.mark.parametrize("share_count", [1, 3, 500])
def test_shares_partition_the_sources(share_count):
    model = create_model(late_share=0.05)
    shares = [model.split_share(index, share_count) for index in range(share_count)]
    assert sorted(source for groups in shares for group in groups for source in group) == ALL_SOURCES.tolist()
    assert sum(len(groups[0]) for groups in shares) == 950


def test_shares_have_equal_rates():
    model = create_model()
    rates = [model.mean_counts[model.split_share(index, 4)[0]].sum() for index in range(4)]
    assert rates == pytest.approx([5000] * 4, rel=0.15)


def test_half_of_the_silent_sources_never_send():
    model = create_model(silent_share=0.02)
    is_silent = np.array([model.compute_counts(WINDOW + offset) == 0 for offset in range(50)])
    assert set(is_silent.sum(axis=1)) == {20}
    assert is_silent.all(axis=0).sum() == 10


def test_bursts_can_be_disabled():
    def list_totals(model):
        return sorted(model.compute_counts(WINDOW + offset).sum() for offset in range(10))

    assert list_totals(create_model(burst_factor=1)) == [20_000] * 10
    assert list_totals(create_model())[-2] == 20_000 < list_totals(create_model())[-1]


def test_fractional_rates_accumulate_across_windows():
    model = create_model(replace(PIPELINE, window_ms=250), burst_factor=1)
    counts = sum(model.compute_counts(WINDOW + offset) for offset in range(4))
    assert counts.tolist() == [source.rate for source in PIPELINE.sources]


def test_sources_without_a_rate_get_skewed_rates():
    pipeline = replace(PIPELINE, sources=tuple(replace(source, rate=None) for source in PIPELINE.sources))
    counts = create_model(pipeline).compute_counts(WINDOW)
    assert counts.min() >= 1
    assert counts.max() > 5 * np.median(counts)


def test_steps_are_six_sigma_and_start_after_the_warm_up():
    model = create_model()
    name, sources = next(iter(model.scored_sources.items()))
    windows = range(WINDOW, WINDOW + 30 * STEP_INTERVAL_WINDOWS)
    totals = np.array([model.compute_means(window)[0, sources].sum() for window in windows])
    has_step = np.array([model.find_step_start(name, window) is not None for window in windows])
    assert not has_step[:STEP_WARMUP_WINDOWS].any()
    assert (totals[has_step].mean() - totals[~has_step].mean()) / totals[~has_step].std() == pytest.approx(6, abs=0.5)
