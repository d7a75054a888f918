# W150: A reopened replica covers a part of a window

**Found by:** An independent check of the promises, under load, at b2c82a2.

**Symptom:** A covered window had 11,762 of 12,000 readings of a source with two redundant producers. Nothing had crashed.

**Cause:** One producer closed 39 ms into the window, with 237 of its readings, and its application opened another. The application reorders readings, so the new
producer's first call had some of the previous window, and it seemed to have observed this one from its start. The first producer's release had a fence for
that window, but replicas ignored each other's fences. The new one sealed 0.1 s before the other replica.

**Fix:** A redundant Python producer covers no window that a closed replica had begun before this one got the source. Running replicas stay independent. The
adapters of a gateway are exempt, because they replay or declare their gaps.

**Cost:** If no other replica runs, a restart costs the open window even if the application replays it, as for a producer that is not redundant.

**What remains:** After a crash there is no fence, and the case is that of [W71](W71-part-lost-in-crash.md).

**Test:** `tests/simulation/test_claims.py::test_a_reopened_replica_does_not_cover_the_window_that_it_left_open_when_it_closed`
