"""Checks on admin requests: each takes effect at most once, never over a later one, and as its sender was told."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ridethrough.model.epoch import UNASSIGNED, CauseKind, Epoch
from ridethrough.testbed.history.assignments import get_first_number
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.records import ChangeRequested
from ridethrough.testbed.history.report import Promise, Violation


def _get_content(epoch: Epoch, target: str) -> bytes | None:
    kind, _, name = target.partition("/")
    if kind == "pipelines":
        deployment = epoch.find_deployment(name)
        return deployment.pipeline_digest if deployment else None
    if kind == "drains":
        return b"" if name in epoch.drained_targets else None
    return epoch.inventory_digest


def check_requests(history: History) -> Iterator[Violation]:
    requests_by_target: dict[str, list[ChangeRequested]] = defaultdict(list)
    for request in sorted(history.get_records(ChangeRequested), key=lambda request: request.version_time):
        requests_by_target[request.target].append(request)
        if (epoch := history.epochs.get(request.epoch or 0)) and (error := _compare_report(history, request, epoch)):
            message = f"{request.action} of {request.target} was acknowledged in epoch {epoch.number}, which {error}"
            yield Violation(Promise.EPOCH_DURABILITY, message, request.time)
    for target, requests in requests_by_target.items():
        yield from _check_target(history, target, requests)


def _compare_report(history: History, request: ChangeRequested, epoch: Epoch) -> str | None:
    if _get_content(epoch, request.target) != request.content:
        return "lacks it"
    previous = history.find_predecessor(epoch)
    if request.committed and previous and _get_content(previous, request.target) == request.content:
        return "does not change it"
    if request.shed_count not in (None, shed_count := int((epoch.operator_slots == UNASSIGNED).sum())):
        return f"sheds {shed_count} operators, not {request.shed_count}"
    return None


def _check_target(history: History, target: str, requests: list[ChangeRequested]) -> Iterator[Violation]:
    """Attribute each change to a request of its own, until an unrecorded client changes `target`."""
    unused = list(requests)
    for previous, epoch in pairwise(history.epochs.values()):
        if (content := _get_content(epoch, target)) == _get_content(previous, target):
            continue
        if epoch.cause_kind is CauseKind.RESTORE or get_first_number(epoch) > previous.number + 1:
            continue  # a restore may undo changes, and an unrecorded epoch may be one
        if all(request.content != content for request in requests):
            return
        earlier = (request for request in requests if request.epoch is not None and request.epoch <= previous.number)
        last_time = max((request.time for request in earlier), default=0.0)
        commit_time = history.get_commit_time(epoch.number)
        causes = [
            request
            for request in unused
            if request.content == content
            and request.version_time >= last_time
            and (previous.number < request.epoch <= epoch.number if request.epoch else request.time <= commit_time)
            and request.committed is not False
            and not request.is_refused
        ]
        if causes:
            unused.remove(min(causes, key=lambda request: request.epoch is None))
        else:
            message = (
                f"epoch {epoch.number} changes {target} by a request that was refused, repeated or already superseded"
            )
            yield Violation(Promise.EPOCH_DURABILITY, message, commit_time)
