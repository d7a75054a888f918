# H109: A close, and a move to a worker of 0.2.2, lose a window

**Found by:** An independent model tester of the fix for W94.

**Symptom:** During a rolling upgrade, an upgraded redundant producer closed, and a drain then moved its leaf from an upgraded worker
to one of 0.2.2. That window had no result.

**Cause:** The remaining producer tells the new worker that the closed one had readings of the window. A worker of 0.2.2 ignores their
replay, so it cannot tell whether the remaining copy lacks any, and does not cover the source.

**Kept as a cost of W94's fix.** Covering that window is exactly W94, a wrong result. A first upgrade does not cause it, because the
gateways that it closes are of 0.2.2. The changelog says to upgrade the workers before an upgraded gateway restarts again.

**Test:** `tests/worker/test_handovers.py::test_a_window_is_not_covered_if_every_worker_with_a_redundant_producer_s_rows_is_lost`
shows the same outcome for a replay that does not arrive.
