# L34: Update ends held values

**Found by:** An independent model tester of the clients.

**Symptom:** An update of `metrics` ended every held value.

**Cause:** The new sealer started empty.

**Fix:** The unreleased `hold_ms` key and its code were removed.
