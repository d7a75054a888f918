# L20: Incomplete copy wins

**Found by:** An independent model tester.

**Symptom:** One feed's `incomplete` marker displaced the other's whole copy.

**Cause:** The leaf kept the first row.

**Fix:** Fixed in 641c20b: the leaf ranks or unites the copies.

**Tests:**

- `tests/worker/test_copies.py::test_an_incomplete_copy_does_not_displace_a_later_whole_one`
