"""Records the history for the independent checker, and checks the invariants that no client could observe."""

import logging
import traceback
from collections import defaultdict
from functools import cached_property

import numpy as np
from pyroaring import BitMap

from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.config import Role
from ridethrough.model.encoding import compute_digest, decode_blob, decompress
from ridethrough.model.epoch import UNASSIGNED, EpochRecord, decode_epoch
from ridethrough.model.fused_graph import NO_GROUP, fuse_operators
from ridethrough.operators import table_format as wire
from ridethrough.testbed.history import observation, records
from ridethrough.testbed.history.assignments import get_first_number, list_assignments, list_operator_workers
from ridethrough.testbed.history.report import Promise, Violation
from ridethrough.transport.delivery.envelope import open_envelope
from ridethrough.transport.messages import Envelope, EpochUpdate, Partials, RecordFrame
from ridethrough.transport.node import ProtocolError
from tests.epochs import PlainKeychain
from tests.simulation.scheduler import START_WALL_TIME
from tests.simulation.senders import AcknowledgementLog
from tests.simulation.workload import MAIN_PIPELINE, READINGS_PER_WINDOW

# Kinds of violation in addition to `Promise`.
CORE_ERROR, LIVENESS, UNBOUNDED_STATE = "core_error", "liveness", "unbounded_state"


def has_blobs(values, epoch):
    digests = [epoch.inventory_digest]
    for deployment in (*epoch.deployments, *epoch.staged_deployments):
        digests += [deployment.pipeline_digest, deployment.graph_digest, deployment.catalog_digest]
    return all(f"blobs/{digest.hex()}/0" in values for digest in digests)


def _describe_placement(epoch):
    tables = [slots.tolist() for slots in list_assignments(epoch).values()]
    return epoch.placement.number, epoch.deployments, tables, epoch.incarnations.tolist()


def _describe_ownership(ownership):
    """Owners are abbreviated, and times are seconds of the schedule."""

    def format_times(*times_ns):
        return "/".join(f"{time_ns / 1e9 - START_WALL_TIME:.1f}" if time_ns else "-" for time_ns in times_ns)

    def format_owners(item):
        return f"{list(item.sources)} of {[owner % 1000 for owner in item.owners]}"

    parts = [f"{item.input.kind} {format_owners(item)}" for item in ownership.groups]
    parts += [f"shard {format_owners(item)} from {format_times(item.start_ns)}" for item in ownership.shards]
    for fence in ownership.fences:
        parts.append(
            f"fence {list(fence.sources)} {format_times(fence.closed_ns, fence.start_ns, fence.unconfirmed_ns)}"
        )
    return f"{ownership.pipeline}: {', '.join(parts)}"


def _is_from_worker(envelope):
    """A worker also passes on the envelopes of producers and gateways."""
    return envelope.proof.public_key.startswith(f"{Role.WORKER} ".encode())


class _GroupDecoder(RecordDecoder):
    """Also decodes a record that siblings share, which the product only ever merges in a table."""

    def _get_scope(self, operator):
        if operator not in self._group_scopes:
            self._group_scopes[operator] = self._find_sources(
                np.append(np.flatnonzero(self._groups == operator), operator)
            )
        return self._group_scopes[operator]

    @cached_property
    def _group_scopes(self):
        return {}


class Monitor(logging.Handler):
    permits_lease_refusals = False  # set if more than one domain may fail, so that a gateway may be unable to join

    def __init__(self, scheduler):
        super().__init__()
        self.acknowledgements = AcknowledgementLog()
        self.history, self.violations, self.trace = [], [], []
        self.head = None  # the latest committed epoch
        self.epochs = {}  # every committed epoch, by digest
        self.backups = []  # the store's contents after each commit
        self.is_restored = False
        self.on_time_coverages = defaultdict(dict)  # by the subscriber's host name, then window
        self._scheduler = scheduler
        self._sent_coverage = defaultdict(BitMap)  # by commit number, pipeline, window and instance
        self._graphs = {}  # by digest
        self._records = {}  # by digest
        self._decoders = {}  # by placement digest and pipeline
        self._refused_sources = defaultdict(set)  # by pipeline, window, and metric or None for all

    def trace_event(self, description):
        self.trace.append(f"{self._scheduler.time:9.4f} {description}")

    def report_violation(self, kind, message):
        self.trace_event(f"VIOLATION of {kind}: {message}")
        self.violations.append(Violation(kind, message, self._scheduler.wall_time))

    def emit(self, record):
        # A gateway rightly logs an error while an inventory change has removed its cluster.
        is_expected = "the inventory has no cluster" in record.getMessage()
        is_expected |= self.permits_lease_refusals and "may renew its lease" in record.getMessage()
        if record.levelno >= logging.ERROR and not is_expected:
            details = "".join(traceback.format_exception(record.exc_info[1])) if record.exc_info else ""
            self.report_violation(CORE_ERROR, f"{record.name} logged: {record.getMessage()}\n{details}".strip())
        else:
            self.observe_task_error(f"{record.getMessage()}: {getattr(record, 'error', '')}")

    def observe_task_error(self, message):
        self.trace_event(message)
        if "proposed epoch" in message or "does not match its digest" in message:  # no injected fault explains these
            self.report_violation(CORE_ERROR, message)

    def find_output_worker(self, output, number):
        """Return the name of the worker of the main pipeline's `output` in epoch `number` of the head, or None."""
        if (deployment := self.head.find_deployment(MAIN_PIPELINE)) is None:
            return None
        workers = list_operator_workers(self.head, number)[deployment.operators]
        return workers[self._graphs[deployment.graph_digest].outputs[output]]

    def record_refusal(self, pipeline_name, window, source_names, metric=None):
        self._refused_sources[pipeline_name, window, metric].update(source_names)

    def observe_swap(self, values):
        data = decompress(values[f"epochs/{values['head'].decode()}/0"])
        epoch = decode_epoch(data)
        standby = "" if epoch.secondary_slots is None else f" and {epoch.secondary_slots.tolist()}"
        self.trace_event(f"epoch {epoch.number} ({epoch.cause}) has slots {epoch.operator_slots.tolist()}{standby}")
        if self.head is not None and epoch.ownerships != self.head.ownerships:
            self.trace_event("; ".join(map(_describe_ownership, epoch.ownerships)))
            self.acknowledgements.producers.record_epoch(self.head, epoch, self._scheduler.wall_time)
        if self.head is not None and get_first_number(epoch) <= self.head.number:
            message = f"epoch {get_first_number(epoch)} was committed after epoch {self.head.number}"
            self.report_violation(Promise.EPOCH_DURABILITY, message)
        if not has_blobs(values, epoch):
            self.report_violation(Promise.EPOCH_DURABILITY, f"the store lacks a blob of epoch {epoch.number}")
        for digest in {deployment.graph_digest for deployment in epoch.deployments} - self._graphs.keys():
            if blob := values.get(f"blobs/{digest.hex()}/0"):
                self._graphs[digest] = decode_blob(blob, CompiledGraph)
        # An ownership epoch's results may combine the partials of its predecessor.
        origin = epoch if epoch.placement.number == epoch.number else self.epochs[epoch.previous_digest]
        if _describe_placement(epoch) != _describe_placement(origin):
            self.report_violation(Promise.FAILOVER, f"epoch {epoch.number} changes the placement that it inherits")
        # A restore loses an epoch whose blobs the backup lacks. Only then may the checker's chain have a gap.
        may_skip_epochs = self.is_restored and not has_blobs(values, self.head)
        self.head = self.epochs[compute_digest(data)] = epoch
        self._records[compute_digest(data)] = EpochRecord(epoch, data, compute_digest(data), self._graphs, {})
        self.backups.append(dict(values))
        if not may_skip_epochs or self.epochs[epoch.previous_digest].number == get_first_number(epoch) - 1:
            self.history.append(records.EpochObserved("store", self._scheduler.wall_time, data))

    def observe_acknowledgement(self, cause, report, document):
        self.trace_event(f"{cause} was acknowledged as epoch {report.epoch}")
        self.history += observation.describe_change(self._scheduler.wall_time, cause, report, document)
        if report.epoch > self.head.number:
            self.report_violation(Promise.EPOCH_DURABILITY, f"epoch {report.epoch} was acknowledged before its commit")

    def observe_message(self, process, message):
        if type(message) is EpochUpdate:
            if message.digest not in self.epochs:
                description = f"epoch {message.epoch} was distributed before its commit"
                self.report_violation(Promise.EPOCH_DURABILITY, description)
        elif type(message) is Envelope and process.host.role == Role.WORKER and _is_from_worker(message):
            try:
                sender, contents = open_envelope(PlainKeychain(Role.WORKER, message.receiver), message)
            except ProtocolError:  # only a producer accepts a `LeafFenceReply`
                sender, contents = open_envelope(PlainKeychain(Role.PRODUCER, message.receiver), message)
            for content in contents if sender == process.identity.incarnation else ():
                self.observe_message(process, content)
        elif type(message) is Partials and (commit := self._records.get(message.epoch_digest)):
            deployment = commit.epoch.find_deployment(message.pipeline)
            for partial in message.partials:
                self._observe_partial(process, commit, deployment, message.window, partial)
        elif type(message) is RecordFrame and (commit := self._records.get(message.epoch_digest)):
            for deployment, partial in self._decode_records(commit, message):
                self._observe_partial(process, commit, deployment, message.window, partial)

    def _decode_records(self, commit, frame):
        """Yield each record's deployment and partial."""
        epoch, words = commit.epoch, np.frombuffer(frame.records, np.int64)
        metric_count = len(self._graphs[epoch.deployments[frame.table].graph_digest].metrics)
        while len(words):
            size = wire.RECORD_HEADER_WIDTH + metric_count * wire.MOMENT_WIDTH + words[wire.RECORD_ENTRY_COUNT]
            record, words = np.split(words, [size + words[wire.RECORD_MEAN_COUNT] * (1 + metric_count)])
            *_, deployment = (item for item in epoch.deployments if commit.get_instances(item).offset <= record[0])
            if (key := (frame.epoch_digest, deployment.name)) not in self._decoders:
                self._decoders[key] = _GroupDecoder(commit, deployment)
            yield deployment, *self._decoders[key].decode_records(record.tobytes())

    def _observe_partial(self, process, commit, deployment, window, partial):
        epoch, operator = commit.epoch, commit.get_instances(deployment).get_operator(partial.operator)
        number = epoch.number - (operator != partial.operator)
        slot = list_assignments(epoch)[number][deployment.operators][operator]
        if slot == UNASSIGNED or epoch.incarnations[slot] != process.identity.incarnation:
            description = f"{process.host.name} ran operator {operator} of epoch {number}"
            self.report_violation(Promise.EXACTLY_ONCE, f"{description}, which assigns it to slot {slot}")
        self._sent_coverage[epoch.number, deployment.name, window, partial.operator] |= partial.summary.covered

    def observe_result(self, observer, result):
        window = result.window_start_ms // (result.window_end_ms - result.window_start_ms)
        description = f"{observer}, window {window}, epoch {result.epoch}"
        self.trace_event(f"{description}: coverage {result.coverage:.2f} {result.missing_reasons or ''}")
        self.history.append(observation.describe_result(observer, self._scheduler.wall_time, result))
        self.on_time_coverages[observer.partition("#")[0]][window] = result.coverage * result.on_time
        view = result._view
        # The result may name a later ownership epoch of the view's placement.
        number = view.record.epoch.number - (result.commit_epoch - result.epoch)
        computed = self._find_computed_sources(view, number, window, view.graph.outputs[result.output])
        if foreign := result.covered - computed:
            self.report_violation(Promise.FAILOVER, f"{description}: sources {list(foreign)} are from another epoch")
        names = {result.source_names[index] for index in result.covered}
        start_ns, end_ns = result.window_start_ms * 10**6, result.window_end_ms * 10**6
        optional = self.acknowledgements.producers.split_rows()[1] if result.pipeline == MAIN_PIPELINE else ()
        self.record_refusal(
            MAIN_PIPELINE, window, (row.source for row in optional if start_ns <= row.timestamp_ns < end_ns)
        )
        for metric, statistics in result.metrics.items():
            refused = (self._refused_sources.get((result.pipeline, window, key), ()) for key in (None, metric))
            if all(map(names.isdisjoint, refused)) and statistics.count < READINGS_PER_WINDOW * len(names):
                self.report_violation(Promise.EXACT_COVERAGE, f"{description}: a covered source lacks readings")

    def _find_computed_sources(self, view, number, window, operator):
        """Return the sources that can have reached `operator` through partials of epoch `number`.

        The walk uses the pipeline's own edges. The instances only translate an operator to its index in a frame.
        """
        graph, epoch, instances = view.graph, view.record.epoch, view.instances
        if graph.leaf_sizes[operator]:
            return BitMap(graph.mark_sources(np.arange(len(graph.levels)) == operator).nonzero()[0].tolist())
        slots, sources = list_assignments(epoch)[number][view.deployment.operators], BitMap()
        children = graph.input_operators[graph.input_offsets[operator] : graph.input_offsets[operator + 1]]
        for child in children.tolist():
            computed = self._find_computed_sources(view, number, window, child)
            if slots[child] != slots[operator]:
                instance = child if number == epoch.number else instances.get_secondary_instance(child)
                group = fuse_operators(instances.graph, instances.slots).groups.item(instance)
                sender = instance if group == NO_GROUP else group  # siblings on one worker may share a record
                computed &= self._sent_coverage[epoch.placement.number, view.deployment.name, window, sender]
            sources |= computed
        return sources
