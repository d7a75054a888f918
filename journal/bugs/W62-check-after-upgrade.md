# W62: check after upgrade

**Found by:** An independent model tester of the operator's tools.

**Symptom:** `loadgen --check` reported a violation for a pipeline that 0.1.0 had deployed.

**Cause:** The recorder hashed the pipeline after encoding it again, with fields that 0.1.0 lacks.

**Fix:** It hashes the stored bytes. Deploying the unchanged file after an upgrade still commits one epoch.

**Tests:**

- `tests/compatibility/test_stored_data.py::test_load_check_passes_on_a_stored_pipeline`
