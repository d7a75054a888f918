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

**Cost:** After both replicas have really crashed, results are provisional until every worker is back, for at most 300 windows.
The first of them wait for an offer; see L56.

## A holder that missed a term

A standby that was cut off just as it was promoted offered a log of the term before, which was declined. But no result of a term is
durable unless both of its replicas have the state, so that log lacked nothing. The epoch now names the incarnation and start of
the previous term's replicas, and any log from those assignments counts. A substitute passes the names to its standby. Both are new
fields, which 0.2.1 ignores; the epoch grows by 32 bytes per operator before compression, unless all are aggregates.

**Test:** `test_a_state_is_resumed_from_a_standby_that_never_learned_of_its_promotion`

## Still open

Both cases need more than the loss of one failure domain, results report `restarted`, and each has an expected failure.

- **The holders return after the substitute has become final** (`test_a_state_is_resumed_after_its_substitute_has_become_final`).
  A worker that is cut off looks like one that is destroyed. So the substitute must become final at some time, or results stay
  provisional for good after a real loss. From then on there are two states with durable results. They are opaque, so only a replay
  of all the substitute's inputs could merge them, and those have no bound. Any limit other than 300 windows only moves the case.
- **Both successors are lost too** (`test_a_state_is_resumed_after_the_replicas_of_its_substitute_have_crashed_too`). They may have
  received the state and extended it, and nothing that survives their crash says whether they did. Resuming the older log would
  drop windows from a state without reporting a restart. If the successors were only cut off and return without a log, they could
  say so. That needs the replicas of every earlier term in the epoch, and was not built.
