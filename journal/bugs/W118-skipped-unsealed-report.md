# W118: A shorter deadline skips the report of an unsealed part

**Found by:** An independent model tester of the coverage fixes.

**Symptom:** After an update of `deadline_ms`, a source had 9 of 10 readings of a metric. A second producer had got the tenth, and no other metric.

**Cause:** That producer's timer kept the previous deadline's phase and skipped the window. Its empty `incomplete` row then counted as its report.

**Fix:** A producer reports every open window whose turn it has missed, and an update resets that timer. The empty row is no report.

**Cost:** Such a window can still follow the previous deadline's waits, and then is not covered.

**Test:** `tests/worker/test_unreported_parts.py::test_a_shorter_deadline_does_not_skip_the_report_of_a_part_that_lacks_a_metric`
