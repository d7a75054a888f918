"""Runs the alarm operator without a cluster, and computes the expected changes independently of it."""

import itertools

import msgspec
from pyroaring import FrozenBitMap

from ridethrough.model.alarms import expand_alarms
from ridethrough.model.data.alarms import decode_report
from ridethrough.model.data.result import Statistics
from ridethrough.model.pipeline import Alarm, Operator, Output, Pipeline, Source
from ridethrough.operators.analytics.alarms import AlarmOperator
from ridethrough.operators.interface import InputResult, OperatorContext, OperatorWindow

START_MS = 1_800_000_000_000
ALARM = Alarm(name="low", output="root", statistic="mean", below=59.9, for_ms=2000)
# A window's symbol: Low, Normal, low with a coverage of exactly 0.5, low with Partial coverage, and absent.
SYMBOLS = {"L": (59.5, [0, 1, 2]), "N": (59.9, [0, 1, 2]), "H": (59.5, [0]), "P": (59.5, [1]), ".": None}


def create_operator(alarms=(ALARM,), window_ms=1000, deadline_ms=1000):
    pipeline = Pipeline(
        name="grid",
        window_ms=window_ms,
        deadline_ms=deadline_ms,
        sources=(Source("a", 5), Source("b", 4), Source("c", 1)),
        operators=(Operator("root", "aggregate", 1, ("a", "b", "c")),),
        outputs=(Output("root"),),
        alarms=tuple(alarms),
    )
    operator = expand_alarms(pipeline).operators[-1]
    return AlarmOperator(OperatorContext(operator.name, operator.parameters, ("a", "b", "c"), window_ms=window_ms))


def create_window(symbol, start_ms):
    mean, covered = SYMBOLS[symbol]
    result = InputResult(FrozenBitMap(covered), {"value": Statistics(1, mean, mean, mean, mean, 0, mean)})
    return OperatorWindow("alarms", {}, start_ms, {}, {"root": result})


def run_windows(symbols, alarms=(ALARM,), window_ms=1000, deadline_ms=1000):
    """Yield each window's report, or None. As in a worker, a window is committed at its deadline.

    Each commit is followed by a failover to a new instance.
    """
    operator, pending = create_operator(alarms, window_ms, deadline_ms), []
    for index, symbol in enumerate(symbols):
        start_ms = START_MS + index * window_ms
        while pending and pending[0].window_start_ms + deadline_ms <= start_ms:
            operator.commit_window(pending.pop(0))
            state, operator = operator.encode_state(), create_operator(alarms, window_ms, deadline_ms)
            operator.restore_state(state)
        if symbol == ".":
            yield None
        else:
            pending.append(create_window(symbol, start_ms))
            yield decode_report(msgspec.json.decode(msgspec.json.encode(operator.evaluate_window(pending[-1]))))


def compute_changes(conditions, window_ms, for_ms):
    """Return each change as (state, window_end_ms, since_ms), from the condition of each usable window by its end."""
    ends, changes, known = sorted(conditions), [], ("unknown", None)
    gaps = [index for index in range(1, len(ends)) if ends[index] - ends[index - 1] - window_ms > 2000]
    for first, last in itertools.pairwise([0, *gaps, len(ends)]):
        if changes and changes[-1][0] != "unknown":
            changes.append(("unknown", ends[first - 1] + window_ms, ends[first - 1] + window_ms))
        for is_met, group in itertools.groupby(ends[first:last], conditions.get):
            state, run = "active" if is_met else "clear", list(group)
            if state == known[0] and changes[-1][0] == "unknown":
                changes.append((state, run[0], known[1]))
            elif state != known[0] and (held := [end for end in run if end - run[0] + window_ms >= for_ms]):
                known = state, held[0]
                changes.append((state, held[0], held[0]))
    return changes
