"""Runs the subscriptions of one client to one pipeline, on shared connections."""

import asyncio
import contextlib
from collections.abc import Iterator

from ridethrough.client.driver import ERROR_GRACE_PERIOD, ClientDriver
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.client.subscriber.subscription import Subscription
from ridethrough.model.data.result import Result
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.tcp import TcpNetwork


class Subscriber:
    """Its connections close when its last subscription and its last `keep_open` block have ended."""

    def __init__(self, core: SubscriberCore, driver: ClientDriver, network: TcpNetwork) -> None:
        self._core = core
        self._driver = driver
        self._network = network
        self._user_count = 0
        network.start(driver)

    @property
    def accepts_subscriptions(self) -> bool:
        """False after an error too, because a new subscription must not inherit one whose cause has been removed."""
        return not (self._driver.is_stopped or self._driver.has_error)

    @contextlib.contextmanager
    def keep_open(self) -> Iterator[None]:
        self._user_count += 1
        try:
            yield
        finally:
            self._user_count -= 1
            if self._user_count:
                self._network.schedule_advance()
            else:
                self._driver.stop_node()

    @contextlib.contextmanager
    def open_subscription(self, output: str, min_coverage: float) -> Iterator[Subscription]:
        subscription = self._core.add_subscription(output, min_coverage)
        self._network.schedule_advance()
        with self.keep_open():
            try:
                yield subscription
            finally:
                self._core.remove_subscription(subscription)

    async def wait_until_connected(self) -> None:
        await self._driver.wait_until_connected(lambda: self._core.follower.view)

    async def receive_result(self, subscription: Subscription) -> Result:
        changed = asyncio.Event()
        subscription.on_change = changed.set
        while not subscription.results:
            await self._driver.wait_until(lambda: subscription.results or self._get_error(subscription), changed)
            if not subscription.results:
                await asyncio.sleep(ERROR_GRACE_PERIOD)
                if error := self._get_error(subscription):
                    raise error
        return subscription.results.popleft()

    def _get_error(self, subscription: Subscription) -> InvalidInputError | None:
        """An output is not missing if it is in an update whose catalog is still loading."""
        record = self._core.follower.feed.record
        if subscription.error and record and (deployment := record.epoch.find_deployment(self._core.pipeline)):
            is_added = subscription.output in record.graphs[deployment.graph_digest].outputs
            return None if is_added else subscription.error
        return None
