# W59: archive moved source

**Found by:** An independent model tester of the gateway.

**Symptom:** `archive --source` reported a source as covered by an output that an update had moved it from.

**Cause:** An output was described again only when the source list changed.

**Fix:** A new layout describes it again too. The fault was never released.

**Tests:**

- `tests/gateway/test_running_cluster.py::test_the_archive_follows_a_source_that_an_update_moves_between_outputs`
