# L4: archive clock jump

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A clock jump of 40 days deleted the archive.

**Cause:** Retention used the host's wall clock alone.

**Fix:** Retention uses the earliest of the fleet's time, the host's time and a monotonic extrapolation.

**Tests:**

- `tests/gateway/sinks/test_archive.py::test_a_result_is_published_only_once_it_is_in_the_archive_and_no_clock_step_deletes_it`
