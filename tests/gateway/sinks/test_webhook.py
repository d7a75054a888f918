import asyncio
import random
import ssl

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from ridethrough.gateway.config import WebhookConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.sinks import webhook
from ridethrough.gateway.sinks.webhook import ChangeSelector, Notification, Webhook
from tests.alarms import ALARM, START_MS, compute_changes, run_windows
from tests.polling import wait_until


def select_changes(symbols, missed=(), alarms=(ALARM,), window_ms=1000, deadline_ms=1000):
    selector, notifications = ChangeSelector("grid"), []
    for index, report in enumerate(run_windows(symbols, alarms, window_ms, deadline_ms)):
        notifications += selector.expire_report(START_MS + (index + 1) * window_ms)
        if report and index not in missed:
            notifications += selector.add_report(report)
    return notifications


def summarize_changes(notifications):
    return [(item.state, (item.window_end_ms - START_MS) // 1000) for item in notifications]


@pytest.mark.parametrize(("window_ms", "deadline_ms"), [(1000, 1000), (100, 250), (5000, 1000)])
@pytest.mark.parametrize("seed", range(3))
def test_each_change_is_selected_once(window_ms, deadline_ms, seed):
    generator = random.Random(seed)
    runs = [generator.choice("LNP.") * generator.choice([1, 5, 30]) for _ in range(30)]
    symbols = "".join(runs) + "N" * 30
    usable = {START_MS + (i + 1) * window_ms: symbol == "L" for i, symbol in enumerate(symbols) if symbol in "LN"}
    notifications = select_changes(symbols, (), [ALARM], window_ms, deadline_ms)
    # With a deadline above the window, a change just before an outage is reported after it, and `unknown` repeats.
    unique = sorted({(item.state, item.window_end_ms, item.since_ms) for item in notifications}, key=lambda row: row[1])
    assert unique == compute_changes(usable, window_ms, ALARM.for_ms)
    assert len(notifications) == len(unique) or deadline_ms > window_ms


def test_missing_results_are_unknown_before_they_resume():
    assert summarize_changes(select_changes("LL.....")) == [("active", 2), ("unknown", 3)]


def test_a_restarted_gateway_sends_the_changes_that_it_missed_with_the_same_ids():
    assert select_changes("NNLLNNN", missed=range(6)) == select_changes("NNLLNNN")


def test_a_gateway_that_was_cut_off_corrects_its_own_unknown():
    notifications = select_changes("L" * 10, missed=range(2, 9))
    assert summarize_changes(notifications) == [("active", 2), ("unknown", 3), ("active", 10)]
    assert notifications[2].since_ms == notifications[0].since_ms


def list_newest_states(notifications):
    """Return what a receiver concludes from the greatest `window_end_ms`."""
    end_ms = max(item.window_end_ms for item in notifications)
    return {item.state for item in notifications if item.window_end_ms == end_ms}


@pytest.mark.parametrize(("window_ms", "deadline_ms"), [(1000, 1000), (1000, 2500), (500, 1000)])
@pytest.mark.parametrize("symbols", ["NL", "LN"])
def test_the_greatest_window_end_has_the_state_after_a_change_around_a_gateway_s_outage(
    window_ms, deadline_ms, symbols
):
    for length in range(6, 28):
        windows = symbols[0] * length + symbols[1] * (40 - length)
        notifications = select_changes(windows, range(10, 24), [replace(ALARM, for_ms=0)], window_ms, deadline_ms)
        assert list_newest_states(notifications) == {"active" if symbols[1] == "L" else "clear"}, length


def test_a_longer_deadline_does_not_undo_a_change():
    """The update's first reports have the state of a window before the change."""
    alarms, selector = [replace(ALARM, for_ms=0)], ChangeSelector("grid")
    before, after = (list(run_windows("NNNNLLLLLL", alarms, 1000, deadline_ms)) for deadline_ms in (1000, 2500))
    notifications = [item for report in (*before[:5], *after[5:]) for item in selector.add_report(report)]
    assert summarize_changes(notifications) == [("clear", 1), ("active", 5)]


def test_no_change_is_lost_when_many_alarms_change_together():
    alarms = [replace(ALARM, name=f"a{index}", for_ms=0) for index in range(300)]
    assert len(select_changes("LNLLLL", range(5), alarms, 100, 250)) == 3 * len(alarms)


async def test_failures_are_retried_in_order_and_a_stalled_receiver_delays_no_other(monkeypatch, caplog):
    monkeypatch.setattr(webhook, "MIN_RETRY_DELAY_S", 0.01)
    received, statuses, release = [], [500, 302, 404, 204, 200], asyncio.Event()

    async def receive_change(request):
        if request.path == "/stalled":
            await release.wait()
            return web.Response()
        assert (request.content_type, request.headers["Authorization"]) == ("application/json", "Bearer secret")
        received.append((request.headers["Idempotency-Key"], (await request.json())["state"]))
        return web.Response(status=statuses.pop(0), headers={"Location": "/stalled"})

    application, metrics = web.Application(), GatewayMetrics()
    application.router.add_post("/{name}", receive_change)
    async with TestServer(application) as server, asyncio.TaskGroup() as group:
        urls = [str(server.make_url(path)) for path in ("/stalled", "/secret")]
        configs = [WebhookConfig(url=url, headers={"Authorization": "Bearer secret"}) for url in urls]
        webhooks = [Webhook(index, item, ssl.create_default_context(), metrics) for index, item in enumerate(configs)]
        tasks = [group.create_task(item.send_notifications()) for item in webhooks]
        for item in webhooks:
            item.enqueue_notification(Notification("1", "grid", "low", "active", 1, 1))
            item.enqueue_notification(Notification("2", "grid", "low", "clear", 2, 2))
        await wait_until(webhooks[1].is_idle.is_set)
        assert received == [("1", "active")] * 4 + [("2", "clear")]
        assert metrics.output_registry.get_sample_value("ridethrough_gateway_webhook_pending", {"webhook": "0"}) == 2
        release.set()
        await wait_until(webhooks[0].is_idle.is_set)
        for task in tasks:
            task.cancel()
    failures = [vars(record) for record in caplog.records if record.name == webhook.__name__]
    assert len(failures) == 3
    assert "secret" not in repr((failures, configs))


@pytest.mark.parametrize(
    "fields",
    [
        {"url": "127.0.0.1/hook"},
        {"url": "ftp://127.0.0.1"},
        {"url": "http://127.0.0.1:99999"},
        {"url": "http://127.0.0.1", "headers": {"A": "b\n"}},
        {"url": "http://user@127.0.0.1", "headers": {"Authorization": "b"}},
    ],
)
def test_an_invalid_webhook_is_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(fields, WebhookConfig)
