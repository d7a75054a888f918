"""The subscriber's state machine: follows one pipeline's outputs across workers. Performs no I/O.

The subscriptions share the epochs, the catalog and the links. Each has its own queue, so none delays another. The work
for a partial does not depend on the number of subscriptions. An aggregate's partials arrive as `RecordFrame`s, which
are decoded once for each group of events, and other operators' as `Partials`.
"""

import logging
import math
from collections.abc import Sequence

from msgspec.structs import replace

from ridethrough.client.follower import EpochFollower
from ridethrough.client.subscriber.output_links import OutputLinks
from ridethrough.client.subscriber.record_decoding import LatestFrames, RecordDecoder
from ridethrough.client.subscriber.subscription import Subscription
from ridethrough.model.data.result import PipelineView
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.delivery.peer import Destination
from ridethrough.transport.messages import (
    LINK_REPORT_INTERVAL,
    DeliveryMessage,
    Message,
    Partial,
    Partials,
    RecordFrame,
)
from ridethrough.transport.node import Instant, Link, Network, ProtocolError

logger = logging.getLogger(__name__)


class SubscriberCore:
    reports_links = True

    def __init__(self, placer_addresses: Sequence[str], pipeline: str, network: Network) -> None:
        self.pipeline = pipeline
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.subscriptions: dict[Subscription, None] = {}
        self._links = OutputLinks(pipeline, self.follower, network, self.handle_message)
        self._endpoint = self._links.endpoint
        self._backlog: Backlog[tuple[Destination | None, Partials | RecordFrame]] = Backlog()
        self._frames = LatestFrames()
        self._decoders: dict[bytes, RecordDecoder] = {}  # by placement digest
        # By placement digest and instance. None while it is out of date.
        self._subscriptions_by_operator: dict[tuple[bytes, int], list[Subscription]] | None = None
        self._changed: dict[Subscription, None] = {}  # those that have accepted a partial since the last `advance`
        self._release_times: dict[Subscription, float] = {}  # in Unix seconds, of those with a window to release
        self._next_release_time = math.inf
        self._link_update_time = math.inf
        self._renewed_outputs: set[str] = set()  # of the subscriptions added since the links were updated

    def add_subscription(self, output: str, min_coverage: float = 1.0) -> Subscription:
        """Like `remove_subscription`, this takes effect on the links in the next call of `advance`."""
        subscription = Subscription(output, min_coverage)
        if self.follower.view is not None:
            subscription.adopt_view(self.follower.view, -math.inf)
        self.subscriptions[subscription] = None
        self._renewed_outputs.add(output)
        self._invalidate_publishers()
        return subscription

    def remove_subscription(self, subscription: Subscription) -> None:
        del self.subscriptions[subscription]
        self._changed.pop(subscription, None)
        self._release_times.pop(subscription, None)
        self._invalidate_publishers()

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, RecordFrame | Partials):
            self._accept_output(self._endpoint.get_sender(link), message, now)
        elif isinstance(message, DeliveryMessage):
            self._endpoint.handle_message(link, message, now)
        else:
            previous_view = self.follower.view
            self.follower.handle_message(link, message, now)
            if self.follower.view is not None and self.follower.view is not previous_view:
                self._adopt_view(previous_view, self.follower.view, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.follower.handle_close(link, now)
        self._endpoint.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        self._decode_frames()
        self._release_results(now.wall)
        if now.monotonic >= self._link_update_time:
            self._update_links(now.monotonic)
        if (report := self._endpoint.collect_report(now.monotonic)) and self.reports_links:
            self.follower.placer_links.broadcast(replace(report, client_kind="subscriber"))
        return min(
            now.monotonic + min(max(self._next_release_time - now.wall, 1e-4), LINK_REPORT_INTERVAL),
            self._link_update_time,
            self.follower.advance(now),
            self._links.advance(now.monotonic),
        )

    def _adopt_view(self, previous: PipelineView | None, view: PipelineView, now: Instant) -> None:
        for subscription in self.subscriptions:
            subscription.adopt_view(view, now.monotonic)
        if previous is not None and previous.record.placement_digest == view.record.placement_digest:
            self._decoders[view.record.placement_digest].ownership = view.record.epoch.find_ownership(self.pipeline)
            return
        self._decoders[view.record.placement_digest] = RecordDecoder(view.record, view.deployment)
        self._endpoint.set_epoch(view.record.epoch, now.monotonic)
        self._endpoint.set_graphs([view.graph])
        self._invalidate_publishers()
        for sender, message in self._backlog.take_messages():
            self._accept_output(sender, message, now)

    def _invalidate_publishers(self) -> None:
        self._link_update_time, self._subscriptions_by_operator = -math.inf, None

    def _release_results(self, wall_time: float) -> None:
        if wall_time >= self._next_release_time:
            self._changed |= dict.fromkeys(self._release_times)
            self._next_release_time = math.inf
        changed, self._changed = self._changed, {}
        for subscription in changed:
            self._release_times.pop(subscription, None)
            if (release_time := subscription.release_results(wall_time)) < math.inf:
                self._release_times[subscription] = release_time
                self._next_release_time = min(self._next_release_time, release_time)

    def _update_links(self, now: float) -> None:
        self._link_update_time = min((item.expire_publishers(now) for item in self.subscriptions), default=math.inf)
        publishers: dict[str, set[str]] = {}
        for subscription in self.subscriptions:
            publishers.setdefault(subscription.output, set()).update(subscription.list_publisher_addresses())
        spares = {subscription.output: subscription.spare_addresses for subscription in self.subscriptions}
        self._links.set_addresses(publishers, spares, self._renewed_outputs, now)
        self._renewed_outputs = set()
        digests = {digest for subscription in self.subscriptions for digest, _ in subscription.list_publications()}
        if self.follower.view is not None:
            digests.add(self.follower.view.record.placement_digest)
        self._decoders = {digest: decoder for digest, decoder in self._decoders.items() if digest in digests}

    def _find_subscriptions(self, digest: bytes, operator: int) -> list[Subscription]:
        if self._subscriptions_by_operator is None:
            self._subscriptions_by_operator = {}
            for subscription in self.subscriptions:
                for key in subscription.list_publications():
                    self._subscriptions_by_operator.setdefault(key, []).append(subscription)
        return self._subscriptions_by_operator.get((digest, operator), [])

    def _is_publisher(self, sender: Destination | None, message: Partials | RecordFrame, operator: int) -> bool:
        subscriptions = self._find_subscriptions(message.epoch_digest, operator)
        return bool(subscriptions) and subscriptions[0].is_publisher(sender, message, operator)

    def _accept_output(self, sender: Destination | None, message: Partials | RecordFrame, now: Instant) -> None:
        if self.follower.view is None or message.epoch > self.follower.view.record.epoch.number:
            self._backlog.add_message((sender, message), now.monotonic)
        elif isinstance(message, Partials):
            for partial in message.partials:
                if self._is_publisher(sender, message, partial.operator):
                    self._offer_partial(message, partial)
        elif (decoder := self._decoders.get(message.epoch_digest)) is not None:
            for operator, data in decoder.split_records(message.records):
                if self._is_publisher(sender, message, operator):
                    self._frames.add_frame(message if data is message.records else replace(message, records=data))

    def _decode_frames(self) -> None:
        for frame in self._frames.take_frames():
            if (decoder := self._decoders.get(frame.epoch_digest)) is None:
                continue
            try:
                partials = decoder.decode_records(frame.records)
            except ProtocolError as error:
                logger.warning("dropped a frame", extra={"reason": str(error)})
            else:
                self._offer_partial(frame, partials[0])

    def _offer_partial(self, message: Partials | RecordFrame, partial: Partial) -> None:
        for subscription in self._find_subscriptions(message.epoch_digest, partial.operator):
            subscription.accept_partial(message, partial)
            self._changed[subscription] = None
