"""`connect` and the client that it returns."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from os import PathLike
from weakref import WeakSet, WeakValueDictionary

from ridethrough.client.admin import AdminClient, load_client_config
from ridethrough.client.driver import ClientDriver
from ridethrough.client.follower import EpochFollower
from ridethrough.client.producer.api import Producer, load_kernels
from ridethrough.client.producer.defaults import DEFAULT_MAX_LEAD_MS
from ridethrough.client.reachability import ReachabilityProbe
from ridethrough.client.subscriber.api import Subscriber
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.config import ClientConfig, Role
from ridethrough.model.data.result import Result
from ridethrough.model.epoch import Epoch, EpochRecord
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.placers import PlacerSet
from ridethrough.transport.clock import FleetClock
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.node import Node
from ridethrough.transport.tcp import TcpNetwork, read_clock
from ridethrough.transport.tls import load_client_certificates

logger = logging.getLogger(__name__)


class Client:
    """Producers and subscriptions run on the caller's event loop, so blocking that loop delays them."""

    def __init__(self, config: ClientConfig) -> None:
        self.config = config
        self.clock = FleetClock()
        self.admin = AdminClient(config)
        self.keychain: Keychain | None = None  # of the latest `watch_epochs`
        self._probe: ReachabilityProbe | None = None
        self._placer_addresses = [placer.address for placer in config.placers]
        self._placers, self._placers_epoch = PlacerSet(), 0  # the latest that any follower has learned
        self._records: WeakValueDictionary[bytes, EpochRecord] = WeakValueDictionary()  # by digest
        self._networks: WeakSet[TcpNetwork] = WeakSet()
        self._drivers: WeakSet[ClientDriver] = WeakSet()
        self._subscribers: WeakValueDictionary[str, Subscriber] = WeakValueDictionary()  # by pipeline

    @contextlib.asynccontextmanager
    async def producer(
        self,
        pipeline: str,
        allowed_lateness_ms: int | None = None,
        max_lead_ms: int = DEFAULT_MAX_LEAD_MS,
        redundant: bool = False,
        id: str | None = None,
        *,
        owner: int | None = None,
    ) -> AsyncIterator[Producer]:
        """Open a producer. Leaving the block in any way calls `wait_until_received`, and discards unsealed readings.

        `redundant` asserts that the producer gets every reading of its sources, as their other producers do. With an
        `id`, closing keeps the sources for the next producer with that `id`. `owner` is for gateways.

        If the block has raised or was cancelled, a failed delivery is logged instead of raised.
        """
        if (allowed_lateness_ms or 0) < 0 or not 0 <= max_lead_ms <= MAX_LEAD_MS // 2:
            raise InvalidInputError(
                f"allowed_lateness_ms ({allowed_lateness_ms}) must not be negative, and max_lead_ms ({max_lead_ms}) "
                f"must be between 0 and {MAX_LEAD_MS // 2}"
            )
        if not isinstance(redundant, bool):
            raise InvalidInputError(f"redundant must be True or False, got {redundant!r:.80}")
        if id is not None and not (isinstance(id, str) and id):
            raise InvalidInputError(f"id must be a non-empty string or None, got {id!r:.80}")
        await asyncio.to_thread(load_kernels)
        from ridethrough.client.producer.core import ProducerCore  # deferred, because it imports Numba

        network = self.create_network(Role.PRODUCER)
        core = ProducerCore(
            self._placer_addresses, pipeline, network, allowed_lateness_ms, max_lead_ms, owner, redundant, id
        )
        core.follower.request_confirmation()  # the first version determines the source indices
        with self.create_driver(network, core, core.follower).run_node() as driver:
            await driver.wait_until_connected(lambda: core.follower.has_current_view)
            core.reset_source_indices(network.read_clock())
            producer = Producer(core, driver, network)
            try:
                yield producer
            except BaseException:
                try:
                    await producer.end_input(keeps_sources=id is not None)
                except RidethroughError as error:
                    producer.close_error = error
                    logger.error("closing a producer failed: %s", error)
                raise
            await producer.end_input(keeps_sources=id is not None)

    async def subscribe(self, pipeline: str, output: str, min_coverage: float = 1.0) -> AsyncGenerator[Result]:
        """Yield at most one result per window: on reaching `min_coverage`, or else shortly before the deadline."""
        if not 0 <= min_coverage <= 1:
            raise InvalidInputError(f"min_coverage must be between 0 and 1, got {min_coverage}")
        subscriber = self._open_subscriber(pipeline)
        with subscriber.open_subscription(output, min_coverage) as subscription:
            await subscriber.wait_until_connected()
            while True:
                yield await subscriber.receive_result(subscription)

    @contextlib.contextmanager
    def prepare_subscriptions(self, pipeline: str) -> Iterator[Subscriber]:
        """Follow `pipeline` during the block, so that a subscription to it can start while no placer is reachable."""
        subscriber = self._open_subscriber(pipeline)
        with subscriber.keep_open():
            yield subscriber

    async def watch_epochs(self, probes_relays: bool = False) -> AsyncGenerator[EpochRecord]:
        """Yield the current epoch and each later one. Epochs that are superseded before they are read are skipped.

        With `probes_relays`, also maintain `is_cut_off`.
        """
        network = self.create_network(None)
        probe = ReachabilityProbe(self._placer_addresses, network)
        if self.keychain is not None:
            network.keychain.copy_token_votes(self.keychain)
        follower, self.keychain = probe.follower, network.keychain
        if probes_relays:
            self._probe = probe
        with self.create_driver(network, probe if probes_relays else follower, follower).run_node() as driver:
            await driver.wait_until_connected(lambda: follower.feed.record)
            while record := follower.feed.record:
                yield record
                await driver.wait_until(lambda: follower.feed.record is not record)

    @property
    def is_cut_off(self) -> bool:
        """Whether most relays of the latest epoch do not answer."""
        return self._probe is not None and not self._probe.reaches_majority

    def read_time(self) -> float:
        """Return fleet time in Unix seconds. The client learns it while a producer or subscription is open."""
        return self.clock.convert_time(read_clock()).wall

    async def close(self) -> None:
        for driver in self._drivers:
            driver.stop_node()
        await self.admin.close()

    def _open_subscriber(self, pipeline: str) -> Subscriber:
        subscriber = self._subscribers.get(pipeline)
        if subscriber is None or not subscriber.accepts_subscriptions:
            network = self.create_network(Role.READER)
            core = SubscriberCore(self._placer_addresses, pipeline, network)
            subscriber = Subscriber(core, self.create_driver(network, core, core.follower), network)
            self._subscribers[pipeline] = subscriber
        return subscriber

    def create_network(self, role: Role | None) -> TcpNetwork:
        network = TcpNetwork(self.config, role)
        network.clock = self.clock
        self._networks.add(network)
        return network

    def replace_credentials(self, config: ClientConfig) -> None:
        """Use the token and the TLS files of `config` for the next links of all producers and subscriptions."""
        self.config, certificates = config, load_client_certificates(config)
        for network in list(self._networks):
            network.replace_credentials(config, certificates)

    def create_driver(self, network: TcpNetwork, node: Node, follower: EpochFollower) -> ClientDriver:
        driver = ClientDriver(network, node, follower)
        self._drivers.add(driver)
        follower.adopt_placers(self._placers)
        follower.on_epoch, follower.feed.shared_records = self._record_placers, self._records
        return driver

    def _record_placers(self, epoch: Epoch) -> None:
        if epoch.number > self._placers_epoch:
            self._placers, self._placers_epoch = epoch.placers.merge_previous(self._placers), epoch.number
            with contextlib.suppress(InvalidInputError):  # an admin call reports a URL that the configuration forbids
                self.admin.adopt_placers(epoch.placers, epoch.number)


@contextlib.asynccontextmanager
async def connect(config: str | PathLike[str] | ClientConfig | None = None) -> AsyncIterator[Client]:
    """Open a client from a `client.toml` path, by default the one that `RIDETHROUGH_CONFIG` names."""
    client = Client(config if isinstance(config, ClientConfig) else load_client_config(config))
    try:
        yield client
    finally:
        await client.close()
