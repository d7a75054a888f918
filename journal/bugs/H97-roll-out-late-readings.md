# H97: `roll_out` stopped the only gateway that held open windows

**Found by:** An independent model tester of the operator's tools.

**Symptom:** With two redundant gateways, a deadline of 15 s, and readings or an allowed lateness of 10 s, a roll-out lost about four
windows in 3 of 3 runs.

**Cause:** The pause between gateways ([R38](R38-roll-out-gateway-step.md)) counted only `window_ms`. The windows that the first
gateway missed were still open in the second when it stopped.

**Fix:** `wait --windows` adds each pipeline's deadline, after which no window is open.

**Test:** `tests/deployment/test_guide.py::test_wait_outlasts_the_windows_and_the_deadline_of_each_pipeline`

**Cost:** Each gateway adds one deadline to a roll-out.
