import json
import math
from datetime import UTC, datetime

import pytest

from ridethrough.importers.conventions import DateOrder
from ridethrough.importers.outages import Outage, read_epoch_history, read_outage_csv
from ridethrough.importers.probabilities import EstimationOptions, estimate_failures
from ridethrough.model.documents.loading import parse_inventory
from ridethrough.model.errors import InvalidInputError
from tests.model.documents.samples import make_inventory_content

INVENTORY = parse_inventory(json.dumps(make_inventory_content()).encode(), "inventory")
START = datetime(2025, 3, 4, 14, 5, tzinfo=UTC).timestamp()
END = datetime(2025, 3, 14, tzinfo=UTC).timestamp()


@pytest.fixture
def read_rows(tmp_path):
    def read_content(rows, **options):
        path = tmp_path / "outages.csv"
        path.write_text(f"Cluster;Start time;End time\n{rows}")
        return read_outage_csv(path, INVENTORY, **options).outages

    return read_content


@pytest.mark.parametrize(
    "times",
    [
        "2025-03-04 14:05;2025-03-14",
        "2025-03-04T16:05:00+02:00;2025-03-14T00:00:00.000Z",
        "2025-03-04 16:05 UTC+2;2025-03-14 00:00 UTC",
        "2025-03-04 09:05 EST-05:00;2025-03-13 18:00 CST-0600",
        "2025-03-04 16:05 UTC +02:00;2025-03-14 02:00 gmt + 2",
        "4 Mar 2025 9:05 AM -05:00;13-Mar-2025 7:00 PM EST -0500",
        "2025/3/4 14:05;20250314",
        "04/03/2025 14:05;14/03/2025 00:00",
        "3/4/25 2:05 PM;3/14/25 12:00 AM",
        "4.3.2025 14:05;14.03.2025",
        "04-03-2025 14:05;14-03-2025",
        "4 Mar 2025 14:05;March 14, 2025",
        "04-Mar-25 14:05;14-Mar-25",
    ],
)
def test_date_spelling_does_not_change_the_outage(read_rows, times):
    assert read_rows(f"Power A;{times}") == [Outage("power-a", START, END)]


@pytest.mark.parametrize(("date", "order"), [("04/03", DateOrder.DAY_FIRST), ("03/04", DateOrder.MONTH_FIRST)])
def test_date_order_option_resolves_ambiguity(read_rows, date, order):
    assert read_rows(f"east;{date}/2025 14:05;", date_order=order) == [Outage("east", START, math.inf)]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("east;03/04/2025;05/04/2025", 'line 2: start "03/04/2025" may have the day or the month first'),
        ("east;13/04/2025;04/14/2025", "there is no month 14"),
        ("east;25-03-04;", "the year needs four digits"),
        ("east;45671.13;", "serial number"),
        ("east;1701011200000;", "serial number"),
        ("east;2025-03-04;14:05", "the year, month or day is missing"),
        ("east;2025-03-04 14.05;", "a colon must separate"),
        ("east;2025-03-04 14:05 CET-1;", "offset in CET-1 is ambiguous"),
        ("east;2025-02-30;", "out of range"),
        ("east;2025-03-04 14:05 CST;", "abbreviation CST is ambiguous"),
        ("east;2025-03-04 14:05;2025-03-04 18:00+01:00", "with and without a UTC offset"),
        ("east;2025-03-04;2025-03-03", 'end "2025-03-03" is before start'),
        ("east;;2025-03-03", 'start "" is empty'),
        ("east;2025-03-04;\neast;2025-04-01;2025-04-02", 'line 2: target "east" has no end here'),
        ("esat;2025-03-04;", 'did you mean "east"?'),
    ],
)
def test_invalid_or_ambiguous_log_names_the_cause(read_rows, rows, expected):
    with pytest.raises(InvalidInputError, match=r"outages\.csv: line \d") as raised:
        read_rows(rows)
    assert expected in str(raised.value)


def test_history_yields_one_outage_for_each_run_of_epochs(tmp_path):
    down_clusters = [["west"], ["east"], ["east", "removed"], [], ["west"]]
    entries = [
        {"epoch": index, "committed_ms": index * 10_000, "cause": "failure", "down_clusters": names}
        for index, names in enumerate(down_clusters, 1)
    ]
    (tmp_path / "history.json").write_text(json.dumps(entries[::-1]))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    assert log.outages == [Outage("east", 20, 40), Outage("west", -math.inf, 20), Outage("west", 50, math.inf)]
    assert (log.first_timestamp, log.last_timestamp, log.ignored_targets) == (10, 50, ["removed"])


def test_future_times_are_not_observed(tmp_path):
    rows = "east,2025-03-04 14:05,2025-03-14\nwest,2025-03-04 14:05,2999-12-31\nwest,2998-01-01,2998-01-02"
    (tmp_path / "log.csv").write_text(f"target,start,end\n{rows}")
    log = read_outage_csv(tmp_path / "log.csv", INVENTORY)
    assert (log.first_timestamp, log.last_timestamp, log.outages[1].end) == (START, END, math.inf)


@pytest.mark.parametrize(("prefix", "overrides"), [("Start", {}), ("Trip", {"start": "Trip Date"})])
def test_separate_date_and_time_columns_are_joined(tmp_path, prefix, overrides):
    header = f"target,{prefix} Date,{prefix} Time,End Date,End Time"
    (tmp_path / "log.csv").write_text(f"{header}\neast,2025-03-04,14:05,2025-03-14,00:00\nwest,2025-03-04,14:05,,")
    outages = read_outage_csv(tmp_path / "log.csv", INVENTORY, overrides).outages
    assert outages == [Outage("east", START, END), Outage("west", START, math.inf)]


def test_drained_restarts_and_the_time_before_a_cluster_was_added_are_neither_failures_nor_uptime(tmp_path):
    changes = [
        {"down_clusters": [], "added_clusters": ["east"]},
        {"down_clusters": ["east"], "drained_clusters": ["east"]},
        {"down_clusters": [], "added_clusters": ["west"]},
        {"down_clusters": ["west"]},
        {"down_clusters": ["west"], "drained_clusters": ["west"]},
    ]
    entries = [{"epoch": index, "committed_ms": index * 10_000, **change} for index, change in enumerate(changes)]
    (tmp_path / "history.json").write_text(json.dumps(entries))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    options = EstimationOptions(since=0, until=40, horizon_seconds=1, correlation_seconds=1)
    estimates = {item.name: item for item in estimate_failures(INVENTORY, log.outages, options, log.unobserved)}
    assert [(estimates[name].failure_count, estimates[name].uptime_seconds) for name in ("east", "west")] == [
        (0, 30),
        (1, 10),
    ]


def test_a_graceful_stop_is_neither_a_failure_nor_uptime(tmp_path):
    changes = [
        ("start", []),
        ("leave: east", ["east"]),
        ("failure: west", ["east", "west"]),
        ("join: east", ["west"]),
        ("leave: east/1", ["west"]),
    ]
    entries = [
        {"epoch": index, "committed_ms": index * 10_000, "cause": cause, "down_clusters": names}
        for index, (cause, names) in enumerate(changes)
    ]
    (tmp_path / "history.json").write_text(json.dumps(entries))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    assert log.outages == [Outage("west", 20, math.inf)]
    assert [outage for outage in log.unobserved if outage.start >= 0] == [Outage("east", 10, 30)]


def test_the_time_before_a_truncated_history_is_no_uptime(tmp_path):
    entries = [{"epoch": epoch, "committed_ms": epoch * 1000, "down_clusters": []} for epoch in (90, 91)]
    (tmp_path / "history.json").write_text(json.dumps(entries))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    options = EstimationOptions(since=0, until=100, horizon_seconds=1, correlation_seconds=1)
    estimates = estimate_failures(INVENTORY, log.outages, options, log.unobserved)
    assert {estimate.uptime_seconds for estimate in estimates} == {10}


def test_a_gap_between_two_exports_is_no_uptime(tmp_path):
    chain = [(1, "", "a"), (2, "a", "b"), (7, "f", "g"), (1008, "g", "h")]
    entries = [
        {
            "epoch": epoch,
            "committed_ms": index * 10_000,
            "down_clusters": [],
            "previous_digest": previous,
            "digest": digest,
        }
        for index, (epoch, previous, digest) in enumerate(chain)
    ]
    (tmp_path / "history.json").write_text(json.dumps(entries + entries[:2]))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    options = EstimationOptions(since=0, until=30, horizon_seconds=1, correlation_seconds=1)
    assert {item.uptime_seconds for item in estimate_failures(INVENTORY, log.outages, options, log.unobserved)} == {20}


@pytest.mark.parametrize(
    ("cause", "epoch", "previous_digest", "expected"),
    [("restore", 1_800_000_000_000, "b", (0, 20)), ("failure: east", 9, "x", (0, 20)), ("restore", 3, "b", (1, 30))],
    ids=["backup", "missing export", "recovery without a lost epoch"],
)
def test_an_unlogged_period_has_neither_uptime_nor_failures(tmp_path, cause, epoch, previous_digest, expected):
    rows = [
        (1, "start", "", "a", [], 0),
        (2, "deploy grid", "a", "b", [], 10),
        (epoch, cause, previous_digest, "c", ["east"], 20),
        (epoch + 1, "join: east", "c", "d", [], 25),
        (epoch + 2, "rebalance", "d", "e", [], 35),
    ]
    keys = ("epoch", "cause", "previous_digest", "digest", "down_clusters")
    entries = [dict(zip(keys, row, strict=True), committed_ms=seconds * 1000) for *row, seconds in rows]
    (tmp_path / "history.json").write_text(json.dumps(entries))
    log = read_epoch_history(tmp_path / "history.json", INVENTORY)
    options = EstimationOptions(since=0, until=35, horizon_seconds=1, correlation_seconds=1)
    estimates = {item.name: item for item in estimate_failures(INVENTORY, log.outages, options, log.unobserved)}
    assert (sum(item.failure_count for item in estimates.values()), estimates["east"].uptime_seconds) == expected
