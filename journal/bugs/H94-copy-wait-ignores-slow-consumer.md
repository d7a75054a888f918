# H94: The wait for copies ignores a slow consumer

**Found by:** An independent model tester of the fixes of W78 and W87.

**Symptom:** With a 400 ms operator and a 1 s deadline, the crash of a redundant gateway that had missed readings lost two windows.
A source of 2 readings/s that alternated between two gateways lost every window. 0.2.1 lost none.

**Cause:** Those fixes let a leaf wait up to 70% of the deadline for a producer that may have further readings. A leaf does not know
how long its consumers take.

**Fix of the crash:** A redundant copy waits that long only if its own producer has recently lacked a reading.

**Attempt for the split, reverted:** An unsealed copy that ended at the same offset as its producer's previous window did not count
as stalled. That caused W93.

**Fix:** No wait is shorter, so W78, W87 and W93 cannot return. From 35% of the deadline, a leaf upstream of a user-defined operator
adds a prediction to its partial: what it emits if the awaited producers add no reading. Aggregates merge predictions, and operators
evaluate them. An output is stored under its input's key, so the real input finds it at once if it is the same. A prediction is never
committed, forwarded to a standby as an input, or sent to a subscriber.

An evaluation cannot be interrupted, so a wrong prediction can cost the result. A leaf therefore predicts a LAGGING copy only if that
was right in the source's last such window, or if the source is redundant and no prediction has failed. An operator prefers a prediction to
a smaller real input only if its sources, times the share of its last 30 predictions that held, outnumber that input's.

A source also no longer waits 70% for a producer that has closed.

On real processes, both of the tester's cases have 16 of 16 windows, at about 810 and 760 ms. The scripts of W87 and W93 pass.

**Cost:** One more evaluation in such windows. `Partial` has the optional field `prediction`, which 0.2.2 ignores.

**Still open,** if the operator has time for only one evaluation after 35% of the deadline:

- A slow split source's first one or two windows at a leaf, and the one after a wrong prediction, come too late. The leaf cannot yet tell
  it from a lagging part, whose windows an early evaluation would cost instead.
- Waiting sources that are a small share of the input are left out: for good below 3%, and otherwise until enough predictions have held.
  Preferring them would risk the whole result.

**Tests:** `tests/worker/test_wait_times.py`, whose `test_a_slow_consumer_covers_one_waiting_source_among_many` is expected to fail, and
`tests/worker/test_unreported_parts.py::test_a_split_source_does_not_wait_longer_for_a_producer_that_has_closed`

**Since sources have owners,** the mechanism and the tests above are [deleted](../deleted-reconciliation.md).
No complete copy waits any longer, and predictions are gone. `tests/worker/test_replicas.py` runs the slow operators.
