# W57: `history` hid a slow commit

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** It gave 1 ms for a commit that took 12 s.

**Cause.** An entry is written by its own commit, so it held the time before the write.

**Fix.** A placer stores the end of a commit that took over 250 ms under `versions/commit-times`, and the history uses
it. So does the checker while a clock is shifted.

The first attempt timed only writes that returned. The reported case still failed, because its write times out after 5 s
and takes effect later. The end is now when the placer adopts the epoch, which also sets `last_commit_seconds`.

**Test.** `tests/placer/api/test_reports.py`, `test_every_placers_history_has_the_end_of_a_slow_commit`.

**Cost.** One more read and write after a slow commit. The last 256 are kept. If the placer dies before that write, the
entry keeps the earlier time.
