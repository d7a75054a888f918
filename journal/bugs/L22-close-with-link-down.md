# L22: Close with link down

**Found by:** An independent model tester.

**Symptom:** `wait_until_received` and closing returned normally although a leaf's worker had crashed.

**Cause:** Nothing related acknowledgements to windows, and a timeout was silent.

**Fix:** `DeliveryCheck` follows each row through the epochs, and the call raises if one stays unacknowledged.

**Tests:**

- `tests/client/producer/test_api.py::test_closing_waits_for_the_worker_to_which_a_leaf_moves`
- `tests/client/producer/test_api.py::test_an_undelivered_window_raises_once_and_is_then_only_counted`
