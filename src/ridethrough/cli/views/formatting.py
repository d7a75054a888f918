"""Output formats that several commands share. Importing this module loads no third-party package."""

from datetime import UTC, datetime
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ridethrough.model.documents.placement import StandbyEpoch

_MAX_PARTIAL_COVERAGE = 0.9999


def print_json(value: object) -> None:
    import msgspec

    print(msgspec.json.encode(value).decode(), flush=True)


def format_timestamp(unix_ms: int) -> str:
    return datetime.fromtimestamp(unix_ms / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def format_coverage(coverage: float) -> str:
    """Return a percentage of seven characters. Partial coverage is never rounded up to 100%."""
    return f"{min(coverage, _MAX_PARTIAL_COVERAGE) if coverage < 1 else 1:7.2%}"


def format_standby_epoch(standby_epoch: "StandbyEpoch") -> str:
    return (
        f"one failure leaves at least {standby_epoch.worst_case_coverage:.1%} coverage until its repair; "
        f"expected loss of the better epoch {standby_epoch.expected_loss:.3%}"
    )


def format_shortfall(target_coverage: float, until_repair: float, after_repair: float) -> str:
    return (
        f"Coverage is below {100 * target_coverage:g}% with probability {until_repair:.3%} until the repair, "
        f"and {after_repair:.3%} after it"
    )
