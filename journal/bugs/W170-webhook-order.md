# W170: A webhook's newest change had the wrong state

**Found by:** The promise check, during an update that raised `deadline_ms` from 1,000 to 2,500.

**Symptom:** Every gateway sent `clear` with `window_end_ms` 130,000, and then the true `active` with 129,000. A receiver takes an alarm's state from the greatest
`window_end_ms`, so it kept an active alarm cleared until the next change.

**Cause:** With a deadline above the window, a report has the state of an earlier window. The gateway took a state that differed from its last notification for a correction, and
dated it with the report's own window. Later true changes then had lower times. The same happened without an update, to a gateway that had missed results around a change. There, its own
`unknown` could also have the time of the missed change, or a later one.

**Fix:** A report says how far its state lags. The gateway tracks what a receiver concludes from its notifications, and corrects that only with the state of a later window,
dated with that window.

**Tests:** `tests/gateway/sinks/test_webhook.py::test_a_longer_deadline_does_not_undo_a_change` and the one before it. All seven cases fail without the fix.

**Cost:** With a deadline above the window, a gateway's correction has a `window_end_ms` that is one deadline earlier.
