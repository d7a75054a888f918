# W31: Masked values

**Found by:** An independent model tester.

**Symptom:** Masked fill values entered the mean.

**Cause:** `np.asarray` drops a mask.

**Fix:** A masked value is `non_finite`, and a masked source or timestamp is an error.

**Tests:**

- `tests/client/producer/test_api.py::test_masked_elements_are_no_readings`
