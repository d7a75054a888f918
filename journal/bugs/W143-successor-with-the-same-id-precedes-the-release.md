# W143: A successor with the same `id` precedes the release

**Found by:** `python -m benchmarks.faults.simulate --ownership --replay 80260` at f99d618.

**Symptom:** A producer with an `id` closed after one reading of a window that had not begun. Its successor covered that window with the other reading.

**Cause:** The leader acknowledged the release on receipt, and committed its fences with the next batch, 0.2 s later. A successor with the same `id`
needs no grant, so it had sealed and sent the window by then.

**Fix:** A producer that keeps its sources and has unsealed readings counts its release as acknowledged once its own epoch has the fences.
The leader commits such a release without waiting for a batch, since `close` waits only 0.3 s for it.

**Cost:** Such a close waits for one epoch.

**Test:** `tests/simulation/test_claims.py::test_a_producer_with_the_same_id_covers_no_window_that_its_predecessor_left_open_when_it_closed`

## An overlap, and a close that times out

The first fix left two cases: a successor that starts while its predecessor runs, and one that starts after a close that timed out. It must work
without a leader, so it cannot wait for a commit. But it always hears one placer, from which it gets its first epoch.

**Fix:** A producer now registers *before* it asks for that epoch, and every placer answers from memory, leader or not. So the answer costs no wait.

| The placer has | It sends | The successor |
|---|---|---|
| the release of a predecessor whose windows are not yet due | that release | covers none of its open windows; after a change of the catalog, those of every source |
| a registration of the same owner by another process | `OwnerConflict`, to the younger process | takes its incarnation as its owner, and claims the sources like any producer |

The ordinary claim then fences and supersedes the predecessor, and the leaves refuse its rows. A predecessor that reconnects later is found in the same way;
the successor then loses its open windows. Registrations carry an age, not a start time, so no clock decides who is younger.

| Rejected | Why |
|---|---|
| A fence request to the predecessor, under the shared owner | The leaves could not tell the two processes' rows apart, so a paused predecessor could still cover a part. |
| Refuse the second process | After a host's loss of power its registration stays for up to 30 s, and the restart must work. |
| Treat a release that no epoch has as a conflict | A close and a restart without a leader is what an `id` is for. |

**Cost:** After an overlap or a loss of power, the successor needs an epoch, and without a leader it refuses readings. It then releases its sources when it closes, so
the next process needs an epoch too. A predecessor that no placer can reach counts as crashed ([W78](W78-lagging-part.md#what-is-promised)).

**Tests:** The tests with `same_id` in `tests/simulation/test_claims.py`. Six cases fail without the placers' answer.
