# L36: isolated placer state

**Found by:** An independent model tester.

**Symptom:** A 5 s partition of the only placer's domain restarted states whose replicas ran undisturbed elsewhere.

**Cause:** The placer started the operators empty on the workers that it still heard. After the heal, the other workers discarded
logs that predated their assignment. Any removal of both replicas at once did the same.

**Fix:** A worker whose assignment ends retains the log and offers it to the current primary. The empty state is a provisional
substitute, which the offered log replaces. `Epoch.previous_terms` fences the offers: only the replicas of the last term with a
primary are known to hold the state of every durable result. Withholding the repair instead would break promise 5. The new
fields trail the old ones, and 0.2.0 ignores them and the offers. The Spin model does not include offers.

**Tests:** `tests/simulation/test_state_resumption.py`, above all `test_a_state_survives_the_isolation_of_the_placers_with_one_worker`.
The finder's script passes on real processes.

**Cost:** After both replicas have really crashed, results are provisional until every worker is back, for at most 300 windows. If
half of the workers are down, the first of them waits at least 0.25 s.

**Limits:** A substitute with over 300 windows of its own is kept. A worker that missed an earlier term of the operator cannot show
that its log is the latest, so the state restarts, and results say so.
