# H91: a single placer's growth starts before the last step that can be undone

**Found by:** An independent model tester of the fix for L51.

**Symptom:** Undoing the edit after step 2, as the manual allowed, uninstalled two of three members and left no majority.

**Cause:** The fix for L51 restarted the single placer in step 2. It is a majority by itself, so its new file started the change.

**Fix:** That restart now begins step 3, after which no change of the placers can be undone by editing. The automatic change stays,
because the procedure without `configure` relies on it. If the new placers are down, the restarted one waits for them and repairs
nothing; the manual says so.

**Test:** `tests/deployment/test_placer_changes.py::test_single_placer_moves_and_gets_peers` shows that nothing is added before that restart.
