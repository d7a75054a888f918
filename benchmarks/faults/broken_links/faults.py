"""The faults, in terms of the hosts that they affect, and their schedule."""

import argparse
from collections.abc import Sequence
from dataclasses import dataclass

WARM_UP_SECONDS = 10


@dataclass(frozen=True)
class Fault:
    """Host groups are `root` (the root's power domain), `second` and `third` (by load), `producers`, `subscriber`."""

    senders: Sequence[str] = ()
    receivers: Sequence[str] = ()
    loss_percent: int = 100
    is_one_way: bool = False
    narrow_group: str | None = None  # whose hosts get a third of the bandwidth that they used before the fault
    crash_target: str | None = None  # a power domain's group, or a target of the injector

    def list_directions(self) -> list[tuple[Sequence[str], Sequence[str]]]:
        return [(self.senders, self.receivers), (self.receivers, self.senders)][: 1 if self.is_one_way else 2]


FAULTS = {
    "none": Fault(),
    "subscriber_cut": Fault(["subscriber"], ["root"]),
    "producers_cut": Fault(["producers"], ["root"]),
    "producers_cut_from_three": Fault(["producers"], ["root", "second", "third"]),
    "domains_cut": Fault(["root"], ["second"]),
    "domains_cut_one_way": Fault(["second"], ["root"], is_one_way=True),
    "domains_cut_without_placers": Fault(["root"], ["second"], crash_target="placer:all"),
    "producer_loss": Fault(["producers"], ["root"], 10),
    "root_loss": Fault(["root"], ["all"], 30, is_one_way=True),
    "narrow_domain": Fault(narrow_group="second"),
    "narrow_root_domain": Fault(narrow_group="root"),
    "loss_everywhere": Fault(["all"], ["all"], 1),
    "loss_everywhere_and_crash": Fault(["all"], ["all"], 1, crash_target="root"),
}


def compute_fault_offset(index: int, arguments: argparse.Namespace) -> float:
    """Return the seconds from the start of the run to fault number `index`."""
    phase = arguments.phases[index % len(arguments.phases)]
    return WARM_UP_SECONDS + index * (arguments.fault_seconds + arguments.heal_seconds) + phase
