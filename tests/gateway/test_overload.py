import numpy as np
import pytest

from ridethrough.gateway.connectors.c37118.feed import _FIXED_COST
from ridethrough.gateway.ingest import FORMAT_COSTS
from ridethrough.gateway.overload import OverloadController, SourceRanking
from ridethrough.gateway.streams import InputCosts, InputStream, StreamTable
from tests.gateway.overload_model import simulate_clients

INTERVAL_S = 0.2  # as for a deadline of 1 s


def simulate_gateway(demands, lag_s=0.0, sender_delay_s=0.0, max_utilization=1.0, stalls=None):
    """Return each interval's budget and lag. A demand is the utilization that the offered load needs."""
    controller, busy_seconds, history = OverloadController(0, 0), 0.0, []
    for index, demand in enumerate(demands, start=1):
        cost, lag_s = demand * controller.budget, lag_s + (stalls or {}).get(index, 0)
        progress_s = min(max_utilization * INTERVAL_S / cost, lag_s + INTERVAL_S)
        lag_s, busy_seconds = min(lag_s + INTERVAL_S - progress_s, 2), busy_seconds + progress_s * cost
        controller.record_batch(1000, lag_s + sender_delay_s, 1)
        controller.close_interval(busy_seconds, index * INTERVAL_S, controller.budget)
        history.append((controller.budget, lag_s))
    return np.array(history).T


@pytest.mark.parametrize("demand", [1.1, 2, 5])
def test_the_budget_settles_near_the_capacity_and_recovers_with_it(demand):
    budgets, lags = simulate_gateway([demand] * 60 + [0.5] * 10)
    assert (budgets[30:60] * demand > 0.86).all() and (lags[30:60] < 0.5).all()
    assert budgets[-1] == 1


@pytest.mark.parametrize("max_utilization", [0.8, 0.9])
@pytest.mark.parametrize("overload", [1.1, 2])
def test_a_sender_that_waits_for_each_reply_is_kept_on_time(max_utilization, overload):
    demands = [overload * max_utilization] * 200 + [0.8 * max_utilization] * 10
    budgets, lags = simulate_gateway(demands, max_utilization=max_utilization)
    assert budgets[30:200].mean() * overload > 0.86 and (lags[30:200] < 0.6).all()
    assert budgets[-1] == 1


@pytest.mark.parametrize(("demand", "lag_s", "sender_delay_s"), [(0.4, 2, 0), (0.9, 0, 1.5), (0.99, 0, 0)])
def test_a_draining_backlog_a_slow_sender_and_a_busy_gateway_shed_nothing(demand, lag_s, sender_delay_s):
    assert (simulate_gateway([demand] * 20, lag_s, sender_delay_s)[0] == 1).all()


@pytest.mark.parametrize("idle_count", [0, 6])
@pytest.mark.parametrize("sender_delay_s", [0.35, 0.5])
def test_a_sender_s_steady_lag_sheds_nothing_on_crowded_cores(idle_count, sender_delay_s):
    """Waiting for a core keeps the gateway fully busy, whatever it sheds."""
    controller, busy_seconds, budgets = OverloadController(0, 0), 0.0, []
    for index in range(60):
        busy_seconds += INTERVAL_S * (0.1 if index < idle_count else 1)
        controller.record_batch(1000, 0 if idle_count and not index else sender_delay_s + index % 3 * 0.02, 1)
        controller.close_interval(busy_seconds, (index + 1) * INTERVAL_S, controller.budget)
        budgets.append(controller.budget)
    assert set(budgets) == {1}


def simulate_crowded_cores(capacity, stall_index=None):
    """Return each interval's admitted share and lag. The gateway is always busy, and sheds five whole streams."""
    controller, lag_s, history = OverloadController(0, 0), 0.0, []
    for index in range(1, 600):
        admitted_share = max(int(controller.budget * 5), 1) / 5
        lag_s = max(lag_s + INTERVAL_S * (1 - capacity / admitted_share), 0) + 2 * (index == stall_index)
        controller.record_batch(1000, lag_s + 0.05, 1)
        controller.close_interval(index * INTERVAL_S, index * INTERVAL_S, admitted_share)
        history.append((admitted_share, lag_s))
    return np.array(history).T


def test_shedding_ends_after_a_stall_on_crowded_cores():
    shares, _ = simulate_crowded_cores(capacity=1.5, stall_index=10)
    assert shares.min() < 1 and (shares[30:] == 1).all()


def test_shedding_ends_after_an_overload_on_crowded_cores_although_the_senders_lag():
    controller, backlog_s, budgets = OverloadController(0, 0), 0.0, []
    for index in range(1, 100):
        backlog_s = max(backlog_s + INTERVAL_S * (1 - (0.5 if 10 < index < 20 else 2) / controller.budget), 0)
        controller.record_batch(1000, backlog_s + 0.45, 1)
        controller.close_interval(index * INTERVAL_S, index * INTERVAL_S, controller.budget)
        budgets.append(controller.budget)
    assert min(budgets) < 0.6 and set(budgets[60:]) == {1}


def test_probes_keep_an_overloaded_gateway_on_crowded_cores_on_time():
    shares, lags = simulate_crowded_cores(capacity=0.5)
    assert shares[30:].mean() >= 0.4 and lags[30:].max() < 0.6


@pytest.mark.parametrize(
    ("demands", "lag_s", "limit_s"), [([1.05] * 80, 0.4, 0.8), ([1.05] * 80, 2, 0.8), ([0.3] * 10 + [2] * 70, 0, 0.35)]
)
def test_a_backlog_at_the_start_and_a_prompt_sender_leave_the_lag_within_the_deadline(demands, lag_s, limit_s):
    """A gateway that has never been idle cannot tell its first backlog from its senders' lag."""
    _, lags = simulate_gateway(demands, lag_s, sender_delay_s=0.12)
    assert lags[50:].mean() + 0.12 < limit_s


@pytest.mark.xfail(reason="H101: a backlog at the start counts as the senders' lag", raises=AssertionError, strict=True)
def test_a_backlog_at_the_start_raises_no_target():
    _, lags = simulate_gateway([1.05] * 80, 0.4, sender_delay_s=0.12)
    assert lags[50:].mean() + 0.12 < 0.4


def test_an_overload_adds_little_to_a_sender_s_steady_lag():
    budgets, lags = simulate_gateway([0.3] * 10 + [2] * 60, sender_delay_s=0.4)
    assert (budgets[40:] * 2 > 0.86).all() and (lags[40:] < 0.3).all()


def test_a_sender_that_falls_behind_by_itself_is_not_shed():
    assert (simulate_gateway([1.2] * 20, max_utilization=0.6)[0] == 1).all()


def test_each_lag_is_compared_with_its_own_pipeline_s_deadline():
    controller = OverloadController(0, 0)
    for index in range(1, 20):
        controller.record_batch(10, lag_s=10, deadline_s=40)
        controller.record_batch(10, lag_s=0.1, deadline_s=1)
        controller.close_interval(index * INTERVAL_S, index * INTERVAL_S, 1)
    assert controller.budget == 1


def test_one_stream_keeps_the_sources_with_the_most_value_per_reading():
    values, rates = np.array([1.0, 8, 9, 2]), np.array([1.0, 1, 7, 1])
    is_admitted, share = SourceRanking(values, rates, np.zeros(4, np.int64), np.array([0.2])).select_sources(0.5)
    assert (is_admitted.tolist(), share) == ([False, True, False, True], pytest.approx(0.36))


def test_whole_streams_are_shed_where_reading_them_is_most_of_the_cost():
    values, streams = np.array([1.0, 1, 1, 3, 1, 1, 2, 1]), np.arange(8) // 2
    is_admitted, _ = SourceRanking(values, np.ones(8), streams, np.full(4, 0.9)).select_sources(0.51)
    assert is_admitted.nonzero()[0].tolist() == [2, 3, 6, 7]


def test_a_concentrator_is_shed_as_a_whole_and_a_single_device_has_no_fixed_cost():
    table = StreamTable(lambda *_: None, int)
    table.extend_sources(5)
    for key, sources, fixed_cost in (("http", [0], 0.3), ("c37118", [1, 2, 3], 0.4)):
        table.open_stream(key, 0).fixed_cost = fixed_cost
        table.record_rows(table.streams[key], np.array(sources, np.int32), 0)
    table.source_devices[1:] = [0, 0, 1, 2]
    groups, costs = table.group_sources()
    assert (groups.tolist(), costs.tolist()) == ([0, 2, 2, 3, -1], [0.3, 0.4, 0.2, 0.0])


@pytest.mark.parametrize("seed", range(5))
def test_bursts_and_noise_waste_little_of_the_capacity(seed):
    demands = 2 * np.random.default_rng(seed).normal(1, 0.05, 400) * np.resize([1] * 18 + [1.2] * 2, 400)
    budgets, lags = simulate_gateway(demands)
    lasting_budgets = np.minimum.reduce([budgets[30:-2], budgets[31:-1], budgets[32:]])  # for a whole window
    assert lasting_budgets.mean() * demands.mean() > 0.95 and lags[30:].max() < 0.7


def test_the_fixed_cost_of_a_stream_follows_the_size_of_its_messages():
    stream, costs = InputStream(0, 0), InputCosts(message=90, shed_reading=2, used_reading=10)
    stream.record_messages(1, 1, costs)
    assert stream.fixed_cost == pytest.approx(0.92)
    stream.record_messages(1, 10**6, costs)
    assert stream.fixed_cost == pytest.approx(0.2, rel=1e-3)


def test_the_gap_of_a_readmitted_source_reaches_its_next_reading_although_its_clock_is_ahead():
    gaps = []
    table = StreamTable(lambda until_ns, _: gaps.append(until_ns.tolist()), lambda: 100, max_lead_ns=50)
    table.extend_sources(3)
    stream, sources = table.open_stream("http", 10), np.arange(3, dtype=np.int32)
    table.record_rows(stream, sources, np.full(3, 90))
    table.is_interrupted[1:] = True
    for timestamp in (999, 140, 145):  # the first exceeds max_lead_ns, and so says nothing about the sender's clock
        table.record_rows(stream, sources, np.array([130, 130, timestamp]))
    assert gaps == [[10, 10, 10], [130, 100], [140]]


def select_half_of_the_load(input_format, stream_count):
    costs, streams = FORMAT_COSTS.get(input_format), np.arange(8000) % stream_count
    fixed_costs = np.full(stream_count, costs.shed_reading / costs.used_reading if costs else _FIXED_COST)
    ranking = SourceRanking(np.random.default_rng(1).lognormal(size=8000), np.ones(8000), streams, fixed_costs)
    return streams, *ranking.select_sources(0.5)


@pytest.mark.parametrize("input_format", ["json", "arrow", "c37118"])
def test_twice_the_capacity_sheds_whole_streams_instead_of_most_readings_of_each(input_format):
    """A shed JSON reading was measured at 0.55 of a used one, so reading every stream would exceed the capacity."""
    streams, is_admitted, _ = select_half_of_the_load(input_format, 8)
    assert 0.55 * len(set(streams[is_admitted])) / 8 + 0.45 * is_admitted.mean() <= 0.52
    assert is_admitted.mean() > 0.1


@pytest.mark.xfail(reason="H11: receiving its requests exceeds the capacity", raises=AssertionError, strict=True)
def test_a_lone_client_at_twice_the_capacity_can_be_kept_on_time():
    assert select_half_of_the_load("json", 1)[2] <= 0.5


@pytest.mark.parametrize("stall_s", [0.2, 0.5, 0.8])
@pytest.mark.parametrize("demand", [0.4, 0.7])
def test_the_backlog_of_a_stall_such_as_a_handover_sheds_nothing(demand, stall_s):
    assert (simulate_gateway([demand] * 30, stalls={10: stall_s})[0] == 1).all()


@pytest.mark.parametrize("demand", [1.2, 2, 4])
@pytest.mark.parametrize("final_demand", [0.5, 0.85])
def test_shedding_starts_within_two_deadlines_and_ends_within_one(demand, final_demand):
    budgets, _ = simulate_gateway([0.5] * 10 + [demand] * 40 + [final_demand] * 10)
    assert (budgets[19:50] < 1).all() and (budgets[54:] == 1).all()


@pytest.mark.parametrize(
    ("client_count", "shed_cost", "demand", "min_share"),
    [(4, 0.5, 1.3, 0.85), (4, 0.5, 2, 0.55), (16, 0.5, 2, 0.65), (1, 0.4, 2, 0.55), (4, 0.2, 2, 0.85)],
)
@pytest.mark.parametrize("seed", range(2))
def test_overloading_clients_keep_a_steady_value_and_are_whole_two_windows_later(
    client_count, shed_cost, demand, min_share, seed
):
    coverages, best = simulate_clients([0.5] * 4 + [demand] * 16 + [0.5] * 5, client_count, shed_cost, seed=seed)
    assert coverages[8:20].mean() >= min_share * best[8] and coverages[8:20].min() >= 0.4 * best[8]
    assert coverages[22:] == pytest.approx(1)


@pytest.mark.parametrize("demand", [1.2, 1.5, 2])
def test_costly_shed_readings_cause_no_collapse_and_no_lasting_shedding(demand):
    """A readmitted client's backlog must neither hide an overload, nor make its sources look slow."""
    coverages, best = simulate_clients([0.5] * 4 + [demand] * 20 + [0.5] * 6, 4, 0.75, assumed_shed_cost=0.82)
    assert coverages[5:24].min() >= 0.35 * best[8]
    assert coverages[28:] == pytest.approx(1)


@pytest.mark.parametrize("seed", range(2))
def test_a_readmitted_client_is_not_shed_again_while_its_costly_backlog_shrinks(seed):
    """Six seconds of due readings take far longer than CATCH_UP_S."""
    coverages, _ = simulate_clients([0.5] * 4 + [3] * 8 + [0.7] * 14, 4, 0.75, 0.82, seed, due_cost=1.0)
    assert coverages[10:].min() > 0.25 and coverages[22:] == pytest.approx(1)


@pytest.mark.parametrize(
    ("utilization", "lagging_count", "expects_shedding"), [(0.8, 5, False), (0.8, 8, True), (1.0, 4, True)]
)
def test_at_a_short_deadline_a_brief_lag_sheds_only_a_saturated_gateway(utilization, lagging_count, expects_shedding):
    controller, budgets = OverloadController(0.0, 0.0), []
    for index, lag_s in enumerate([0.03] * 8 + [0.15] * lagging_count + [0.03] * 8, 1):
        controller.record_batch(1000, lag_s, 0.25)
        controller.close_interval(index * 0.1 * utilization, index * 0.1, controller.budget)
        budgets.append(controller.budget)
    assert (min(budgets) < 1) == expects_shedding


@pytest.mark.parametrize(("discounted_share", "expects_shedding"), [(0.0, True), (0.1, True), (0.5, False)])
def test_the_handshakes_of_a_takeover_are_no_reason_to_shed(discounted_share, expects_shedding):
    controller = OverloadController(0.0, 0.0)
    for index, lag_s in enumerate([0.03] * 8 + [0.6] * 15, 1):
        controller.record_batch(1000, lag_s, 1.0)
        controller.discount_work(0.2 * discounted_share)
        controller.close_interval(index * 0.2, index * 0.2, controller.budget)
    assert (controller.budget < 1) == expects_shedding
