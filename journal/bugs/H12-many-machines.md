# H12: many machines

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A 6 KB inventory with 6 million machines cost each worker 600 MiB.

**Cause:** Only each cluster's count was limited.

**Fix:** An inventory has at most 100,000 machines in all.

**Tests:**

- `tests/model/documents/test_validation.py`
