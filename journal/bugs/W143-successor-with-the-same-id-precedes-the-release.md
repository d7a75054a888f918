# W143: A successor with the same `id` precedes the release

**Found by:** `python -m benchmarks.faults.simulate --ownership --replay 80260` at f99d618.

**Symptom:** A producer with an `id` closed after one reading of a window that had not begun. Its successor covered that window with the other reading.

**Cause:** The leader acknowledged the release on receipt, and committed its fences with the next batch, 0.2 s later. A successor with the same `id`
needs no grant, so it had sealed and sent the window by then.

**Fix:** A producer that keeps its sources and has unsealed readings counts its release as acknowledged once its own epoch has the fences.
The leader commits such a release without waiting for a batch, since `close` waits only 0.3 s for it.

**Cost:** Such a close waits for one epoch. A successor that starts before the close has returned, or after it has timed out, is not protected.

**Test:** `tests/simulation/test_claims.py::test_a_producer_with_the_same_id_covers_no_window_that_its_predecessor_left_open_when_it_closed`

**Why the rest stays open.** The successor must work without placers, so it cannot wait for their word.

- After a close that timed out, no placer has the fences. For the successor that equals a crash, in which it must cover a window that it replays ([W78](W78-lagging-part.md)).
- While both run, a placer sees two registrations of one owner, so this case *can* be known. It also sees two for up to 30 s after a host's loss of power, when the replay
  must count. Telling them apart needs a fence request to the predecessor, and every successor would hold its rows until the leader had answered or timed out. That was not built.
