# W73: Part at the declared rate

**Found by:** An independent model tester of the core, from the code.

**Symptom:** A source that sends twice its declared `rate`, split between two producers, is covered with 5 of 10 readings.

**Cause:** A copy with exactly its declared rate waits for no other producer, and PARTIAL copies add nothing to it.

**Fix:** None was tried. Treating it like any other copy would delay every redundant source by its slower producer, and by
35% of the deadline after a gateway's failure.

**Tests:**

- `tests/worker/test_copies.py::test_a_split_source_that_exceeds_its_declared_rate_is_whole_or_not_covered`
