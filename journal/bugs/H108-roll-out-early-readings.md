# H108: `roll_out` stopped a gateway while its peer still omitted the windows of early readings

**Found by:** An independent model tester of the fix for [H97](H97-roll-out-late-readings.md).

**Symptom:** With `max_lead_ms = 15000` and senders 12 s ahead, a roll-out lost 7 and 6 windows.

**Cause:** A restarted gateway covers no window for which its predecessor accepted an early reading. The pause omitted that time.

**Fix:** `roll_out` also pauses for the host's largest `max_lead_ms`.

**Test:** `tests/deployment/test_guide.py::test_a_roll_out_outlasts_each_gateways_early_readings`

**Cost:** At least 5 s more for each host with a gateway.
