"""The replicas of an operator in an epoch.

An operator has up to three *replicas*, each on its own worker. The primary produces its output. The standby holds its
state in another failure domain, and if it is warm, has also loaded the operator. The learner is the target of a planned
move: it loads the operator and receives the state, but its acknowledgements do not count.
"""

from typing import NamedTuple

import msgspec

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.reports.operator_report import OperatorRole


class Replica(NamedTuple):
    role: OperatorRole
    is_warm: bool  # whether the worker loads the operator
    start: int  # the epoch since which the worker has had one of the roles without interruption
    term: int  # the epoch in which the operator's primary or standby last changed
    previous_term: int  # the last earlier term that may have had a durable result, or 0
    is_term_provisional: bool  # no replica of `term` is known to hold a final state, so no result is durable yet


class RunningReplicas(msgspec.Struct, frozen=True, eq=False):
    """What the workers keep running, because they ignore an epoch without workers. See `Replica`."""

    members: IntArray  # `Epoch.incarnations` of the last epoch with workers
    incarnations: tuple[IntArray, ...]  # of each operator's worker, or 0; one array for each role, as in `starts`
    starts: tuple[IntArray, ...]
    terms: IntArray
    warm_standbys: BoolArray
