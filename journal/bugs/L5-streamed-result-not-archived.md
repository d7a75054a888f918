# L5: streamed result not archived

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A streamed result was missing from the archive after SIGKILL.

**Cause:** Streams received a result before its commit.

**Fix:** A result is published after its commit, or after 1 s with `"archived": false`. It costs each result one
commit's latency.

**Tests:**

- `tests/gateway/sinks/test_archive.py::test_a_result_is_published_only_once_it_is_in_the_archive_and_no_clock_step_deletes_it`
