# L34: Update ends held values

**Found by:** An independent model tester of the clients.

**Symptom:** An update of `metrics` ended every held value.

**Cause:** The new sealer started empty.

**Fix:** The unreleased `hold_ms` key and its code were removed. Since it [returned](../held-values.md), only a change of `metrics` or `window_ms` ends
the holds. That is documented, because such an update is a gap for the open windows too.
