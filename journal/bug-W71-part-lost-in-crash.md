# W71: Part lost in crash

**Found by:** A developer's test of the W4 fix.

**Symptom:** A window was covered without the readings that had gone to a second producer, which then crashed.

**Cause:** The leaf timed out that producer as if it had been redundant.

**Fix:** A window in which a second producer claims a source needs that producer's report, unless the source's copies
have been redundant at this leaf. Cost: a redundant producer that crashes in the first window that this leaf gets from
it costs that window. A request for a redundant source's raw readings has a timeout of 35% of the deadline.

Still open: the source was redundant, or had both producers in the two previous windows, or a crashed producer's
successor has no late first reading. The survivor's copy then looks the same whether or not the crashed producer had
further readings. Refusing it would lose a window at each failure of a redundant gateway. An exact answer needs each
reading's identity at the leaf before the sender gets its reply, which was not attempted.

**Tests:**

- `tests/worker/test_split_sources.py::test_a_window_is_not_covered_if_its_other_part_is_lost_in_a_crash`
- `tests/worker/test_split_sources.py::test_a_redundant_producer_that_crashes_again_after_its_restart_loses_no_window`
- `tests/worker/test_split_sources.py::test_a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window`
