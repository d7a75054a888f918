# W151: A first grant skips a disconnected owner

**Found by:** `python -m benchmarks.faults.simulate --replay 201124` at 5588667.

**Symptom:** A Python producer covered a window without the readings that two member gateways had acknowledged.

**Cause:** The sources had no owner, so both inputs accepted readings before a grant. The primary's connection to the leader had just been reset. The leader
asked and awaited only connected owners, and granted the sources without a fence.

With only that fixed, the seed failed again: all placers restarted, and the first granted sources before the Python producer had reconnected.

**Fix:** An owner without a connection counts as silent if the epoch shows that it probably runs: a member gateway, or a recorded owner within 2 s of its
connection's loss or of the placer's start. The round waits up to 0.8 s for it, and
otherwise fences the windows that have begun, as for a [connected owner](W78-lagging-part.md#a-first-grant-while-an-owner-is-silent).

**Cost:** For 2 s after a producer's crash, a new source's grant takes 0.8 s, and its windows before the grant are incomplete.

**What remains:** A disconnected Python producer that owns no source yet, or stays disconnected for longer; see W78.

**Test:** `tests/placer/ownership/test_coordinator.py::test_a_first_grant_is_fenced_by_a_member_gateway_whose_connection_has_closed` and the one after it
