"""All operator replicas of one worker, with their replication links and their reports. Performs no I/O."""

import dataclasses
import itertools
import math
from collections import Counter
from collections.abc import Iterator

from ridethrough.model.data.operator_state import InputRecord, StartRecord, StateAcknowledgement, StateRecord
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.reports.operator_report import REPORT_INTERVAL, OperatorRole
from ridethrough.transport.messages import OperatorReports, StateAcknowledgements, StateRecords
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.worker.operator_host.config import ReplicaConfig, find_offer_targets, list_configs
from ridethrough.worker.operator_host.instance import ProcessLauncher
from ridethrough.worker.operator_host.replica import OperatorReplica
from ridethrough.worker.operator_host.reports import create_report, describe_phase
from ridethrough.worker.operator_host.windows import Submission
from ridethrough.worker.replication.log import StateLog
from ridethrough.worker.replication.resumption import RetainedState
from ridethrough.worker.replication.routes import StreamRoutes, needs_answer
from ridethrough.worker.replication.stream import StreamReceiver, StreamScheduler, StreamSender

LIMIT_CHECK_INTERVAL = 0.5
MIN_REPORT_INTERVAL = 0.1
# So that the event loop answers a probe, and merges the aggregates' frames, within a few milliseconds.
MAX_REPLICAS_PER_STEP, MAX_SOURCES_PER_STEP = 32, 20_000  # the sources of new inputs

_Name = tuple[str, str]  # pipeline and operator
_Holder = OperatorReplica | RetainedState


class OperatorHost:
    def __init__(self, incarnation: int, network: Network, launcher: ProcessLauncher) -> None:
        self.replicas: dict[_Name, OperatorReplica] = {}
        self.retained_states: dict[_Name, RetainedState] = {}
        self._incarnation, self._launcher = incarnation, launcher
        self._epoch = 0
        self._round_trip = 0.0
        self._record: EpochRecord | None = None
        self.routes = StreamRoutes(incarnation, network, self._restart_streams)
        self._streams = StreamScheduler()
        self._senders: dict[int, tuple[_Holder, StreamSender]] = {}  # by stream
        self._receivers: dict[tuple[int, int], tuple[OperatorReplica, StreamReceiver]] = {}  # by sender and stream
        self._unsent: dict[StreamSender, _Holder] = {}
        self._unacknowledged: dict[StreamSender, _Holder] = {}  # that may have bulk bytes in flight
        self._due: dict[_Holder, None] = {}
        self._submitted_counts: dict[_Holder, int] = {}  # of a new input's sources
        self._timers: dict[_Holder, float] = {}
        self._next_time = math.inf
        self._removal_times: dict[_Name, float] = {}  # of the replicas that only drain
        self._check_time = self._report_time = -math.inf
        self._reported_phases: list[object] = []
        self._is_report_stale = False

    def activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        """`slot` is None if the worker runs nothing in this epoch."""
        self._epoch, self._is_report_stale = record.epoch.number, True
        configs = {} if slot is None else dict(list_configs(record, slot, self._round_trip))
        self._record = record
        self._retain_states(configs)
        for name, replica in list(self.replicas.items()):
            config = replica.config
            if name in configs and configs[name].definition.kind == config.definition.kind:
                self._removal_times.pop(name, None)
            elif name not in configs and (config.role in (OperatorRole.PRIMARY, None) or replica.is_draining):
                self._removal_times.setdefault(name, now.monotonic + config.schedule.drain_period)
                configs[name] = dataclasses.replace(
                    config, role=None, followers={}, staged_definition=None, receives_offers=False
                )
            else:
                self._remove_replica(name)
        for name, config in configs.items():
            if name not in self.replicas:
                self.replicas[name] = OperatorReplica(name[0], config, self._launcher, self._streams, self.wake_replica)
            self.replicas[name].configure(config, now)
            self.wake_replica(self.replicas[name])
        self._update_kinds()
        self._update_routes(now.monotonic)

    def set_round_trip(self, round_trip: float) -> None:
        self._round_trip = round_trip
        for replica in self.replicas.values():
            schedule = dataclasses.replace(replica.config.schedule, round_trip=round_trip)
            replica.config = dataclasses.replace(replica.config, schedule=schedule)

    def record_ownership_epoch(self, record: EpochRecord) -> None:
        """`record` has the placement of the last activated epoch."""
        self._epoch, self._is_report_stale = record.epoch.number, True

    @property
    def max_load_seconds(self) -> float:
        instances = [instance for replica in self.replicas.values() for instance in replica.runner.instances.values()]
        return max((instance.load_seconds for instance in instances), default=0.0)

    @property
    def has_only_copy(self) -> bool:
        """Whether this worker holds the state of an operator that has no other replica."""
        return any(item.log and item.config.receives_offers and not item.senders for item in self.replicas.values())

    def count_transferred_bytes(self) -> int | None:
        """Return the progress of the transfers to followers that lack their state, or None if there is none."""
        counts = [
            sender.acknowledged_bytes
            for replica, sender in self._list_senders()
            if replica.log is not None and sender.is_required and sender.acknowledged is None
        ]
        return sum(counts) if counts else None

    def submit_input(self, replica: OperatorReplica, submission: Submission, now: Instant) -> None:
        replica.submit_input(submission, now)
        self._due[replica], self._submitted_counts[replica] = None, submission.item.source_count

    def wake_replica(self, replica: OperatorReplica) -> None:
        self._due[replica] = None

    def accept_records(self, link: Link, message: StateRecords, now: Instant) -> None:
        unacknowledged: dict[StreamReceiver, OperatorReplica] = {}
        acknowledgements, has_new_offers = [], False
        for record in message.records:
            if isinstance(record, StartRecord) and (replica := self.replicas.get((record.pipeline, record.operator))):
                if record.offered_start_window is None:
                    opened = replica.open_stream(record, message.incarnation)
                elif not replica.config.receives_offers:  # one of the two workers has an older epoch
                    continue
                elif replica.resumption.is_offer_useful(message.incarnation, record.term, record.offered_start_window):
                    opened = replica.resumption.open_stream(message.incarnation, record, now.monotonic)
                elif not replica.may_decline_offer:
                    continue
                else:
                    acknowledgements.append(StateAcknowledgement(record.stream, 0, False, None, is_declined=True))
                    continue
                if opened:
                    self._receivers[message.incarnation, record.stream] = replica, opened
            replica, receiver = self._receivers.get((message.incarnation, record.stream), (None, None))
            if replica is not None and receiver is not None and replica.has_receiver(receiver):
                self._is_report_stale |= not receiver.is_synchronized
                replica.apply_record(receiver, record, now)
                if receiver is replica.receiver:
                    replica.standby_epoch.reply_link = link
                if replica.displaced_log is not None:
                    self._retain_log(replica, replica.displaced_log)
                    replica.displaced_log, has_new_offers = None, True
                if not isinstance(record, InputRecord):
                    unacknowledged[receiver], self._due[replica] = replica, None
        if has_new_offers:
            self._address_offers()
            self._update_routes(now.monotonic)
        if needs_answer(message):
            for receiver, replica in unacknowledged.items():
                acknowledgements.append(replica.standby_epoch.create_acknowledgement(receiver))
            link.send(StateAcknowledgements(acknowledgements))

    def accept_acknowledgements(self, link: Link, message: StateAcknowledgements, now: Instant) -> None:
        origin, retained_count = self.routes.record_answer(link), len(self.retained_states)
        for acknowledgement in message.acknowledgements:
            replica, sender = self._senders.get(acknowledgement.stream, (None, None))
            is_current = sender is not None and sender.stream == acknowledgement.stream
            if replica and sender and is_current and origin in (sender.follower.address, sender.follower.incarnation):
                sender.record_acknowledgement(acknowledgement, now.monotonic)
                has_work = isinstance(replica, OperatorReplica) and replica.standby_epoch.adopt_inputs(
                    sender, acknowledgement, now
                )
                if has_work or self._unsent or not sender.is_idle or replica.has_provisional_output:
                    self._due[replica] = None
                if sender.is_offer and acknowledgement.is_declined:
                    self._remove_holder(self.retained_states.pop(replica.name))
                elif sender.is_offer and sender.acknowledged is not None:  # it is repeated until it is declined
                    sender.acknowledged, self._due[replica] = None, None
                    sender.restart_stream()
        if retained_count and not self.retained_states:
            self._update_routes(now.monotonic)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.routes.handle_close(link, now.monotonic)
        for replica in self.replicas.values():
            if replica.standby_epoch.reply_link is link:
                replica.standby_epoch.reply_link = None

    def advance(self, now: Instant) -> float:
        """Run the replicas that have work, and return the time of the next call."""
        route_time = self.routes.advance(now.monotonic)
        if now.monotonic >= self._next_time:
            self._due.update((replica, None) for replica, time in self._timers.items() if time <= now.monotonic)
        elif not self._due:
            return min(route_time, self._next_time)
        source_count = 0
        for replica in list(itertools.islice(self._due, MAX_REPLICAS_PER_STEP)):
            if source_count >= MAX_SOURCES_PER_STEP:
                break
            source_count += self._submitted_counts.pop(replica, 0)
            del self._due[replica]
            self._timers[replica] = replica.advance(now)
            for sender in replica.senders.values():
                if sender.has_queued_records:
                    self._senders[sender.stream], self._unsent[sender] = (replica, sender), replica
        self._next_time = min(self._timers.values(), default=math.inf)
        if self._unsent:
            self._send_records(now.monotonic)
            route_time = self.routes.advance(now.monotonic)
            send_times = [sender.send_time for sender in self._unsent if sender.send_time > now.monotonic]
            self._next_time = min([self._next_time, *send_times])
        return now.monotonic if self._due else min(route_time, self._next_time)

    def run_periodic_tasks(self, now: Instant) -> OperatorReports | None:
        """Enforce the operators' limits and remove the drained ones. Return a report if one is due."""
        if not (self.replicas or self._reported_phases):
            return None
        if (elapsed := now.monotonic - self._check_time) >= LIMIT_CHECK_INTERVAL:
            self._check_time, self._is_report_stale = now.monotonic, True
            for name in [name for name, time in self._removal_times.items() if time <= now.monotonic]:
                self._remove_replica(name)
            self._update_kinds()
            self._streams.slow_operator_count = 0
            for replica in self.replicas.values():
                self._streams.slow_operator_count += replica.schedule.is_slow and replica.runner.is_primary
                for instance in replica.runner.instances.values():
                    instance.enforce_limits(replica.config.limits, min(elapsed, 2 * LIMIT_CHECK_INTERVAL))
        return self._collect_report(now)

    def _collect_report(self, instant: Instant) -> OperatorReports | None:
        now = instant.monotonic
        if not self._is_report_stale or now < self._report_time + MIN_REPORT_INTERVAL:
            return None
        self._is_report_stale = False
        phases: list[object] = [(self._epoch, describe_phase(replica)) for replica in self.replicas.values()]
        if phases == self._reported_phases and now < self._report_time + REPORT_INTERVAL - LIMIT_CHECK_INTERVAL / 2:
            return None
        self._reported_phases, self._report_time = phases, now
        self._remove_closed_streams()
        reports = (create_report(replica, instant) for replica in self.replicas.values())
        return OperatorReports(self._incarnation, self._epoch, tuple(filter(None, reports)))

    def _remove_closed_streams(self) -> None:
        self._senders = {sender.stream: (replica, sender) for replica, sender in self._list_senders()}
        self._receivers = {key: pair for key, pair in self._receivers.items() if pair[0].has_receiver(pair[1])}

    def _list_senders(self) -> Iterator[tuple[_Holder, StreamSender]]:
        holders: list[_Holder] = [*self.replicas.values(), *self.retained_states.values()]
        return ((holder, sender) for holder in holders for sender in holder.senders.values())

    def _update_routes(self, now: float) -> None:
        self.routes.set_addresses({sender.follower.address for _, sender in self._list_senders()}, now)

    def _retain_states(self, configs: dict[_Name, ReplicaConfig]) -> None:
        """Keep the log of each primary and standby whose assignment has ended, and address every offer."""
        for name, replica in self.replicas.items():
            config, log = replica.config, replica.log
            is_continued = name in configs and configs[name].start == config.start
            if log is not None and not is_continued:
                self._retain_log(replica, log)
        self._address_offers()

    def _retain_log(self, replica: OperatorReplica, log: StateLog) -> None:
        name, config = replica.name, replica.config
        if config.role in (OperatorRole.PRIMARY, OperatorRole.STANDBY):
            if name in self.retained_states and not log.resumable_term:
                self._remove_holder(self.retained_states.pop(name))
            self.retained_states.setdefault(name, RetainedState(name, config.term, log, self._streams))

    def _address_offers(self) -> None:
        assert self._record is not None
        epoch, targets = self._record.epoch, find_offer_targets(self._record, self.retained_states)
        for name, state in list(self.retained_states.items()):
            if (target := targets.get(name)) is None:
                self._remove_holder(self.retained_states.pop(name))
            else:
                state.set_receiver(epoch, target)
                self._due[state] = None

    def _restart_streams(self, address: str) -> None:
        for replica, sender in self._list_senders():
            if sender.follower.address == address:
                sender.restart_stream()
                self._due[replica] = None

    def _send_records(self, now: float) -> None:
        senders = [sender for sender, replica in self._unsent.items() if sender in replica.senders.values()]
        self._unacknowledged = {
            sender: replica
            for sender, replica in self._unacknowledged.items()
            if sender.unacknowledged_bytes and sender in replica.senders.values()
        }
        in_flight: Counter[str] = Counter()
        for sender in self._unacknowledged:
            in_flight[sender.follower.address] += sender.unacknowledged_bytes
        by_address: dict[str, list[StateRecord]] = {}
        for sender in sorted(senders, key=lambda sender: sender.acknowledged is None):  # inputs before snapshots
            address, previous_bytes = sender.follower.address, sender.unacknowledged_bytes
            max_bytes = self.routes.get_byte_limit(address) - in_flight[address]
            by_address.setdefault(address, []).extend(sender.take_records(max_bytes, now))
            if added_bytes := sender.unacknowledged_bytes - previous_bytes:
                in_flight[address] += added_bytes
                self._unacknowledged[sender] = self._unsent[sender]
        self._unsent = {sender: self._unsent[sender] for sender in senders if sender.has_queued_records}
        for address, records in by_address.items():
            self.routes.send_records(address, records, now)

    def _remove_replica(self, name: _Name) -> None:
        replica = self.replicas.pop(name)
        replica.runner.stop()
        replica.receiver = replica.resumption.receiver = None
        self._removal_times.pop(name, None)
        self._remove_holder(replica)

    def _remove_holder(self, holder: _Holder) -> None:
        self._submitted_counts.pop(holder, None)
        holder.senders = {}
        self._due.pop(holder, None)
        self._timers.pop(holder, None)
        self._senders = {stream: pair for stream, pair in self._senders.items() if pair[0] is not holder}
        self._next_time = -math.inf  # other streams may be waiting for its share of flow control

    def _update_kinds(self) -> None:
        """A replaced version stays imported while an instance uses it, because it may no longer be installed."""
        definitions = [replica.config.definition for replica in self.replicas.values()]
        for replica in self.replicas.values():
            definitions += (instance.definition for instance in replica.runner.instances.values())
        self._launcher.set_kinds({definition.versioned_kind for definition in definitions})
