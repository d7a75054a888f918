import itertools

from hypothesis import given
from hypothesis import strategies as st

from ridethrough.model.reports.outage import name_clusters

NAMES = [f"c{index}" for index in range(9)]
CLUSTER_SETS = st.sets(st.integers(0, len(NAMES) - 1))


@given(CLUSTER_SETS, st.lists(CLUSTER_SETS, max_size=6))
def test_the_names_are_a_smallest_exact_cover(up, domain_members):
    down = set(range(len(NAMES))) - up
    domains = {f"d{index}": sorted(members) for index, members in enumerate(domain_members)}
    groups = {name: {index} for index, name in enumerate(NAMES)} | {name: set(item) for name, item in domains.items()}
    names = name_clusters(down, down, NAMES, domains)
    assert set().union(*map(groups.get, names)) == down
    candidates = [group for group in groups.values() if group <= down]
    smaller = itertools.combinations(candidates, len(names) - 1) if names else ()
    assert not any(set().union(*choice) == down for choice in smaller)


def test_a_domain_is_named_despite_a_cluster_that_was_down_already_but_not_for_one_cluster():
    domains = {"power": [0, 1, 2]}
    assert name_clusters({1, 2, 5}, {0, 1, 2, 5}, NAMES, domains) == ["power", "c5"]
    assert name_clusters({2}, {0, 1, 2}, NAMES, domains) == ["c2"]
    assert name_clusters({1, 2}, {1, 2}, NAMES, domains) == ["c1", "c2"]
