import pytest

from ridethrough.cli.views.formatting import format_coverage


@pytest.mark.parametrize(("coverage", "expected"), [(1.0, "100.00%"), (39_999 / 40_000, " 99.99%"), (0.0, "  0.00%")])
def test_only_full_coverage_is_shown_as_100_percent(coverage, expected):
    assert format_coverage(coverage) == expected
