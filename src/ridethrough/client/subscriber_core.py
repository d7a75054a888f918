"""The subscriber's state machine: follows one pipeline's outputs across workers. Performs no I/O.

The subscriptions share the epochs, the catalog and the links. Each has its own queue, so none delays another.
"""

import math
from collections.abc import Sequence

from ridethrough.client.follower import EpochFollower
from ridethrough.client.output_links import OutputLinks
from ridethrough.client.subscription import Subscription
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.messages import Message, Partials, Pong
from ridethrough.transport.node import Instant, Link, Network


class SubscriberCore:
    def __init__(self, placer_addresses: Sequence[str], pipeline: str, network: Network) -> None:
        self.pipeline = pipeline
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.subscriptions: list[Subscription] = []
        self._links = OutputLinks(pipeline, self.follower, network)
        self._backlog: Backlog[Partials] = Backlog()
        self._pending: dict[Subscription, None] = {}  # those with a window that is not yet released
        self._link_update_time = math.inf
        self._renewed_outputs: set[str] = set()  # of the subscriptions added since the links were updated

    def add_subscription(self, output: str, min_coverage: float = 1.0) -> Subscription:
        """Like `remove_subscription`, this takes effect on the links in the next call of `advance`."""
        subscription = Subscription(output, min_coverage)
        if self.follower.view is not None:
            subscription.adopt_view(self.follower.view, -math.inf)
        self.subscriptions.append(subscription)
        self._renewed_outputs.add(output)
        self._link_update_time = -math.inf
        return subscription

    def remove_subscription(self, subscription: Subscription) -> None:
        self.subscriptions.remove(subscription)
        self._pending.pop(subscription, None)
        self._link_update_time = -math.inf

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, Partials):
            self._accept_partials(message, now)
            return
        if isinstance(message, Pong):
            self._links.record_pong(link, message, now.monotonic)
            return
        previous_view = self.follower.view
        self.follower.handle_message(link, message, now)
        if self.follower.view is not None and self.follower.view is not previous_view:
            for subscription in self.subscriptions:
                subscription.adopt_view(self.follower.view, now.monotonic)
            self._link_update_time = -math.inf
            for partials in self._backlog.take_messages():
                self._accept_partials(partials, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.follower.handle_close(link, now)
        self._links.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        release_times = {subscription: subscription.release_results(now.wall) for subscription in self._pending}
        self._pending = {subscription: None for subscription, time in release_times.items() if time < math.inf}
        if now.monotonic >= self._link_update_time:
            self._update_links(now.monotonic)
        return min(
            now.monotonic + max(min(release_times.values(), default=math.inf) - now.wall, 1e-4),
            self._link_update_time,
            self.follower.advance(now),
            self._links.advance(now.monotonic),
        )

    def _update_links(self, now: float) -> None:
        self._link_update_time = min((item.expire_publishers(now) for item in self.subscriptions), default=math.inf)
        publishers: dict[str, set[str]] = {}
        for subscription in self.subscriptions:
            publishers.setdefault(subscription.output, set()).update(subscription.list_publisher_addresses())
        spares = {subscription.output: subscription.spare_addresses for subscription in self.subscriptions}
        self._links.set_addresses(publishers, spares, self._renewed_outputs, now)
        self._renewed_outputs = set()

    def _accept_partials(self, message: Partials, now: Instant) -> None:
        if self.follower.view is None or message.epoch > self.follower.view.record.epoch.number:
            self._backlog.add_message(message, now.monotonic)
            return
        for subscription in self.subscriptions:
            if subscription.accept_partials(message):
                self._pending[subscription] = None
