# L69: an older state replaces a final substitute

**Found by:** An independent model tester of the fix for L36, which caused it (6a285de). No release had it.

**Symptom:** Both replicas were cut off until their substitute was final, and then that one's replicas were cut off. The first pair
returned first, and its state was resumed with `restarted` false. The durable logs of the second pair were then deleted.

**Cause:** The receiver inferred from the offered log's last window that no substitute could be final. But a primary that is cut off
with a gateway keeps extending its log, and a substitute is final after 3 s once the absent workers leave the inventory.

**Fix:** An offer names the last epoch in which its holder had its role. The receiver must have activated every epoch since. The log
counts only if the next of them is under 300 windows old, and each one before the current term lacked a worker.

**Test:** `tests/simulation/test_state_resumption.py::test_an_older_state_does_not_replace_a_final_substitute_whose_replicas_are_cut_off`

**Cost:** A primary that has skipped one of those epochs, or has seen over 255, resumes only the last term's logs, as 0.2.2 does.
