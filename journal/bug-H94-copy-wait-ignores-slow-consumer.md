# H94: The wait for copies ignores a slow consumer

**Found by:** An independent model tester of the fixes of W78 and W87.

**Symptom:** With a 400 ms operator and a 1 s deadline, the crash of a redundant gateway that had missed readings lost two windows.
A source of 2 readings/s that alternated between two gateways lost every window. 0.2.1 lost none.

**Cause:** Those fixes let a leaf wait up to 70% of the deadline for a producer that may have further readings. A leaf does not know
how long its consumers take.

**Open.** No change was tried. A crashed producer looks like a paused one, and a slow source like a stalled sender, until the wait
ends. So a shorter wait restores the wrong results of W78 and W87, which are worse, and the fixes stay. Two designs remain: consumers
could compute on the unconfirmed union while the result waits, or a producer could end the wait for a strictly regular source.

**Test:** `tests/worker/test_wait_times.py`, expected to fail. It passes on 0.2.1.
