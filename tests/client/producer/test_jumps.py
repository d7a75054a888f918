"""A timestamp that jumps over the end of a regular source's window never truncates that window."""

import numpy as np
import pytest

from tests.client.producer.test_sealing import START, Sealer, list_covered_counts, to_nanoseconds


def run_sender(arrivals, deadline_ms=1000, watermarks=()):
    """Send each (arrival, timestamp[, value]) and each (arrival, watermark), in milliseconds.

    Return the count and the sealing time of each covered window.
    """
    sealer, covered, schedule = Sealer(deadline_ms=deadline_ms), {}, {}
    for arrival_ms, *reading in arrivals:
        schedule.setdefault(arrival_ms, []).append((*reading, 1)[:2])
    for now_ms in range(min(schedule), max(schedule) + deadline_ms, 10):
        wall_time = START + now_ms / 1000
        for offset, value in schedule.get(now_ms, ()):
            sealer.send_readings([0], [offset], [value], wall_time=wall_time)
        for offset in (offset for arrival_ms, offset in watermarks if arrival_ms == now_ms):
            sealer.advance_watermark(int(to_nanoseconds(offset)), np.zeros(1, int), wall_time)
        if wall_time >= sealer.clock_seal_time:
            sealer.advance_clock(wall_time)
        for sealed in sealer.collect_sealed(wall_time) if sealer.has_sealed_windows else ():
            if counts := list_covered_counts(sealed):
                covered[sealed.window - START] = counts[0], now_ms
    return covered


def list_arrivals(start_ms, stop_ms, interval_ms=100, lag_ms=0):
    return [(offset + lag_ms, offset) for offset in range(start_ms, stop_ms, interval_ms)]


@pytest.mark.parametrize("value", [1, np.nan])
@pytest.mark.parametrize("interval_ms", [20, 100, 400])
@pytest.mark.parametrize("wrong_ms", [1110, 1200, 1450, 2300, 4100, 5100])
@pytest.mark.parametrize(("lag_ms", "deadline_ms"), [(300, 1000), (690, 1000), (3500, 5000), (5000, 10_000)])
def test_a_leading_timestamp_at_any_position_truncates_no_window(wrong_ms, lag_ms, deadline_ms, interval_ms, value):
    arrivals, offsets = list_arrivals(-4000, 1300, interval_ms, lag_ms), range(0, 1000, interval_ms)
    for offset in offsets[: -1 : max(len(offsets) // 3, 1)]:
        covered = run_sender([*arrivals, (offset + lag_ms + 10, wrong_ms + 1, value)], deadline_ms)
        assert covered[0][0] == len(offsets)


@pytest.mark.parametrize("wrong_times", [(4100, 4300), (1050, 1150), (1150, 1250, 1350)])
def test_one_leading_timestamp_does_not_confirm_the_next(wrong_times):
    wrong = [(5110 + 10 * index, wrong_ms) for index, wrong_ms in enumerate(wrong_times)]
    assert run_sender([*list_arrivals(-2000, 1200, lag_ms=5000), *wrong], 10_000)[0][0] == 10


@pytest.mark.parametrize("backlog_delay_ms", [50, 250])
@pytest.mark.parametrize("resume_ms", [1110, 1200, 1300, 1500, 1700])
def test_a_stalled_sender_that_resumes_with_the_current_time_covers_its_window(resume_ms, backlog_delay_ms):
    backlog = [(resume_ms + backlog_delay_ms, offset) for offset in range(300, resume_ms + 200, 100)]
    covered = run_sender([*list_arrivals(-2000, 300), (resume_ms, resume_ms - 1), *backlog])
    assert covered[0] == (10, resume_ms + backlog_delay_ms)


def test_a_window_is_not_covered_if_its_backlog_follows_the_deadline():
    backlog = [(2050, offset) for offset in range(300, 2100, 100)]
    covered = run_sender([*list_arrivals(-2000, 300), (1200, 1199), *backlog, *list_arrivals(2100, 2300)])
    assert 0 not in covered and covered[1][0] == 11


@pytest.mark.parametrize("deadline_ms", [1000, 10_000])
@pytest.mark.parametrize("resume_ms", [1200, 1700, 1850, 3500])
def test_a_regular_source_that_pauses_over_a_window_s_end_loses_only_that_window(resume_ms, deadline_ms):
    covered = run_sender([*list_arrivals(-2000, 300), *list_arrivals(resume_ms, 5200)], deadline_ms)
    assert 0 not in covered and covered.keys() >= {-1, resume_ms // 1000, 4}


@pytest.mark.parametrize("watermark_ms", [1200, 1250, 1800])
def test_a_source_with_watermarks_stays_covered_after_a_pause(watermark_ms):
    arrivals = [*list_arrivals(-2000, 300), *list_arrivals(1200, 2200)]
    assert run_sender(arrivals, watermarks=[(watermark_ms, 1000)])[0] == (3, watermark_ms)


@pytest.mark.parametrize(
    ("interval_ms", "lost", "expected"),
    [(20, [980], 49), (20, range(920, 1020), 46), (100, [900], 9), (20, range(200, 700), 25), (1000, [1000], 1)],
)
def test_a_regular_source_that_loses_readings_without_a_jump_stays_covered(interval_ms, lost, expected):
    arrivals = [item for item in list_arrivals(-12_000, 3000, interval_ms) if item[1] not in lost]
    assert run_sender(arrivals, 2000)[0][0] == expected


def test_invalid_values_at_a_window_s_end_are_no_jump():
    arrivals = [(*item, np.nan if 300 <= item[1] < 1300 else 1) for item in list_arrivals(-2000, 2200)]
    assert run_sender(arrivals)[0] == (3, 1100)


def test_a_reading_out_of_order_delays_no_seal():
    arrivals = [item for item in list_arrivals(-2000, 1300, 20) if item[1] != 980]
    assert run_sender([*arrivals, (1050, 980)])[0] == (50, 1100)


def draw_times(pattern, rng):
    if pattern == "bursts":
        return [start + offset for start in range(500, 300_000, 1000) for offset in range(0, 200, 10)]
    intervals = {"poisson": rng.exponential(300, 1000), "dense": rng.exponential(40, 4000)}
    return (np.ceil(intervals.get(pattern, rng.uniform(100, 500, 1000)) / 10).astype(int) * 10).cumsum().tolist()


@pytest.mark.parametrize("pattern", ["poisson", "dense", "uniform", "bursts"])
def test_an_irregular_source_is_sealed_by_its_first_reading_after_the_allowed_lateness(pattern):
    times = np.array([0, *draw_times(pattern, np.random.default_rng(0))])
    windows, counts = np.unique(times[times < (times[-1] - 100) // 1000 * 1000] // 1000, return_counts=True)
    seal_times = times[times.searchsorted(1000 * windows + 1100)]
    covered = run_sender([(time, time) for time in times.tolist()], 10_000)
    assert covered.keys() == set(windows.tolist())
    for window, count, seal_ms in zip(windows, counts, seal_times, strict=True):
        assert covered[window][0] == count and seal_ms <= covered[window][1] <= seal_ms + 10


@pytest.mark.parametrize("offsets", [(0, 10, 950), (0, 700, 750, 990), (0, 60, 900, 960)])
@pytest.mark.parametrize("wrong_ms", [1110, 1450, 2300])
def test_a_wrong_timestamp_of_an_irregular_source_costs_only_readings_that_are_reported_as_late(offsets, wrong_ms):
    for position in range(1, len(offsets)):
        sealer = Sealer(deadline_ms=5000)
        times = (*offsets[:position], wrong_ms, *offsets[position:])
        late_count = sum(sealer.send_readings([0], [time], [1], wall_time=START + 3.5).late for time in times)
        assert late_count == len(offsets) - position
        assert list_covered_counts(sealer.collect_sealed(START + 3.5)[0]) == [position]


@pytest.mark.parametrize(("lateness_ms", "late_count"), [(100, 2), (200, 2), (210, 0)])
def test_an_irregular_source_s_window_lacks_only_readings_beyond_the_allowed_lateness(lateness_ms, late_count):
    """Whether 1200 is wrong or merely precedes two delayed readings, the input is the same."""
    sealer = Sealer(lateness_ms)
    arrivals = (1200, 0), (1200, 700), (1210, 1200), (1220, 750), (1220, 990), (1300, 1300)
    reports = [sealer.send_readings([0], [time], [1], wall_time=START + arrival / 1000) for arrival, time in arrivals]
    assert sum(report.late for report in reports) == late_count
    assert list_covered_counts(sealer.collect_sealed(START + 1.3)[0]) == [4 - late_count]


@pytest.mark.parametrize("wrong_ms", [1110, 4100])
def test_a_leading_timestamp_truncates_no_first_window(wrong_ms):
    arrivals = [*list_arrivals(0, 1200, 20, lag_ms=5000), (5210, wrong_ms + 1)]
    assert run_sender(arrivals, 10_000)[0][0] == 50


@pytest.mark.parametrize("count", [1, 2, 8])
def test_a_declared_rate_shows_a_jump_from_the_first_reading_on(count):
    sealer = Sealer(rate=10, min_completeness=0.1, deadline_ms=5000)
    for offset in (*range(0, 100 * count, 100), 1301, *range(100 * count, 1200, 100)):
        assert sealer.send_readings([0], [offset], [1], wall_time=START + 3).accepted == 1
    assert list_covered_counts(sealer.collect_sealed(START + 3)[0]) == [10]


@pytest.mark.parametrize(("pattern", "lead_ms"), [("dense", 2000), ("uniform", 3000)])
@pytest.mark.parametrize("seed", range(5))
def test_a_timestamp_far_beyond_an_irregular_source_s_intervals_truncates_no_window(pattern, lead_ms, seed):
    times = np.array([0, *draw_times(pattern, np.random.default_rng(seed))])
    first_ms, count = times[times >= 20_000][0], np.count_nonzero(times // 1000 == 20)
    arrivals = [(time + 5000, time) for time in times[times < 22_000].tolist()]
    assert run_sender([*arrivals, (first_ms + 5000, first_ms + lead_ms + 1)], 10_000)[20][0] == count


def test_a_regular_source_that_starts_to_send_in_bursts_loses_at_most_one_window():
    bursts = [start + offset for start in range(5000, 15_000, 1000) for offset in range(0, 500, 10)]
    covered = run_sender([*list_arrivals(0, 5000, 20), *((time, time) for time in bursts)], 5000)
    assert len(set(range(13)) - covered.keys()) <= 1 and {count for count, _ in covered.values()} == {50}
