# L49: an undeploy ends a stream before its last results

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** With 0.6 s per `fsync`, the last 5 archived results of an undeployed pipeline never reached its stream,
which cannot be resumed. SIGTERM lost nothing: the reader resumed from the archive.

**Cause:** The buffer was closed with the subscription, while results still awaited their encoding or commit.

**Fix:** It is closed once the subscription's last result is published. The same run then lacked none.

**Tests:**

- `tests/gateway/test_result_stream.py::test_an_undeployed_output_s_stream_ends_after_the_results_that_await_their_commit`
