import numpy as np
import pytest

from ridethrough.client.producer import columns
from ridethrough.client.producer.columns import SourceResolver
from ridethrough.model.errors import InvalidInputError

KNOWN = {f"sub-{index}": index for index in range(100)}


@pytest.mark.parametrize("convert", [list, np.array, lambda names: np.array(names, object)])
def test_a_column_of_names_that_the_caller_modifies_is_resolved_again(convert):
    resolver, names = SourceResolver(), convert(list(KNOWN))
    for _ in range(2):
        assert resolver.resolve_sources(names, KNOWN).tolist() == list(range(100))
    names[50] = "sub-7"
    assert resolver.resolve_sources(names, KNOWN).tolist() == [*range(50), 7, *range(51, 100)]
    names[50] = "other"
    with pytest.raises(InvalidInputError, match="unknown source 'other'"):
        resolver.resolve_sources(names, KNOWN)


def test_the_cache_of_names_is_bounded(monkeypatch):
    monkeypatch.setattr(columns, "MAX_CACHED_NAMES", 150)
    resolver = SourceResolver()
    for start in range(50):
        assert resolver.resolve_sources(tuple(KNOWN)[start:], KNOWN).tolist() == list(range(start, 100))
        assert sum(len(indices) for _, indices in resolver._cache.values()) <= 150


@pytest.mark.parametrize(
    "sources",
    ["sub-0", 3, np.array(3), np.array("sub-0"), [100], [-1], [0.5], ["sub-0", ["sub-1"]], np.zeros((2, 2), int)],
)
def test_invalid_sources_are_refused(sources):
    with pytest.raises(InvalidInputError):
        SourceResolver().resolve_sources(sources, KNOWN)
