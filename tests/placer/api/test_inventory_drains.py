from types import SimpleNamespace

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.placer.api.requests import Draft, create_inventory_request
from ridethrough.placer.epochs.specification import Specification, encode_document


def make_inventory(domains):
    return Inventory(
        failure_domains=tuple(FailureDomain(name=name, failure_probability=0.01) for name in domains.values()),
        clusters=tuple(
            Cluster(name=name, machines=1, capacity=1, failure_probability=0.01, domains=(domain,))
            for name, domain in domains.items()
        ),
    )


def apply_inventory(target, domains):
    blob = encode_document(make_inventory({"c0": "p0", "c1": "p1"}))
    draft = Draft(SimpleNamespace(specification=Specification(blob, {}, (target,))))
    create_inventory_request(make_inventory(domains)).apply(draft, False)
    return draft.build_specification()


@pytest.mark.parametrize(
    ("target", "domains"),
    [("p0", {"c0": "new"}), ("p0", {"other": "new"}), ("c0", {"new": "p0"}), ("worker:c0/0", {"new": "p0"})],
)
def test_renaming_a_drained_target_is_refused(target, domains):
    with pytest.raises(InvalidInputError, match=f"could end the drain of '{target}'"):
        apply_inventory(target, domains | {"c1": "p1"})


@pytest.mark.parametrize("target", ["p0", "c0", "worker:c0/0"])
@pytest.mark.parametrize("domains", [{"c1": "p1"}, {"c0": "p0", "other": "new"}])
def test_retiring_a_drained_target_or_renaming_another_is_accepted(target, domains):
    assert apply_inventory(target, domains).inventory == make_inventory(domains)
