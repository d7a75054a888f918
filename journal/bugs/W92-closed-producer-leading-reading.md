# W92: A closed producer's readings are lost in a move

**Found by:** A model developer, from a lead of an independent model tester of the core.

**Symptom:** A producer accepted a reading that led by 4 s, and closed. The leaf was drained before that window, and the successor's
copy was covered with 10 of 11 readings. Without the drain, it had 11. A recorded history showed the same for a window's first reading
and a slow worker, and for a producer that closed between an undeployment and a redeployment.

**Cause:** Only the leaf's worker had the closed producer's readings, and no process replayed them. The first fixes (W77 and this
bug's) had the leaf tell the remaining producers, which left out whatever it could not tell them in time: W94, W95, and a move
before any successor had started.

**Fix:** Workers take over the replay (`worker/handovers.py`). A closing producer sends its unsealed readings and its four newest
sealed windows to each leaf's worker and to that worker's first forwarder. Each worker that has them passes them to every worker that
an epoch assigns to the leaf, which stores them too. The rows are PARTIAL, so they only add to another producer's sealed copy. They name
their sources, so they survive an update; a worker then fetches the new catalog. In a changed row format they only block coverage.
The earlier lists remain, because they make a new leaf wait for that replay, and serve producers of 0.2.2.

Delaying the close until the last window's deadline was rejected: it would take up to `max_lead_ms` plus a window, during which an
application that reopens its producer sends nothing.

**Measured:** On a virtual clock, 18 sender patterns met 27 schedules of a drain, a crash and an update. Of those 1,458 runs, 122 had a
wrong result before, and none after this fix and W98's. The windows that W77 left uncovered are now covered. On real processes, the
tester's matrix of 15 patterns had no wrong count in 198 results, for each of two drains, an update, a crash and no event.

**Cost:** Closing sends the unsealed readings three times instead of once, one of them between workers, and a second worker stores them.
It waits 0.2 s for a second worker that does not answer, and up to 2 s if no worker does. `Batch` and `Partials` have a further field,
which 0.2.2 ignores. After an update, each worker that stores such rows fetches the catalog once. A leaf now accepts
PARTIAL rows from any worker, so it trusts the `worker` role with them, as consumers trust it with the partials of the machine that it joins as.

**Limit:** If no worker gets the rows, or both are lost before the leaf moves, the producer is like a crashed one (W71). The window
is then uncovered if the leaf has told another producer of the close.

**Tests:** `tests/worker/test_handovers.py`, and those of a leading reading in `tests/client/producer/test_handover.py`
