# W97: A later window is not claimed

**Found by:** An independent model tester of the core.

**Symptom:** With two metrics and a deadline of 15 s, a window had 9 of 10 readings. The tenth had gone promptly to a second producer.

**Cause:** A producer claimed only a source's oldest unsealed window, and that one could not be sealed.

**Fix:** It also claims each later window with readings, unless its last row already makes the leaf wait there.

**Test:** `tests/worker/test_unreported_parts.py::test_a_producer_with_an_old_unsealed_window_claims_a_later_one`
