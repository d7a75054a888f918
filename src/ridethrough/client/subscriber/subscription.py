"""One consumer's subscription to an output: fences the partials and queues the results. Performs no I/O."""

import dataclasses
import math
from collections import deque
from collections.abc import Callable

from ridethrough.client.subscriber.delivery import ResultSelector
from ridethrough.model.data.result import PipelineView, Result
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.delivery.peer import Destination
from ridethrough.transport.messages import Partial, Partials, RecordFrame

MAX_QUEUED_RESULTS = 1000  # results that are released together count as one until the queue is empty again


@dataclasses.dataclass(slots=True)
class _Publisher:
    """The only worker from which the output is accepted in one epoch."""

    view: PipelineView
    incarnation: int
    address: str
    expiry: float = math.inf  # monotonic; set when the epoch is superseded


class Subscription:
    def __init__(self, output: str, min_coverage: float) -> None:
        self.output = output
        self.results: deque[Result] = deque()  # the consumer removes them from the left
        self.error: InvalidInputError | None = None  # while the pipeline lacks the output
        self.spare_addresses: set[str] = set()
        self.on_change: Callable[[], None] = lambda: None  # called after a result is queued or `error` is set
        self._max_burst_size = 1
        self._selector = ResultSelector(output, min_coverage)
        self._window_ms = 0
        self._publishers: dict[tuple[bytes, int], _Publisher] = {}  # by `EpochRecord.placement_digest` and instance

    def adopt_view(self, view: PipelineView, now: float) -> None:
        graph, epoch, digest = view.graph, view.record.epoch, view.record.placement_digest
        if current := [publisher for key, publisher in self._publishers.items() if key[0] == digest]:
            for publisher in current:
                publisher.view = view
            return
        if graph.window_ms != self._window_ms:  # the first view, or undeployed and deployed again
            self._selector.restart_windows(graph.window_ms)
            self._publishers = {}
        self._window_ms, self.error, self.spare_addresses = graph.window_ms, None, set()
        for publisher in self._publishers.values():
            publisher.expiry = min(publisher.expiry, now + WindowSchedule.from_graph(graph).drain_period)
        if (operator := graph.outputs.get(self.output)) is None:
            outputs = ", ".join(graph.outputs)
            self.error = InvalidInputError(
                f"pipeline {view.deployment.name!r} has no output {self.output!r} (outputs: {outputs})"
            )
            self.on_change()
            return
        slots = {UNASSIGNED}
        for instance in (operator, view.instances.get_secondary_instance(operator)):
            if (slot := view.instances.slots.item(instance)) != UNASSIGNED:
                self._publishers[digest, instance] = _Publisher(
                    view, epoch.incarnations.item(slot), epoch.get_address(slot)
                )
                slots.add(slot)
        spares = {moves.item(view.deployment.operator_offset + operator) for moves in epoch.list_expected_moves()}
        self.spare_addresses = set(map(epoch.get_address, spares - slots))

    def expire_publishers(self, now: float) -> float:
        """Remove the publishers of the epochs that have drained, and return the next expiry."""
        self._publishers = {key: value for key, value in self._publishers.items() if value.expiry > now}
        return min((publisher.expiry for publisher in self._publishers.values()), default=math.inf)

    def list_publisher_addresses(self) -> set[str]:
        return {publisher.address for publisher in self._publishers.values()}

    def list_publications(self) -> list[tuple[bytes, int]]:
        """Return the placement digest and the output's instance of each epoch that has not drained."""
        return list(self._publishers)

    def is_publisher(self, sender: Destination | None, message: Partials | RecordFrame, instance: int) -> bool:
        """Return whether `message` is from the worker that its commit names for this output's `instance`."""
        publisher = self._publishers.get((message.epoch_digest, instance))
        if publisher is None or publisher.incarnation != message.incarnation:
            return False
        return sender in (publisher.address, publisher.incarnation)

    def accept_partial(self, message: Partials | RecordFrame, partial: Partial) -> None:
        """`partial` is of this output, and `is_publisher` holds for `message`."""
        if (publisher := self._publishers.get((message.epoch_digest, partial.operator))) is not None:
            self._selector.add_candidate(publisher.view, message.window, partial)

    def release_results(self, wall_time: float) -> float:
        """Queue the results that are due, and return the Unix time at which to call again."""
        results, release_time = self._selector.collect_results(wall_time)
        self._max_burst_size = max(self._max_burst_size if self.results else 1, len(results))
        self.results.extend(results)
        while len(self.results) >= MAX_QUEUED_RESULTS + self._max_burst_size:
            dropped = self.results.popleft()
            skipped_count = dropped.skipped_windows + 1 + self.results[0].skipped_windows
            self.results[0] = dataclasses.replace(self.results[0], skipped_windows=skipped_count)
        if results:
            self.on_change()
        return release_time
