# W37: PMU second concentrator

**Found by:** An independent model tester of the gateway.

**Symptom:** A faster, lossy second concentrator cost readings that the first delivered.

**Cause:** The duplicate filter kept only the latest timestamp. After its removal, the faster stream's watermark still
sealed the window before the slower stream's copies arrived.

**Fix:** A stream seals a window only if it delivered every instant of it, or every connected stream of that series has
reached its end. Otherwise event time seals it.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_faster_concentrator_does_not_seal_an_instant_that_only_a_slower_one_has`
