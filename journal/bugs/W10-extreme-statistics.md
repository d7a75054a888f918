# W10: Extreme statistics

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Finite readings gave infinite statistics, and `stddev` was 1.3% off for 1e9 ± 1e-6.

**Cause:** Squares overflowed or cancelled.

**Fix:** Fixed in 641c20b: values above 1e100 are refused, and moments are relative to the minimum.

**Tests:**

- `tests/operators/test_aggregate.py::test_the_deviation_is_accurate_at_the_resolution_of_the_values`
- `tests/operators/test_aggregate.py::test_the_largest_accepted_values_give_finite_statistics`
