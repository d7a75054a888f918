# H23: Placer count change

**Found by:** An independent model tester of the control plane.

**Symptom:** The documented change from one placer to three lost 10 to 13 windows.

**Cause:** It was a restore, which restarted every worker while no placer could commit.

**Fix:** `placers apply` replaces that procedure. The reproduction was ported to it, with a roll-out added, and lost none of 23 windows, and none of 74 with the steps of 0.2.2. The port cannot run on 2e1f414. A restore onto other addresses still interrupts the output.

**Tests:**

- `tests/deployment/test_placer_changes.py::test_single_placer_moves_and_gets_peers`
