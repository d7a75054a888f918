"""The inventory file schema."""

from typing import Annotated

import msgspec
from msgspec import Meta

from ridethrough.model.fields import Name, Probability
from ridethrough.model.resources import Resources, get_units

MAX_CLUSTER_COUNT = 30_000
MAX_DOMAIN_COUNT = 30_000
MAX_MACHINE_COUNT = 100_000  # in all clusters together; every process holds an entry for each


class FailureDomain(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A shared cause of failure, such as a power feed or a region. `kind` is a free label."""

    name: Name
    kind: str = "domain"
    failure_probability: Probability


class Cluster(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """A group of machines that is down if it or any of its `domains` fails."""

    name: Name
    machines: Annotated[int, Meta(ge=1, le=MAX_MACHINE_COUNT)]
    capacity: Resources
    failure_probability: Probability
    domains: tuple[str, ...] = ()

    @property
    def units(self) -> int:
        return get_units(self.capacity)


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The clusters on which operators may run, and their overlapping failure domains."""

    failure_domains: Annotated[tuple[FailureDomain, ...], Meta(max_length=MAX_DOMAIN_COUNT)] = ()
    clusters: Annotated[tuple[Cluster, ...], Meta(min_length=1, max_length=MAX_CLUSTER_COUNT)]

    def list_cluster_domains(self) -> tuple[tuple[int, ...], ...]:
        """Return each cluster's domains as indices into `failure_domains`."""
        indices = {domain.name: index for index, domain in enumerate(self.failure_domains)}
        return tuple(tuple(indices[name] for name in cluster.domains) for cluster in self.clusters)

    def find_clusters(self, name: str) -> list[int]:
        """Return the indices of the clusters that are named `name` or belong to the domain `name`."""
        return [index for index, cluster in enumerate(self.clusters) if name == cluster.name or name in cluster.domains]
