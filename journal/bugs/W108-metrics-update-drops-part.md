# W108: An update of the metrics drops a producer's part

**Found by:** An independent model tester's promise check, as a sum that matched no choice of copies; explained by a model developer.

**Symptom:** A paused producer resumed, accepted 27 readings of two sources, and only then got an update that had added a metric. The
other producer's copies were covered with the later readings of the first, and without those 27.

**Cause:** Such an update replaced the producer's buffer. Its own windows were incomplete, but nothing told the leaf of the readings.

**Fix:** The producer keeps the unsealed readings of the metrics that remain, as parts of windows that it cannot cover itself.

**Test:** `tests/worker/test_unreported_parts.py::test_a_producer_that_gets_an_update_of_the_metrics_late_keeps_its_part`
