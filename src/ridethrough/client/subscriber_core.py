"""The subscriber's state machine: follows an output across workers and fences its results. Performs no I/O."""

import dataclasses
import math
from collections import deque
from collections.abc import Sequence

from ridethrough.client.delivery import ResultSelector
from ridethrough.client.follower import EpochFollower
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.result import PipelineView, Result
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.messages import Message, Partials, Subscribe
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool

MAX_QUEUED_RESULTS = 1000


@dataclasses.dataclass(slots=True)
class _Publisher:
    """The only worker from which the output is accepted in one epoch."""

    view: PipelineView
    operator: int
    incarnation: int
    address: str
    expiry: float = math.inf  # monotonic; set when the epoch is superseded


class SubscriberCore:
    def __init__(
        self, placer_addresses: Sequence[str], pipeline: str, output: str, network: Network, min_coverage: float = 1.0
    ) -> None:
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.results: deque[Result] = deque()  # the consumer removes them from the left
        self._subscription = Subscribe(pipeline, output)
        self._min_coverage = min_coverage
        self._selector = ResultSelector(output, min_coverage)
        self._links = LinkPool(network, self._send_subscription)
        self._view: PipelineView | None = None
        self._publishers: dict[bytes, _Publisher] = {}  # by epoch digest
        self._backlog: Backlog[Partials] = Backlog()

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, Partials):
            self._accept_partials(message, now)
            return
        self.follower.handle_message(link, message, now)
        if self.follower.view is not None and self.follower.view is not self._view:
            self._adopt_view(self.follower.view, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.follower.handle_close(link, now)
        self._links.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        results, release_time = self._selector.collect_results(now.wall)
        self.results.extend(results)
        while len(self.results) > MAX_QUEUED_RESULTS:
            dropped = self.results.popleft()
            skipped_count = dropped.skipped_windows + 1 + self.results[0].skipped_windows
            self.results[0] = dataclasses.replace(self.results[0], skipped_windows=skipped_count)
        self._publishers = {key: value for key, value in self._publishers.items() if value.expiry > now.monotonic}
        self._links.set_addresses({publisher.address for publisher in self._publishers.values()}, now.monotonic)
        return min(
            now.monotonic + max(release_time - now.wall, 1e-4),
            self.follower.advance(now),
            self._links.advance(now.monotonic),
        )

    def _send_subscription(self, address: str, link: Link) -> None:
        self.follower.send_watch(address, link)
        link.send(self._subscription)

    def _adopt_view(self, view: PipelineView, now: Instant) -> None:
        layout, epoch, output = view.layout, view.record.epoch, self._subscription.output
        if self._view is not None and self._view.layout.window_ms != layout.window_ms:  # undeployed and deployed again
            self._selector, self._publishers = ResultSelector(output, self._min_coverage), {}
        self._view = view
        for publisher in self._publishers.values():
            publisher.expiry = min(publisher.expiry, now.monotonic + (layout.window_ms + layout.deadline_ms) / 1000)
        operator, spare_addresses = layout.outputs.get(output), set()
        if operator is None:
            self.follower.error = InvalidInputError(
                f"pipeline {view.deployment.name!r} has no output {output!r} (outputs: {', '.join(layout.outputs)})"
            )
        elif (slot := epoch.operator_slots.item(view.deployment.operator_offset + operator)) != UNASSIGNED:
            publisher = _Publisher(view, operator, epoch.incarnations.item(slot), epoch.get_address(slot))
            self._publishers[view.record.digest] = publisher
            fallback_slot = epoch.apply_fallback().item(view.deployment.operator_offset + operator)
            spare_addresses = {epoch.get_address(fallback_slot)}
        self._links.set_spare_addresses(spare_addresses, now.monotonic)
        for message in self._backlog.take_messages():
            self._accept_partials(message, now)

    def _accept_partials(self, message: Partials, now: Instant) -> None:
        publisher = self._publishers.get(message.epoch_digest)
        if self._view is None or message.epoch > self._view.record.epoch.number:
            self._backlog.add_message(message, now.monotonic)
        elif publisher is not None and publisher.incarnation == message.incarnation:
            for partial in message.partials:
                if partial.operator == publisher.operator:
                    self._selector.add_candidate(publisher.view, message.window, partial)
