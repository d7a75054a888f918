import pytest

from ridethrough.gateway.connectors.http.limits import ExpiringMap, TokenBucket


def test_an_overdrawn_bucket_recovers_at_its_rate_and_saves_only_one_second():
    bucket = TokenBucket(100, now=0)
    assert bucket.compute_delay(1000) == 0
    bucket.charge_units(299)
    assert bucket.compute_delay(1000) == pytest.approx(2)
    assert bucket.compute_delay(1002) == 0


def test_an_entry_is_kept_for_its_lifetime_and_then_removed():
    entries = ExpiringMap()
    for now in range(100):
        entries.expire_entries(now, lifetime=10)
        entries[now] = True
        assert all(entries.get(key) for key in range(max(0, now - 10), now))
        assert entries.get(now - 20) is None
