# H94: The wait for copies ignores a slow consumer

**Found by:** An independent model tester of the fixes of W78 and W87.

**Symptom:** With a 400 ms operator and a 1 s deadline, the crash of a redundant gateway that had missed readings lost two windows.
A source of 2 readings/s that alternated between two gateways lost every window. 0.2.1 lost none.

**Cause:** Those fixes let a leaf wait up to 70% of the deadline for a producer that may have further readings. A leaf does not know
how long its consumers take.

**Fix:** Neither case gives a reason to wait. A redundant copy waits that long only if its own producer has recently lacked a
reading. An unsealed copy that ends at the same offset as its producer's previous window is PERIODIC: it does not count as stalled,
and counts as a part of a split source.

**Cost:** A sender that stalls at exactly that offset, and then has a further reading of the window for the same producer, is one
more open case of W78.

**Still open:** The survivor has also missed readings, or the split is irregular. There a crashed producer looks like a paused one,
and a slow source like a stalled sender, until the wait ends. A shorter wait would restore the wrong results of W78 and W87, which
are worse. Consumers could compute on the unconfirmed union while the result waits; that was not tried.

**Test:** `tests/worker/test_wait_times.py`. Its third case is expected to fail.
