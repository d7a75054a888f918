# H94: The wait for copies ignores a slow consumer

**Found by:** An independent model tester of the fixes of W78 and W87.

**Symptom:** With a 400 ms operator and a 1 s deadline, the crash of a redundant gateway that had missed readings lost two windows.
A source of 2 readings/s that alternated between two gateways lost every window. 0.2.1 lost none.

**Cause:** Those fixes let a leaf wait up to 70% of the deadline for a producer that may have further readings. A leaf does not know
how long its consumers take.

**Fix of the crash:** A redundant copy waits that long only if its own producer has recently lacked a reading.

**Attempt for the split, reverted:** An unsealed copy that ended at the same offset as its producer's previous window did not count
as stalled. That caused W93.

**Still open:** The survivor has also missed readings, or a slow source is split. There a crashed producer looks like a paused one,
and a slow source like a stalled sender, until the wait ends. A shorter wait would restore the wrong results of W78 and W87, which
are worse. Consumers could compute on the unconfirmed union while the result waits; that was not tried.

**Test:** `tests/worker/test_wait_times.py`. Its first and third cases are expected to fail.
