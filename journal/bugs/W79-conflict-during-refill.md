# W79: a version conflict after a lost quorum, although nothing changed

**Found by:** An independent model tester's promise check, once. Its logs show the refusal just as a new generation was filled.

**Symptom:** A deployment got 412, which said that its version preceded a restore. There had been none.

**Cause:** The request read the object's key from a generation that was still empty, and the epoch after the replica had been
copied. Likewise, a placer that had just seen the empty store could commit a `restore` epoch, which changes every version.

**Fix:** Versions are read from a filled store, within one generation. No `restore` epoch starts while a reachable replica has
the epoch that the store lacks. Both cases give 503, which clients retry. A recovery that did lose records still gives 412.

**Cost:** One more read of the head for each request.

**Test:** `tests/placer/api/test_changes.py::test_a_store_that_is_being_refilled_causes_no_version_conflict`. The race was not
reproduced on real processes.
