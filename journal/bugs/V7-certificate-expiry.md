# V7: certificate expiry

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** All certificates expired together without a warning, and a later failover lost every window.

**Cause:** Only `configure` reported the date, and open links outlive their certificates.

**Fix:** `status` and a metric report the first expiry, with an alert 60 days before it.

**Tests:**

- `tests/placer/api/test_routes.py`
- `tests/monitoring/alert_cases.yml`
