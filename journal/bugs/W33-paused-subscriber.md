# W33: Paused subscriber

**Found by:** An independent model tester.

**Symptom:** A paused gateway archived an outdated partial although the whole result was in its socket.

**Cause:** The release timer ran before the input was read.

**Fix:** Fixed in 641c20b: a timer that is over 5 ms late runs after the pending events.

**Tests:**

- `tests/transport/test_late_timer.py::test_a_late_timer_advances_the_node_only_after_the_pending_events`
