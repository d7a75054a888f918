"""A placer's configuration file."""

from typing import Annotated, Literal

import msgspec

from ridethrough.model.config import ServerConfig
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.store.etcd.config import EtcdConfig

PositiveSeconds = Annotated[float, msgspec.Meta(gt=0)]


class PlacerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """Policy settings. Give every placer the same values."""

    workers_per_cluster: Annotated[int, msgspec.Meta(ge=1)] | None = None  # defaults to each cluster's `machines`
    solver: Literal["auto", "greedy", "tree", "exact", "spread"] = "auto"
    solve_time_limit_s: PositiveSeconds = 1.0
    solver_thread_count: Annotated[int, msgspec.Meta(ge=1)] = 2
    # With False, a failed cluster's operators stay unassigned until it returns. This measures placement alone.
    repair: bool = True
    # Open the links that the loss of the main output's domain would need in advance. False saves those links.
    fallback_links: bool = True
    rebalance_delay_s: PositiveSeconds = 5.0  # time without a new epoch before a rebalance starts
    # The probe timeout follows the measured round trip within these bounds. A slow median raises the upper.
    min_probe_timeout_s: PositiveSeconds = 0.05
    max_probe_timeout_s: PositiveSeconds = 0.35
    # In a larger fleet, a placer keeps links to three workers of each cluster, and connects to the others on demand.
    max_linked_workers: Annotated[int, msgspec.Meta(ge=0)] = 2000
    gateway_clusters: tuple[tuple[str, ...], ...] = ()  # for the what-if table: the hosts of each gateway shard


class PlacerConfig(ServerConfig, frozen=True, kw_only=True):
    index: int  # this placer's permanent identity
    placer_indices: tuple[int, ...] = ()  # the identity of each of `placers`; by default its position
    http_listen: str
    data_directory: str
    inventory_file: str  # used for the first epoch only; `inventory apply` changes the inventory afterwards
    restore_file: str | None = None  # a backup that is loaded instead if the store is empty
    cluster: str | None = None  # that hosts this placer
    etcd: EtcdConfig | None = None  # None selects embedded SQLite, for a single placer
    settings: PlacerSettings = PlacerSettings()

    def __post_init__(self) -> None:
        indices = self.placer_indices or range(len(self.placers))
        if self.index not in indices or not len(set(indices)) == len(indices) == len(self.placers):
            raise ValueError(
                f"index is {self.index} and placer_indices is {list(indices)}; that must contain index, and have a "
                f"distinct number for each of the {len(self.placers)} placers"
            )
        if self.etcd is None and len(self.placers) > 1:
            raise ValueError(f"{len(self.placers)} placers need an [etcd] table; SQLite serves a single placer")

    def get_placer_set(self) -> PlacerSet:
        endpoints = dict(zip(self.placer_indices or range(len(self.placers)), self.placers, strict=True))
        return PlacerSet(
            tuple(Placer(index, endpoints[index].address, endpoints[index].url) for index in sorted(endpoints))
        )

    def get_own_address(self) -> str:
        return next(placer.address for placer in self.get_placer_set().members if placer.index == self.index)
