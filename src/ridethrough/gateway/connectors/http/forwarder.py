"""The `Node` that carries HTTP readings to the owners of their shards. Performs no I/O and reads no clock.

Any gateway dispatches a request to the *primaries*, the shards' first owners. A primary decides the outcomes and seals
the windows. Its *backup*, the second owner, logs the accepted readings, and replays them if an epoch promotes it.
A gateway that is no member is the primary of the sources that it has claimed, and has no backup.
"""

import logging
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import count

import numpy as np

from ridethrough.client.producer.reports import NO_OUTCOMES, OutcomeArray
from ridethrough.gateway.connectors.http.backup import Backup
from ridethrough.gateway.connectors.http.dispatcher import Dispatcher
from ridethrough.gateway.connectors.http.operations import NO_READINGS, REPLAYED, Completion, Operation
from ridethrough.gateway.connectors.http.peers import PeerLinks
from ridethrough.gateway.connectors.http.primary import Primary
from ridethrough.gateway.connectors.http.reordering import ReorderBuffer
from ridethrough.gateway.connectors.http.shard_map import ShardMap, list_shards
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.gateway.membership import LEASE, Membership
from ridethrough.model.arrays import BoolArray, IndexArray
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.transport.messages import Envelope, Forward, ForwardReply, GatewayProbe, Message
from ridethrough.transport.node import Instant, Link, ProtocolError

logger = logging.getLogger(__name__)

CUT_OFF_REASON = "the gateway is cut off: neither most placers nor most relays have confirmed its epoch"
HOLD_TIMEOUT = 2.0  # seconds for which a frame may wait for an epoch or a lease; this bounds their memory
MAX_CLOCK_SKEW = 1.0  # seconds between two gateways' estimates of fleet time; a generous bound
BACKLOG_END = 0  # the `sequence` of an empty frame that follows the operations that waited for an epoch
CLAIM_POLL_INTERVAL = 0.005
MIN_CONFIRMATION_INTERVAL = 0.005  # seconds; the seals of many small requests share one round


class PipelineForwarder:
    def __init__(
        self,
        producer: ShardProducer,
        membership: Membership,
        peers: PeerLinks,
        sequences: "count[int]",
        now: Instant,
    ) -> None:
        # A member waits for an epoch to replace an unreachable owner. Any other gateway claims that owner's sources.
        self._replaced_owners = set[int]() if membership.is_enabled else peers.unreachable
        self.map = producer.create_map(self._replaced_owners)
        awaited_owners = peers.unreachable if membership.is_enabled else set[int]()
        self.dispatcher = Dispatcher(self.map, self._send_part, sequences, awaited_owners)
        self.primary = Primary(producer, self.map, sequences)
        self.backup = Backup()
        self._producer = producer
        self._membership = membership
        self._peers, self._find_link = peers, peers.find_link
        self._incoming = ReorderBuffer()
        self._logged_parts: list[tuple[int, int]] = []  # the sequence and the length of each that needs no frame
        self._has_new_primaries = False  # which wait for the end of this gateway's backlog
        self._format_version = producer.core.format_version
        self._compared: tuple[EpochRecord | None, ShardMap | None, bool] = (None, None, False)
        self._adopt_map(None, now)
        producer.core.claims.prepare_answer = self.update_map

    def update_map(self, now: Instant) -> None:
        """Follow the producer's view. Every entry point calls this first."""
        producer, shard_map = self._producer, self.map
        if producer.core.format_version != self._format_version:
            self._format_version = producer.core.format_version
            self.primary.restart_sessions()
        elif self._replaced_owners == shard_map.unreachable:
            if producer.view is shard_map.view:
                return
            if shard_map.adopt_view(producer.view, producer.input):
                self.backup.synced_epochs[shard_map.is_primary] = shard_map.epoch_number
                return
        self.map = producer.create_map(self._replaced_owners)
        self._adopt_map(shard_map, now)

    def may_accept(self, now: float) -> bool:
        """Whether the lease holds for the shards of `map`, which may be of an earlier epoch than the lease."""
        record = self._membership.record
        if record is None or not self._membership.has_lease(now) or now >= self._peers.find_confirmed_time() + LEASE:
            return False
        if record.epoch.number <= self.map.epoch_number:
            return True
        if self._compared[0] is not record or self._compared[1] is not self.map:
            shards = list_shards(record.epoch.find_ownership(self.map.view.deployment.name), self._producer.input)
            self._compared = record, self.map, shards == self.map.shards
        return self._compared[2]

    def find_expiry_ns(self, now: Instant) -> int:
        """Return the end of the windows that are due by every owner's clock."""
        return self._producer.sealer.find_expiry_ns(now.wall - MAX_CLOCK_SKEW)

    def has_digest(self, digest: bytes) -> bool:
        return self.primary.log.has_digest(digest) or self.backup.log.has_digest(digest)

    def handle_frame(self, link: Link, frame: Forward, now: Instant) -> None:
        """`map` has at least the frame's epoch."""
        reply = partial(self._send_reply, link, frame.sequence)
        if frame.sequence == BACKLOG_END:
            self._incoming.record_backlog_end(link, frame.epoch)
        elif frame.schema_digest != self.map.schema_digest:
            reply(None)
        elif frame.generation:
            reply(NO_OUTCOMES if self.backup.apply_frame(frame, self.map) else None)
        else:
            self._incoming.add_operation(self.map.decode_operation(frame.readings), reply)

    def advance(self, now: Instant) -> float:
        if self._membership.has_lost_lease(now.monotonic):
            self.dispatcher.fail_requests(CUT_OFF_REASON)
        elif self.may_accept(now.monotonic):
            self.dispatcher.send_parts()
            while self._logged_parts:
                sequence, row_count = self._logged_parts.pop()
                self._record_local_reply(sequence, np.full(row_count, REPLAYED, np.uint8))
            if self._has_new_primaries and self._membership.is_enabled:
                self._has_new_primaries = False
                for link in filter(None, map(self._find_link, self.map.peers)):
                    link.send(self.map.create_frame(BACKLOG_END, NO_READINGS))
            for operation, reply in self._incoming.take_operations(now.monotonic, partial(self._is_claimed, now)):
                self.primary.apply_operation(operation, reply, now)
            self.primary.release_rows(self._peers.find_confirmed_time())
        self.primary.send_frames(self._find_link, now.monotonic)
        self.primary.collect_commits(now.monotonic)
        next_time, schedule = self.dispatcher.expire_requests(now.monotonic), self._producer.core.schedule
        if self._incoming.timeout_time > now.monotonic:  # otherwise it waits for the lease
            next_time = min(next_time, self._incoming.timeout_time)
        if self._incoming.has_operations and not self._membership.is_enabled:
            next_time = min(next_time, now.monotonic + CLAIM_POLL_INTERVAL)
        if self.map.peers and self._membership.is_enabled:
            # The producer's timer seals by the timestamps that were ahead of the clock, and the sources that hold.
            core = self._producer.core
            hold_time = core.hold_timer.due_time if len(core.sealer.held_values.sources) else math.inf
            seal_delay = max(min(core.sealer.clock_seal_time, hold_time) - now.wall, schedule.batching_delay)
            next_time = min(next_time, now.monotonic + seal_delay)
        expiry_ns = schedule.find_first_open_window(now.wall) * schedule.window_ms * 10**6
        self.primary.log.remove_expired(expiry_ns)
        self.backup.log.remove_expired(expiry_ns)
        return next_time

    def claim_sources(self, sources: IndexArray, now: Instant) -> bool:
        """Claim those of `sources` that are not forwarded, and return False while that is undecided.

        Without placers no claim is granted, and a wait would make the other readings late.
        """
        if self.map.peers:
            sources = sources[self.map.is_primary.take(sources, mode="clip")]
        return self._producer.claim_sources(sources, now) or not self._membership.hears_placers(now.monotonic)

    def _is_claimed(self, now: Instant, operation: Operation) -> bool:
        """A member needs no grant."""
        return self._membership.is_enabled or self.claim_sources(operation.sources, now)

    def _send_part(self, primary: int, sequence: int, operation: Operation) -> bool:
        if primary == self._producer.core.owner:
            self._incoming.add_operation(operation, partial(self._record_local_reply, sequence))
        elif self.backup.has_readings(operation):  # a sender to two gateways then costs the primary nothing more
            self._logged_parts.append((sequence, len(operation.sources)))
        elif (link := self._find_link(primary)) is not None:
            link.send(self.map.create_frame(sequence, operation))
        else:
            return False
        return True

    def _send_reply(self, link: Link, sequence: int, outcomes: OutcomeArray | None) -> None:
        result = (b"", self.map.epoch_number) if outcomes is None else (outcomes.tobytes(), 0)
        link.send(ForwardReply(sequence, self.map.view.deployment.name, *result))

    def _record_local_reply(self, sequence: int, outcomes: OutcomeArray | None) -> None:
        result = (NO_OUTCOMES, self.map.epoch_number) if outcomes is None else (outcomes, 0)
        self.dispatcher.handle_reply(sequence, *result)

    def _adopt_map(self, previous: ShardMap | None, now: Instant) -> None:
        shard_map, backup = self.map, self.backup
        self._peers.shard_epoch = max(self._peers.shard_epoch, *(shard.generation for shard in shard_map.shards), 0)
        backup.set_map(shard_map)
        was_primary, previous_starts = np.zeros(shard_map.source_count, np.bool_), shard_map.start_times.copy()
        metric_indices: IndexArray | None = None
        if previous is not None:
            was_primary[: previous.source_count] = previous.is_primary
            created_ns = previous.view.record.epoch.created_ms * 10**6  # a merge can raise a start time that has passed
            previous_starts[: previous.source_count] = np.maximum(previous.start_times, created_ns)
            if (old := previous.view.graph.metrics) != (new := shard_map.view.graph.metrics):
                metric_indices = np.array([*(new.index(name) if name in new else -1 for name in old), -1], np.int32)
                backup.log.remap_metrics(metric_indices)
                self._incoming.remap_metrics(metric_indices)
        # This gateway may have skipped the epochs in which others had a source.
        is_continuous = (backup.synced_epochs >= shard_map.join_epochs) & (shard_map.start_times <= previous_starts)
        is_kept = was_primary & shard_map.is_primary & is_continuous
        is_lost = was_primary & ~is_kept
        self._producer.abandon_sources((is_lost & shard_map.is_forwarded).nonzero()[0], now)
        self.primary.set_map(shard_map, is_lost, metric_indices)
        if (is_gained := shard_map.is_primary & ~is_kept).any():
            self._take_over_sources(is_gained & shard_map.is_forwarded, now)
            backup.log.remove_sources(is_gained)
            if previous is not None and previous.shards != shard_map.shards and self._membership.is_enabled:
                timeout_time = now.monotonic + self._producer.core.schedule.short_wait
                self._incoming.wait_for_backlogs(shard_map.epoch_number, len(shard_map.peers), timeout_time)
        self._has_new_primaries |= previous is None or previous.shards != shard_map.shards
        backup.synced_epochs[shard_map.is_primary] = shard_map.epoch_number
        self._producer.record_map(shard_map)
        self.dispatcher.set_map(shard_map, metric_indices)

    def _take_over_sources(self, is_gained: BoolArray, now: Instant) -> None:
        shard_map, backup, epoch = self.map, self.backup, self.map.view.record.epoch
        has_log = is_gained & (shard_map.join_epochs > 0) & (backup.synced_epochs >= shard_map.join_epochs)
        operations = backup.log.list_operations(has_log)
        self._producer.replay_log(backup, has_log.nonzero()[0], operations, now)
        for operation in operations:
            self.primary.log.add_operation(operation)
        # Until now this gateway has confirmed a predecessor's lease, under which readings may lead the clock.
        now_ns, start_times = int(now.wall * 1e9), shard_map.start_times
        bound_ns = now_ns + (LEASE_MS + max((item.max_lead_ms for item in epoch.gateways), default=0)) * 10**6
        is_unknown = is_gained & ~has_log & (shard_map.join_epochs > 0)
        until_ns = np.where(is_unknown, np.maximum(start_times, bound_ns), start_times)
        self._producer.close_windows(until_ns[is_gained], is_gained.nonzero()[0], now)
        self.primary.record_backup_gap(bound_ns, is_unknown.nonzero()[0])  # the fence of an unclaimed source waits


class Forwarder:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._peers = PeerLinks(membership, self._record_disconnection)
        self._sequences = count(1)
        self._confirmation_time = -math.inf  # of the latest request
        self._pipelines: dict[str, PipelineForwarder] = {}
        # By link, pipeline, and whether they are a primary's: the frames that wait, each with its expiry time.
        self._held: dict[tuple[Link, str, bool], deque[tuple[float, Forward]]] = {}

    def open_pipeline(self, name: str, producer: ShardProducer, now: Instant) -> PipelineForwarder:
        """Call `advance` afterwards, and after each change of the producer's view."""
        self._pipelines[name] = PipelineForwarder(producer, self._membership, self._peers, self._sequences, now)
        return self._pipelines[name]

    def close_pipeline(self, name: str, pipeline: PipelineForwarder) -> None:
        if self._pipelines.get(name) is pipeline:
            del self._pipelines[name]
        pipeline.dispatcher.fail_requests(f"the input of pipeline {name!r} has closed")

    def submit_request(
        self, name: str, operation: Operation, now: Instant, on_done: Callable[[Completion], None]
    ) -> None:
        """Call `advance` afterwards, unless `on_done` has been called. `on_done` must not call back."""
        pipeline, self._peers.has_http_readings = self._pipelines[name], True
        pipeline.update_map(now)
        pipeline.dispatcher.submit_request(operation, now.monotonic, on_done, pipeline.find_expiry_ns(now))
        if not pipeline.map.peers:  # saves an iteration of the event loop
            pipeline.advance(now)

    def find_link(self, owner: int) -> Link | None:
        return self._peers.find_link(owner)

    def send_heartbeats(self) -> None:
        """Tell the placers and the other gateways that this one works, although it reads no message for now."""
        self._membership.send_heartbeat()
        self._peers.send_probe_replies()

    def is_partitioned(self) -> bool:
        """Whether, for some pipeline, this gateway is no primary and cannot reach one."""
        owner, maps = self._membership.owner, (pipeline.map for pipeline in self._pipelines.values())
        return any(
            owner not in item.primaries and self._peers.unreachable.intersection(item.primaries) for item in maps
        )

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, Forward):
            frames = self._held.setdefault(key := (link, message.pipeline, message.generation > 0), deque())
            frames.append((now.monotonic + HOLD_TIMEOUT, message))
            self._handle_frames(key, now)
        elif isinstance(message, Envelope):
            self._peers.tunnels.handle_envelope(link, message, now)
        elif isinstance(message, GatewayProbe):
            self._peers.handle_probe(link, message)
        elif isinstance(message, ForwardReply) and (pipeline := self._pipelines.get(message.pipeline)):
            pipeline.update_map(now)
            outcomes = np.frombuffer(message.outcomes, np.uint8)
            pipeline.dispatcher.handle_reply(message.sequence, outcomes, message.refusal_epoch)
            pipeline.primary.handle_reply(link, message)

    def handle_close(self, link: Link, now: Instant) -> None:
        self._held = {key: frames for key, frames in self._held.items() if key[0] is not link}
        self._peers.handle_close(link, now)

    def advance(self, now: Instant) -> float:
        next_time = self._peers.advance(now, needs_hubs=self._membership.is_enabled or bool(self._pipelines))
        for key in list(self._held):
            try:
                self._handle_frames(key, now)
            except ProtocolError:
                logger.exception("closed the link of a gateway that sent a malformed frame")
                self._close_link(key[0], now)
            if (frames := self._held.get(key)) and frames[0][0] <= now.monotonic:
                self._close_link(key[0], now)
        for pipeline in self._pipelines.values():
            pipeline.update_map(now)
            next_time = min(next_time, pipeline.advance(now))
        return min(next_time, self._peers.next_probe_time, self._request_confirmation(now))

    def _request_confirmation(self, now: Instant) -> float:
        """Ask for the confirmation that newly sealed rows wait for, and return the time of the next call."""
        if any(item.primary.seal_time > self._confirmation_time for item in self._pipelines.values()):
            if now.monotonic < (next_time := self._confirmation_time + MIN_CONFIRMATION_INTERVAL):
                return next_time
            self._confirmation_time = now.monotonic
            self._peers.request_confirmation(now)
        return math.inf

    def _handle_frames(self, key: tuple[Link, str, bool], now: Instant) -> None:
        link, name, is_from_primary = key
        if (pipeline := self._pipelines.get(name)) is None or (frames := self._held.get(key)) is None:
            return
        pipeline.update_map(now)
        if is_from_primary or pipeline.may_accept(now.monotonic):
            while frames and frames[0][1].epoch <= pipeline.map.epoch_number:
                pipeline.handle_frame(link, frames.popleft()[1], now)
        if not frames:
            del self._held[key]

    def _close_link(self, link: Link, now: Instant) -> None:
        """Dropping only some of a link's frames would leave a hole in a session."""
        link.close()
        self.handle_close(link, now)

    def _record_disconnection(self, owner: int, link: Link) -> None:
        for pipeline in self._pipelines.values():
            pipeline.dispatcher.handle_disconnection(owner)
            pipeline.primary.handle_close(link)
