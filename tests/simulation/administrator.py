"""Makes admin requests as `AdminClient` does, over a network that delays requests and loses replies."""

from dataclasses import dataclass

from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError, VersionConflictError
from ridethrough.model.reports.status import AdminChange
from ridethrough.placer.api import requests
from ridethrough.placer.api.changes import Submission
from ridethrough.placer.epochs.specification import compile_pipeline
from ridethrough.testbed.history import observation

POLL_INTERVAL = 0.1
ATTEMPT_TIMEOUT = 1.0
REPLY_LOSS_RATE = 0.1
DUPLICATION_RATE = 0.3  # of attempts that also arrive at a placer up to MAX_DUPLICATE_DELAY later
MAX_DUPLICATE_DELAY = 1.5


@dataclass(eq=False)
class Call:
    request: requests.ChangeRequest
    document: object
    audit: AdminChange
    start_time: float
    version: str | None = None
    version_time: float = 0.0


class Administrator:
    """Sends each request to a random placer, and retries on another until it is acknowledged or refused."""

    def __init__(self, cluster):
        self.pending_requests = {}  # each `Call`, with the process and the deadline of its current attempt
        self._cluster = cluster

    def deploy_pipeline(self, pipeline, host=None):
        self._cluster.monitor.history.append(observation.describe_pipeline(pipeline))
        self.submit_request(requests.create_deploy_request(compile_pipeline(pipeline)), pipeline, host)

    def apply_inventory(self, inventory):
        self._cluster.monitor.history.append(observation.describe_inventory(inventory))
        self.submit_request(requests.create_inventory_request(inventory), inventory)

    def submit_request(self, request, document=None, host=None):
        scheduler = self._cluster.scheduler
        audit = AdminChange(request.cause, "admin", "", str(next(scheduler.sequence)))
        self._start_attempt(Call(request, document, audit, scheduler.wall_time), host)

    def _start_attempt(self, call, host=None):
        scheduler = self._cluster.scheduler
        process = (host or scheduler.random.choice(self._cluster.placers)).process
        self.pending_requests[call] = process, scheduler.time + ATTEMPT_TIMEOUT
        if process is not None:
            process.start_task(self._run_attempt(process.applier, call))
        scheduler.call_later(POLL_INTERVAL, self._poll_call, call)

    def _deliver_duplicate(self, call):
        process = self._cluster.scheduler.random.choice(self._cluster.placers).process
        if process:
            process.start_task(self._run_attempt(process.applier, call))

    def _poll_call(self, call):
        if call in self.pending_requests:
            scheduler, (process, deadline) = self._cluster.scheduler, self.pending_requests[call]
            if process is None or not process.is_alive or scheduler.time > deadline:
                self._start_attempt(call)
            else:
                scheduler.call_later(POLL_INTERVAL, self._poll_call, call)

    async def _run_attempt(self, applier, call):
        scheduler, monitor, request = self._cluster.scheduler, self._cluster.monitor, call.request
        try:
            if call.version is None:
                version, _ = await applier.read_version(request.target)
                if call.version is None:  # a concurrent attempt may have read one first
                    call.version, call.version_time = version, scheduler.wall_time
            if scheduler.random.random() < DUPLICATION_RATE:
                scheduler.call_later(scheduler.random.uniform(0, MAX_DUPLICATE_DELAY), self._deliver_duplicate, call)
            submission = Submission(request, call.audit, call.version)
            await applier.apply_submissions([submission])
            outcome = submission.get_report()
            monitor.observe_acknowledgement(request.cause, outcome, call.document)
        except (InvalidInputError, PlacementRefusedError, VersionConflictError) as error:
            monitor.trace_event(f"{request.cause} was refused: {error}")
            outcome = error
        except RidethroughError as error:
            monitor.observe_task_error(f"{request.cause}: {error}")
            self._fail_attempt(call)
            return
        if scheduler.random.random() < REPLY_LOSS_RATE:
            self._fail_attempt(call)
        elif self.pending_requests.pop(call, None):
            times, subject = (call.start_time, call.version_time), call.document or request.target.name
            monitor.history.append(observation.describe_request(times, request.action, subject, outcome))

    def _fail_attempt(self, call):
        if call in self.pending_requests:
            self.pending_requests[call] = None, 0.0
