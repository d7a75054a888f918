"""Posts each change of an alarm to the gateway's webhooks. Each webhook has its own queue and connection."""

import asyncio
import logging
import ssl
from collections import deque
from collections.abc import Collection
from functools import partial
from urllib.parse import urlsplit

import aiohttp
import msgspec
from msgspec.structs import replace

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig, WebhookConfig
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.retry import run_with_retries
from ridethrough.model.data.alarms import AlarmChange, AlarmReport, decode_report
from ridethrough.model.pipeline import ALARM_OUTPUT
from ridethrough.process.http_resolver import HttpResolver

logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_S = 10.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.25, 5.0
MAX_QUEUED_CHANGES = 100_000
EXPIRY_CHECK_INTERVAL_S = 0.5
FLUSH_TIMEOUT_S = 2.0  # a restarted gateway sends the recent changes again


class Notification(msgspec.Struct, frozen=True, gc=False):
    id: str  # equal for every delivery of a change, by any gateway
    pipeline: str
    alarm: str
    state: str
    window_end_ms: int | None
    since_ms: int | None


class ChangeSelector:
    """Selects the changes of one pipeline's reports that have not been sent. Performs no I/O and reads no clock."""

    def __init__(self, pipeline: str) -> None:
        self._pipeline = pipeline
        self._report: AlarmReport | None = None
        self._states: dict[str, str] = {}  # by alarm, as last sent
        self._ends_ms: dict[str, int] = {}  # by alarm, of the latest change that a report had
        # By alarm, what a receiver concludes: the greatest `window_end_ms` sent, and its state, or None if it had two.
        self._newest: dict[str, tuple[int, str | None]] = {}

    def add_report(self, report: AlarmReport) -> list[Notification]:
        if (previous := self._report) and previous.end_ms < report.end_ms:
            # The previous report may know of a usable window that the operator has not committed yet.
            known = {change.alarm: end for change, end in zip(previous.current, previous.gap_ends_ms, strict=True)}
            gaps = zip(report.current, report.gap_ends_ms, strict=True)
            report = replace(report, gap_ends_ms=[max(end, known.get(change.alarm, 0)) for change, end in gaps])
        self._report, notifications = report, []
        for change in (*report.changes, *report.current):
            if (end_ms := change.window_end_ms or 0) > self._ends_ms.get(change.alarm, 0):
                self._ends_ms[change.alarm] = end_ms
                notifications += self._select_change(change)
        state_end_ms = report.end_ms - report.lag_ms
        for change in report.current:  # differs if this gateway alone missed results, or if the state has restarted
            newest_end_ms, newest_state = self._newest.get(change.alarm, (0, "unknown"))
            if newest_state != change.state and state_end_ms > newest_end_ms:
                self._ends_ms[change.alarm] = change.window_end_ms or 0
                notifications.append(self._create_notification(replace(change, window_end_ms=state_end_ms)))
        return notifications

    def expire_report(self, now_ms: float) -> list[Notification]:
        if self._report is None or now_ms < self._report.expiry_ms:
            return []
        report, self._report = self._report.apply_expiry(now_ms), None
        return [item for change in report.current if change.window_end_ms for item in self._select_change(change)]

    def _select_change(self, change: AlarmChange) -> list[Notification]:
        return [] if self._states.get(change.alarm) == change.state else [self._create_notification(change)]

    def _create_notification(self, change: AlarmChange) -> Notification:
        self._states[change.alarm], end_ms = change.state, change.window_end_ms or 0
        newest_end_ms, newest_state = self._newest.get(change.alarm, (0, None))
        if end_ms > newest_end_ms:
            self._newest[change.alarm] = end_ms, change.state
        elif end_ms == newest_end_ms and change.state != newest_state:
            self._newest[change.alarm] = end_ms, None
        key = f"{self._pipeline}/{change.alarm}/{change.window_end_ms}/{change.state}"
        return Notification(key, self._pipeline, change.alarm, change.state, change.window_end_ms, change.since_ms)


class Webhook:
    """Delivers in order, and repeats a request until its response has a status from 200 to 299."""

    def __init__(self, index: int, config: WebhookConfig, context: ssl.SSLContext, metrics: GatewayMetrics) -> None:
        self.url = config.url
        self.is_idle = asyncio.Event()
        self.is_idle.set()
        self._config, self._context, self._metrics = config, context, metrics
        self._fields = {"webhook": index, "host": urlsplit(config.url).hostname}  # the rest of a URL may be secret
        self._queue: deque[Notification] = deque(maxlen=MAX_QUEUED_CHANGES)
        self._has_changes = asyncio.Event()
        metrics.webhook_pending.labels(index).set_function(lambda: len(self._queue))

    def list_pending(self) -> list[Notification]:
        return list(self._queue)

    def enqueue_notification(self, notification: Notification) -> None:
        if len(self._queue) == self._queue.maxlen:
            self._metrics.sink_results.labels("webhook", "lost").inc()
        self._queue.append(notification)
        self._has_changes.set()
        self.is_idle.clear()

    async def send_notifications(self) -> None:
        connector = aiohttp.TCPConnector(ssl=self._context, resolver=HttpResolver())
        timeout, delay = aiohttp.ClientTimeout(REQUEST_TIMEOUT_S), MIN_RETRY_DELAY_S
        async with aiohttp.ClientSession(connector=connector, headers=self._config.headers, timeout=timeout) as session:
            while await self._has_changes.wait():
                if error := await self._post_notification(session, notification := self._queue[0]):
                    self._metrics.errors.labels("webhook").inc()
                    logger.warning("a webhook failed; retrying", extra=self._fields | {"error": error})
                    await asyncio.sleep(delay)
                    delay = min(2 * delay, MAX_RETRY_DELAY_S)
                    continue
                delay = MIN_RETRY_DELAY_S
                self._metrics.sink_results.labels("webhook", "written").inc()
                if self._queue[0] is notification:  # unless an overflow has removed it
                    self._queue.popleft()
                if not self._queue:
                    self._has_changes.clear()
                    self.is_idle.set()

    async def _post_notification(self, session: aiohttp.ClientSession, notification: Notification) -> str:
        """Return the cause of a failure, without the URL, or an empty string."""
        headers = {"Content-Type": "application/json", "Idempotency-Key": notification.id}
        body = msgspec.json.encode(notification)
        try:
            async with session.post(self._config.url, data=body, headers=headers, allow_redirects=False) as response:
                return "" if 200 <= response.status < 300 else f"status {response.status}"
        except aiohttp.ClientConnectorError as error:
            return str(error)
        except (aiohttp.ClientError, TimeoutError) as error:
            return type(error).__name__


class AlarmNotifier:
    """Subscribes to the alarms of every pipeline, if the gateway has a webhook."""

    def __init__(self, config: GatewayConfig, client: Client, metrics: GatewayMetrics) -> None:
        self._client, self._metrics = client, metrics
        self._webhooks: list[Webhook] = []
        self._senders: list[asyncio.Task[None]] = []
        self._pipelines: Collection[str] = ()
        self._followers: dict[str, asyncio.Task[None]] = {}  # by pipeline
        self._latest: dict[tuple[str, str], Notification] = {}  # by pipeline and alarm
        self.set_webhooks(config)

    def set_webhooks(self, config: GatewayConfig) -> None:
        """A URL keeps its queue. A new one gets that of a removed URL at its index, and each alarm's last change."""
        previous, self._webhooks = self._webhooks, []
        for task in self._senders:
            task.cancel()  # a request in progress stays queued
        self._metrics.webhook_pending.clear()
        if config.webhooks:
            context = ssl.create_default_context()
            if config.tls is not None:
                context.load_verify_locations(config.tls.ca_file)
            self._webhooks = [Webhook(i, item, context, self._metrics) for i, item in enumerate(config.webhooks)]
        queues, urls = {item.url: item.list_pending() for item in previous}, {item.url for item in self._webhooks}
        for index, webhook in enumerate(self._webhooks):
            if (notifications := queues.get(webhook.url)) is None:
                is_replacement = index < len(previous) and previous[index].url not in urls
                inherited = queues[previous[index].url] if is_replacement else []
                notifications = list(dict.fromkeys([*inherited, *self._latest.values()]))
            for notification in notifications:
                webhook.enqueue_notification(notification)
        self._senders = [
            asyncio.create_task(run_with_retries("webhook", item.send_notifications, self._metrics))
            for item in self._webhooks
        ]
        self.update_pipelines(self._pipelines)

    def update_pipelines(self, names: Collection[str]) -> None:
        """`names` are the deployed pipelines that have alarms."""
        self._pipelines = names
        self._latest = {key: item for key, item in self._latest.items() if key[0] in names}
        for name in self._followers.keys() - names:
            self._followers.pop(name).cancel()
        for name in names - self._followers.keys() if self._webhooks else ():
            self._followers[name] = asyncio.create_task(self._follow_pipeline(name))

    async def close(self) -> None:
        self.update_pipelines(())
        if flushes := [asyncio.create_task(webhook.is_idle.wait()) for webhook in self._webhooks]:
            await asyncio.wait(flushes, timeout=FLUSH_TIMEOUT_S)
        for task in (*flushes, *self._senders):
            task.cancel()
        await asyncio.gather(*self._senders, return_exceptions=True)

    async def _follow_pipeline(self, name: str) -> None:
        selector = ChangeSelector(name)
        async with asyncio.TaskGroup() as group:
            group.create_task(
                run_with_retries("subscriber", partial(self._read_reports, name, selector), self._metrics)
            )
            while True:
                # The earlier time is used after the wait, so that a stalled process first reads its pending reports.
                now_ms = self._client.read_time() * 1000
                await asyncio.sleep(EXPIRY_CHECK_INTERVAL_S)
                self._enqueue_notifications(selector.expire_report(now_ms))

    async def _read_reports(self, name: str, selector: ChangeSelector) -> None:
        async for result in self._client.subscribe(name, ALARM_OUTPUT):
            self._enqueue_notifications(selector.add_report(decode_report(result.payload)))

    def _enqueue_notifications(self, notifications: list[Notification]) -> None:
        for notification in notifications:
            self._latest[notification.pipeline, notification.alarm] = notification
            for webhook in self._webhooks:
                webhook.enqueue_notification(notification)
