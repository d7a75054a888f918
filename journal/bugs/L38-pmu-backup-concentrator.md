# L38: PMU backup concentrator

**Found by:** An independent model tester of the gateway.

**Symptom:** Each reconnection of the faster concentrator discarded a window that the slower one delivered, and its
watermark refused the slower one's copies.

**Cause:** The resumed frame was compared with the series' latest reading before the slower stream had arrived.

**Fix:** While another stream is connected, only a tenth of a window without readings is a gap. The watermark is W37's
fix.

**Tests:**

- `tests/gateway/test_c37118.py::test_a_reconnection_is_a_gap_unless_another_device_bridged_it`
- `tests/gateway/test_concentrators.py::test_a_faster_concentrator_does_not_seal_an_instant_that_only_a_slower_one_has`
