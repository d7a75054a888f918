"""A gateway process around the production membership, forwarding, ingest and producer code."""

from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.http.forwarder import Forwarder
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.early_readings import EarlyReadingRecord
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import OverloadController
from ridethrough.model.config import PlacerEndpoint, Role, hash_token
from ridethrough.model.encoding import compute_digest
from ridethrough.model.epoch.owners import derive_owner
from ridethrough.model.errors import RidethroughError
from tests.epochs import PlainKeychain
from tests.gateway.encoding import encode_json
from tests.simulation.clients import close_producer, create_producer
from tests.simulation.scheduler import Host, sleep
from tests.simulation.senders import UNAVAILABLE, UNCERTAIN, Response
from tests.simulation.workload import MAIN_PIPELINE

_LEAVE_TIMEOUT, _POLL_INTERVAL = 10.0, 0.01
_MAX_REGISTRATION_POLL_COUNT = 50


class _MemoryRecord(EarlyReadingRecord):
    """Stands for the file, which outlasts the process."""

    def __init__(self):
        self._timestamps = np.zeros(2**16 + 1, np.int64)


class GatewayApplication:
    """Does what `Gateway`, `InputRegistry` and the HTTP handlers do. Each link belongs to one of its cores."""

    def __init__(self, cluster, config, early_readings, process, network):
        self._cluster, self._config, self._process, self._network = cluster, config, process, network
        self._cores = {}  # by keychain
        self._core = self._http = self._start_ns = None  # None while the pipeline is not deployed
        self._needs_advance = False
        network.keychain.placer_addresses = set(cluster.placer_addresses)
        if not config.joins_cluster:
            network.keychain.incarnation = derive_owner(process.host.name)
        self.membership = self._cores[network.keychain] = Membership(config, self._wrap_network(network.keychain))
        self.membership.forwarder = Forwarder(self.membership)
        self.membership.on_epoch.append(self._adopt_epoch)
        if config.joins_cluster:
            self.membership.join_cluster(f"{process.host.name}:80", process.host.address)
        self._context = IngestContext(
            config, GatewayMetrics(), lambda: process.read_clock().wall, early_readings, OverloadController(0, 0)
        )

    @property
    def is_partitioned(self):
        return self.membership.forwarder.is_partitioned()

    def handle_message(self, link, message, now):
        self._find_core(link).handle_message(link, message, now)

    def handle_close(self, link, now):
        self._find_core(link).handle_close(link, now)

    def advance(self, now):
        self._needs_advance = True
        while self._needs_advance:
            self._needs_advance = False
            next_time = min(core.advance(now) for core in self._cores.values())
        return next_time

    def handle_request(self, sender_name, request, on_response):
        self._process.start_task(self._serve_request(sender_name, request, on_response))

    async def stop_gracefully(self):
        membership, end_time = self.membership, self._process.read_clock().monotonic + _LEAVE_TIMEOUT
        membership.leave_cluster()
        while membership.is_member and (now := self._process.read_clock().monotonic) < end_time:
            if not membership.hears_placers(now):
                break
            await sleep(_POLL_INTERVAL)
        membership.on_epoch.clear()
        await self._close_input()

    def find_expiry_ns(self):
        """Return the start of the first window that is not due, by this process's clock."""
        return self._http.pipeline.get_schema().expiry_ms * 10**6 if self._http else 0

    def _find_core(self, link):
        return self._cores[getattr(link, "keychain", self._network.keychain)]

    def _wrap_network(self, keychain):
        def open_link(address):
            link = self._network.connect(address)
            link.keychain = keychain
            return link

        return SimpleNamespace(connect=open_link, keychain=keychain)

    def _request_advance(self):
        self._needs_advance = True

    def _adopt_epoch(self, record):
        if not record.epoch.find_deployment(MAIN_PIPELINE):
            self._process.start_task(self._close_input())
        elif self._core is None:
            keychain = PlainKeychain(Role.PRODUCER, self._cluster.scheduler.random.getrandbits(62) + 1)
            arguments = self._wrap_network(keychain), 0, self._config.max_lead_ms, self.membership.owner
            self._core = ProducerCore(self._cluster.placer_addresses, MAIN_PIPELINE, *arguments)
            self._core.follower.request_confirmation()
            self._cores[keychain], self._start_ns = self._core, int(self._process.read_clock().wall * 1e9)
            self._process.start_task(self._open_input(self._core))

    async def _open_input(self, core):
        while core is self._core and not core.follower.has_current_view:
            await sleep(_POLL_INTERVAL)
        core.reset_source_indices(self._process.read_clock())
        for _ in range(_MAX_REGISTRATION_POLL_COUNT):
            if not core.claims.is_optimistic:
                await sleep(_POLL_INTERVAL)
        if core is not self._core:
            return
        producer = create_producer(self._core, self._process, self._request_advance)
        pipeline = PipelineInput(MAIN_PIPELINE, producer, self._context, self._start_ns)
        network = SimpleNamespace(read_clock=self._process.read_clock, schedule_advance=self._request_advance)
        network.flush_links = lambda: None  # no time passes during a replay
        self._http = HttpInput(pipeline, self.membership, self.membership.forwarder, network)
        self._http.request_log.max_bytes = 16_000  # about 40 reports, so that a schedule reaches the limit
        for owner in (self._http._shards.primary, self._http._shards.backup):
            owner.log.max_digest_count = 40  # likewise; it only tells the overload controller which bodies are copies

    def _close_input(self):
        """Refuse requests at once, and return the coroutine that closes the producer."""

        async def close_core():
            if http is not None:
                await close_producer(http.pipeline.producer, keeps_sources=False)
            for keychain in [key for key, item in self._cores.items() if item is core]:
                del self._cores[keychain]
                for link in [link for link in self._process.links if getattr(link, "keychain", None) is keychain]:
                    link.close()
                    self._process.clock.remove_link(link)

        core, http, self._core, self._http = self._core, self._http, None, None
        if http is not None:
            http.close()
        return close_core()

    async def _serve_request(self, sender_name, request, on_response):
        try:
            on_response(await self._apply_request(sender_name, request) if self._http else UNAVAILABLE)
        except HttpError as error:
            on_response(UNCERTAIN if error.http_status == 504 else UNAVAILABLE)
        except RidethroughError:  # the pipeline is not deployed, or the gateway's time is far behind a watermark
            on_response(UNAVAILABLE)

    async def _apply_request(self, sender_name, request):
        http, pipeline, rows = self._http, self._http.pipeline, request.rows
        if request.watermark is not None:
            body = encode_json([dict(zip(("timestamp_ns", "sources"), request.watermark, strict=True))])
            timestamp_ns, sources, _ = pipeline.decode_watermark(body)
            await http.submit_watermark(timestamp_ns, sources, http.open_stream(sender_name, request.is_redundant))
            return Response(True)
        body, schema = encode_json([row._asdict() for row in rows]), pipeline.get_schema()
        unknown = frozenset(row for row in rows if row.source not in schema.sources or row.metric not in schema.metrics)
        readings, stream = await decode_json_lines(body, schema), http.open_stream(sender_name, request.is_redundant)
        report = await http.submit_readings(readings, None, stream, compute_digest(body))
        ranges = msgspec.json.decode(report.refused)
        refused = frozenset(row for start, stop in ranges for row in rows[start:stop])
        is_excused = bool(report.not_owner or report.future or report.unknown > len(unknown))
        return Response(True, refused=refused, unknown=unknown & refused, is_excused=is_excused)


def create_gateway_host(cluster, index, cluster_name, is_member, max_lead_ms):
    """A member without `cluster_name` is outside every failure domain."""
    name, role = f"gateway-{index}", Role.GATEWAY if is_member else Role.PRODUCER
    config = GatewayConfig(
        placers=tuple(PlacerEndpoint(address, "") for address in cluster.placer_addresses),
        token=name,
        token_digests={role: (hash_token(name),)},
        name=name,
        cluster=cluster_name,
        listen=f"{name}:80",
        peer_listen=f"{name}:1",
        allowed_lateness_ms=0,
        max_lead_ms=max_lead_ms,
    )
    return Host(name, role, partial(GatewayApplication, cluster, config, _MemoryRecord()))
