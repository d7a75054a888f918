# W71: Part lost in crash

**Found by:** A developer's test of the W4 fix.

**Symptom:** A window was covered without the readings that had gone to a second producer, which then crashed.

**Cause:** The leaf timed out that producer as if it had been redundant.

**Fix:** A window in which a second producer claims a source needs that producer's report, unless the source's copies
have been redundant at this leaf. Cost: a redundant producer that crashes in the first window that this leaf gets from
it costs that window. A request for a redundant source's raw readings has a timeout of 35% of the deadline.

A silent producer is also required if the source's copies differed in the previous window and are not redundant, unless that
producer has closed. The leaf asks it for a row, which a live one sends even if it is empty. This covers a crash in the second
window of a split, and a sender that returns from the crashed producer. Cost: with producers of 0.2.1, which do not answer, the
window after a handover can be lost.

**Still open,** also for a producer that is paused or cut off beyond the leaf's timeout: the source was redundant;
or its sender returns after the leaf last heard from the crashed producer for a whole
window; or a crashed producer's successor has no late first reading and declares no gap.

For a redundant source, the information does not survive. Take two runs in which producer B crashes 600 ms into a window. In one,
the source skips its reading at 400 ms. In the other, that reading reaches B alone. A gets the same readings in both, and B has
sent nothing of that window. Every surviving process has the same state, so the leaf either covers both or neither.

**Attempt:** Requiring every silent producer, as for a split source, passed the expected failure. It also failed all 28 cases of a
redundant producer's crash, each of which must lose no window, so it was reverted.

The only other way is to store each reading's identity outside B before B confirms it. That was not built. The leaf alone does not
suffice, since a power domain takes gateways and workers together. C37.118 has no confirmation to delay.

**Tests:**

- `tests/worker/test_split_sources.py::test_a_window_is_not_covered_if_its_other_part_is_lost_in_a_crash`
- `tests/worker/test_split_sources.py::test_a_redundant_producer_that_crashes_again_after_its_restart_loses_no_window`
- `tests/worker/test_split_sources.py::test_a_crash_in_the_second_split_window_does_not_cover_the_other_part`
- `tests/worker/test_split_sources.py::test_a_sender_that_returns_from_a_crashed_producer_in_the_next_window_does_not_cover_it`
- `tests/worker/test_split_sources.py::test_a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window`
