import math
import random
from dataclasses import replace

import pytest

from ridethrough.importers.outages import Outage
from ridethrough.importers.probabilities import EstimationOptions, estimate_failures
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory

DAY = 86_400
OPTIONS = EstimationOptions(since=0, until=100 * DAY, horizon_seconds=DAY, correlation_seconds=60)
MEMBERS = {"power": "abc", "rack": "ab", "site": "cd", "single": "e"}
INVENTORY = Inventory(
    failure_domains=tuple(FailureDomain(name=name, kind=name, failure_probability=0) for name in MEMBERS),
    clusters=tuple(
        Cluster(
            name=name,
            machines=1,
            capacity=1,
            failure_probability=0,
            domains=tuple(domain for domain, members in MEMBERS.items() if name in members),
        )
        for name in "abcde"
    ),
)


def estimate_by_name(outages, options=OPTIONS):
    return {estimate.name: estimate for estimate in estimate_failures(INVENTORY, outages, options)}


@pytest.mark.parametrize(
    ("starts", "expected"),
    [
        ([("a", 0), ("b", 20), ("c", 50)], {"power": 1}),
        ([("a", 0), ("b", 20)], {"rack": 1}),
        ([("a", 0), ("c", 0)], {"a": 1, "c": 1}),
        ([("a", 0), ("b", 61)], {"a": 1, "b": 1}),
        ([("e", 0)], {"e": 1}),
        ([("a", 0), ("a", 0), ("a", 500)], {"a": 1}),
        ([("a", 0), ("b", 500), ("c", 510)], {"a": 1, "power": 1}),
        ([("e", 0), ("c", 50), ("d", 100)], {"e": 1, "site": 1}),
        ([("power", 100), ("a", 70), ("b", 130)], {"power": 1}),
        ([("a", 0), ("power", 500)], {"a": 1, "power": 1}),
        ([("a", 0), ("b", 50), ("rack", 100)], {"rack": 1}),
        ([("a", 0), ("b", 0), ("rack", 180)], {"rack": 1}),
        ([("power", 0), ("rack", 30)], {"power": 1}),
        ([("rack", 0), ("power", 500)], {"rack": 1, "power": 1}),
        ([("a", -10), ("b", 101 * DAY)], {}),
    ],
)
def test_outages_are_attributed_to_their_cause(starts, expected):
    estimates = estimate_by_name([Outage(name, start, start + 1000) for name, start in starts])
    assert {name: item.failure_count for name, item in estimates.items() if item.failure_count} == expected


def test_entry_without_failures_gets_a_positive_probability_that_falls_with_observation():
    outages = [Outage("e", day * DAY, day * DAY + 60) for day in range(4)]
    short, long = estimate_by_name(outages), estimate_by_name(outages, replace(OPTIONS, until=1000 * DAY))
    assert 0 < long["a"].probability < short["a"].probability < short["e"].probability
    assert 0 < long["power"].probability < short["power"].probability


def test_downtime_is_not_evidence_of_reliability():
    estimates = estimate_by_name([Outage("e", -math.inf, math.inf), Outage("d", -math.inf, 90 * DAY)])
    assert estimates["d"].uptime_seconds == 10 * DAY
    assert estimates["a"].probability < estimates["d"].probability < estimates["e"].probability == 1


def test_true_rates_are_recovered_from_cluster_outages_alone():
    generator = random.Random(1)
    daily_rates = {"power": 0.02, "rack": 0.04, "site": 0.03, "a": 0.02, "b": 0.1, "c": 0.05, "d": 0.03, "e": 0.06}
    options = replace(OPTIONS, until=30_000 * DAY)
    outages = []
    for name, rate in daily_rates.items():
        start = 0
        while (start := start + generator.expovariate(rate / DAY)) < options.until:
            outages += [
                Outage(item, start + generator.uniform(0, 30), start + 1800) for item in MEMBERS.get(name, name)
            ]
    estimates = estimate_by_name(outages, options)
    for name, rate in daily_rates.items():
        four_sigma = 4 / math.sqrt(rate * 30_000)
        assert estimates[name].probability == pytest.approx(-math.expm1(-rate), rel=four_sigma)


def test_period_shorter_than_the_horizon_is_refused():
    with pytest.raises(InvalidInputError, match="period of 2 hours is shorter than the horizon of 24 hours"):
        estimate_by_name([], replace(OPTIONS, until=7200))


def test_clusters_that_were_never_down_together_are_no_domain_failure():
    estimates = estimate_by_name([Outage("a", 0, 10), Outage("b", 30, 40)])
    assert [estimates[name].failure_count for name in ("a", "b", "rack")] == [1, 1, 0]


def test_a_long_period_of_which_the_log_observes_less_than_the_horizon_is_refused():
    names = [*MEMBERS, *"abcde"]
    with pytest.raises(InvalidInputError, match="more than 2 hours, which is shorter than the horizon of 24 hours"):
        estimate_failures(INVENTORY, [], OPTIONS, [Outage(name, -math.inf, OPTIONS.until - 7200) for name in names])
    estimates = estimate_failures(INVENTORY, [], OPTIONS, [Outage("e", -math.inf, OPTIONS.until - 7200)])
    assert max(estimate.probability for estimate in estimates) < 0.01


def test_the_interval_is_the_exact_one_of_a_poisson_count():
    outages = [Outage("a", day * DAY, day * DAY) for day in range(5, 95, 9)]
    estimates = estimate_by_name(outages)
    for name, counts in (("a", (4.795, 18.39)), ("b", (0.0, 3.689))):  # tabulated for 10 events and for none
        assert estimates[name].interval == pytest.approx([-math.expm1(-count / 100) for count in counts], rel=1e-3)
    assert [name for name, estimate in estimates.items() if estimate.is_contradicted] == ["a"]


@pytest.mark.parametrize(("rate_factor", "min_count", "max_count"), [(1, 0, 10), (4, 190, 200), (0, 200, 200)])
def test_only_a_wrong_declared_probability_is_contradicted_in_most_logs(rate_factor, min_count, max_count):
    generator, rate, count = random.Random(1), 0.1, 0
    clusters = [
        Cluster(name=f"c{index}", machines=1, capacity=1, failure_probability=-math.expm1(-rate)) for index in range(20)
    ]
    for _ in range(200):
        outages = []
        for index, cluster in enumerate(clusters):
            cluster_rate, day = rate * (1 if index else rate_factor), 0.0
            while cluster_rate and (day := day + generator.expovariate(cluster_rate)) < 100:
                outages.append(Outage(cluster.name, day * DAY, day * DAY + 1))
        estimates = estimate_failures(Inventory(clusters=tuple(clusters)), outages, OPTIONS)
        count += any(estimate.is_contradicted for estimate in estimates)
    assert min_count <= count <= max_count
