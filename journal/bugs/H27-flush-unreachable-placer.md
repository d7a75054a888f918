# H27: Flush unreachable placer

**Found by:** An independent model tester.

**Symptom:** `flush` blocked for the deadline while a placer's host was off.

**Cause:** It waited for the output of every link.

**Fix:** It waits only for the acknowledgements of sealed windows.

**Tests:**

- `tests/client/producer/test_api.py::test_flush_waits_for_no_unrelated_link_and_no_shed_leaf`
