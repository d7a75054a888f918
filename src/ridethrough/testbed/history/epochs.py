"""Checks on epochs: one chain that only grows, and the time to commit a repair."""

import math
from collections.abc import Iterator

from ridethrough.model.encoding import compute_digest
from ridethrough.model.epoch import CauseKind, Epoch
from ridethrough.testbed.history import records
from ridethrough.testbed.history.assignments import find_assigned_workers, get_first_number
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.outages import Fault, OutageTimeline
from ridethrough.testbed.history.report import Promise, Violation

COMMIT_TIMEOUT = 10.0


def check_epoch_chain(history: History) -> Iterator[Violation]:
    """Every mention of an epoch number, also as a predecessor, must have the same digest: that of its commit.

    Only a restore may pass over an acknowledged epoch.
    """
    links = []
    for observed in history.get_records(records.EpochObserved):
        epoch = history.epochs_by_data[observed.data]
        numbers = get_first_number(epoch), epoch.number
        links.append((observed.time, numbers, compute_digest(observed.data).hex(), epoch.previous_digest.hex()))
    for listing in history.get_records(records.HistoryListed):
        for entry in listing.entries:
            numbers = entry.epoch - (entry.epoch - 1 in history.standby_numbers), entry.epoch
            links.append((listing.time, numbers, entry.digest, entry.previous_digest))
    digests: dict[int, list[str]] = {}
    for time, (lowest, highest), link_digest, previous_digest in sorted(links):
        for number, digest in {highest: link_digest, lowest: link_digest, lowest - 1: previous_digest}.items():
            if digest not in (known := digests.setdefault(number, [digest])):
                known.append(digest)
                yield Violation(Promise.EPOCH_DURABILITY, f"epoch {number} has digests {' and '.join(known)}", time)

    for epoch in history.epochs.values():
        if (previous := history.find_predecessor(epoch)) is None or previous.number + 1 == epoch.number:
            continue
        for change in history.get_records(records.ChangeAcknowledged):
            if previous.number < change.epoch < epoch.number and epoch.cause_kind is not CauseKind.RESTORE:
                message = f"epoch {epoch.number} follows {previous.number}, not the acknowledged epoch {change.epoch}"
                yield Violation(Promise.EPOCH_DURABILITY, message, history.get_commit_time(epoch.number))

    assignments: dict[int, records.StatusPolled] = {}
    for status in history.get_records(records.StatusPolled):
        if (first := assignments.setdefault(status.epoch, status)).assignment_digests != status.assignment_digests:
            message = f"placers {first.placer} and {status.placer} report different assignments in epoch {status.epoch}"
            yield Violation(Promise.EXACTLY_ONCE, message, status.time)


def check_epoch_order(history: History) -> Iterator[Violation]:
    sightings = [
        (observed.observer, history.epochs_by_data[observed.data].number, observed.time)
        for observed in history.get_records(records.EpochObserved)
    ]
    sightings += [
        (f"{poll.observer}, polling placer {poll.placer},", poll.health.epoch, poll.time)
        for poll in history.get_records(records.HealthPolled)
        if poll.health and poll.health.epoch
    ]
    previous_numbers: dict[str, int] = {}
    for observer, number, time in sightings:
        if number < previous_numbers.get(observer, 0):
            message = f"{observer} saw epoch {number} after epoch {previous_numbers[observer]}"
            yield Violation(Promise.EPOCH_DURABILITY, message, time)
        previous_numbers[observer] = number

    for stop in history.get_records(records.RecordingStopped):
        polls = {p.placer: p for p in history.get_records(records.HealthPolled) if p.observer == stop.observer}
        expected = history.find_highest_number(stop.time - COMMIT_TIMEOUT)
        for placer, poll in polls.items():
            if poll.health and poll.health.leader == poll.health.index and 0 < poll.health.epoch < expected:
                message = f"placer {placer} leads with epoch {poll.health.epoch}, but clients saw epoch {expected}"
                yield Violation(Promise.EPOCH_DURABILITY, message, stop.time)


def check_acknowledgements(history: History) -> Iterator[Violation]:
    for change in history.get_records(records.ChangeAcknowledged):
        epoch = history.epochs.get(change.epoch)
        if not change.committed or epoch is None or change.document_digest is None:
            continue
        if change.document_digest not in (epoch.inventory_digest, *(d.pipeline_digest for d in epoch.deployments)):
            message = f"{change.action} was acknowledged as epoch {change.epoch}, which does not contain its document"
            yield Violation(Promise.EPOCH_DURABILITY, message, change.time)


def check_assigned_workers(history: History, outages: OutageTimeline, epoch: Epoch) -> Iterator[Violation]:
    """A new epoch must not move an operator to a worker that has been down for `COMMIT_TIMEOUT`."""
    time = history.get_commit_time(epoch.number)
    interval = time - COMMIT_TIMEOUT, time
    if not (outages.are_commits_observed(*interval) and outages.is_majority_answering(*interval)):
        time = _find_min_commit_time(history, outages, epoch.number)
    start = time - COMMIT_TIMEOUT
    down_workers, previous = outages.find_down_workers(start, time), history.find_predecessor(epoch)
    if previous is None or not down_workers or not outages.is_repairable(start, time):
        return
    if workers := down_workers & (find_assigned_workers(epoch) - find_assigned_workers(previous)):
        message = f"epoch {epoch.number} moves operators to {min(workers)}, which is down"
        yield Violation(Promise.FAILOVER, message, time)


def measure_commit_delays(history: History, outages: OutageTimeline, start_time: float) -> dict[int, float]:
    """Return, for each repair detected after `start_time`, the seconds with a majority from detection to commit.

    While a clock is shifted, only the difference of an epoch's two times is used, back to the last clock jump.
    """
    delays = {}
    for number, (detected_ms, created_ms) in history.epoch_times.items():
        time = history.get_commit_time(number)
        if detected_ms is None or time == math.inf:
            continue
        detection_time = detected_ms / 1000
        if outages.has_shifted_clock(min(detection_time, time - COMMIT_TIMEOUT), time):
            committed_ms = max(created_ms, history.listed_commit_ms.get(number, 0))
            detection_time = max(time - (committed_ms - detected_ms) / 1000, outages.find_last_clock_jump(time))
        if detection_time >= start_time:
            min_commit_time = _find_min_commit_time(history, outages, number)
            delays[number] = outages.measure_repairable_time(detection_time, time, min_commit_time)
    return delays


def measure_repair_delay(
    history: History, outages: OutageTimeline, fault: Fault, end_time: float
) -> tuple[float, bool]:
    """Return the seconds with a majority for which `fault` left operators down, and whether an epoch ended that."""
    repair_time, is_repaired = _find_repair_time(history, fault, end_time)
    down_workers = {worker for worker, return_time in fault.return_times.items() if return_time >= repair_time}
    number = _find_earliest_repair(history, history.find_highest_number(fault.record.time), down_workers)
    min_commit_time = _find_min_commit_time(history, outages, number)
    if history.get_commit_time(number) == math.inf and outages.are_commits_observed(
        end_time - COMMIT_TIMEOUT, end_time
    ):
        min_commit_time = end_time
    return outages.measure_repairable_time(fault.record.time, repair_time, min_commit_time), is_repaired


def _find_earliest_repair(history: History, number: int, down_workers: set[str]) -> int:
    """Return the first epoch from `number` on that may have no operator on `down_workers`.

    An unobserved epoch is judged by its cause, which names the workers, clusters and domains that it changes.
    """
    assigned_workers: set[str] = set()
    while True:
        cause = history.listed_causes.get(number, "")
        if epoch := history.epochs.get(number):
            assigned_workers = down_workers & find_assigned_workers(epoch)
        elif ": " in cause and not cause.endswith(" more"):
            names = set(cause.partition(": ")[2].split(", "))
            clusters = (cluster for inventory in history.inventories.values() for cluster in inventory.clusters)
            names |= {cluster.name for cluster in clusters if not names.isdisjoint(cluster.domains)}
            assigned_workers = {name for name in assigned_workers if names.isdisjoint((name, name.rpartition("/")[0]))}
        elif cause != "rebalance":
            return number
        if not assigned_workers:
            return number
        number += 1 + (number + 1 in history.standby_numbers)


def _find_min_commit_time(history: History, outages: OutageTimeline, number: int) -> float:
    """Return a lower bound on the commit time of epoch `number`."""
    time = history.get_commit_time(number)
    if number not in history.epoch_times or outages.has_shifted_clock(time - COMMIT_TIMEOUT, time):
        return -math.inf
    return history.epoch_times[number].created_ms / 1000


def _find_repair_time(history: History, fault: Fault, end_time: float) -> tuple[float, bool]:
    """Return when no operator was left on a worker that `fault` took down, and whether an epoch achieved that.

    Otherwise the workers had no operators, or returned first, or the history ended at `end_time`.
    """
    time = fault.record.time
    current = history.find_current_epoch(time)
    if current is None or not fault.return_times:
        return time, False
    return_time = math.inf
    for number, epoch in history.epochs.items():
        if number < current.number:
            continue
        if (time := max(time, history.get_commit_time(number))) > return_time:
            break
        assigned = fault.return_times.keys() & find_assigned_workers(epoch)
        return_time = max((fault.return_times[worker] for worker in assigned), default=time)
        if return_time <= time:
            return time, number > current.number
    return min(return_time, end_time), False
