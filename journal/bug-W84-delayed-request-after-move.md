# W84: A delayed request after a move

**Found by:** An independent model tester of the clients.

**Symptom:** A sender's last request to its previous gateway arrived 0.5 s after the window's end. It was accepted, but the covered
result lacked it.

**Cause:** That gateway sent its unsealed readings only once.

**Fix:** As W78: it sends them again at 70% of the deadline, and the leaf waits for that. A later request is W78's open case.

**Test:** `tests/worker/test_lagging_parts.py::test_a_window_includes_the_part_whose_sender_stalls`
