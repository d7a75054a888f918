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

## Both successors are lost too

If the substitute's replicas crashed, or were cut off before they learned of their assignment, the returning logs were two terms
old and were declined. The successors might have received the state and extended it. But the holders know whether they sent it.

Each log now records the workers that it came from or was sent to, and an offer names them. Once all of those have offered their
logs in the receiver's term, nobody else has the state, and the latest of them is resumed. `Epoch.first_terms` keeps out the logs of
an undeployed pipeline. Both are new fields, which 0.2.2 ignores; with such a holder or placer, the old rule applies.

A log was also declined, and so deleted, while a substitute ran whose fence a later offer would lower. No offer is declined now
until the state is final.

**Tests:**

- `test_a_state_is_resumed_after_the_replicas_of_its_substitute_have_crashed_too`
- `test_a_state_is_resumed_after_successors_that_never_learned_of_their_assignment`
- `test_the_only_surviving_log_is_kept_until_the_replicas_of_its_substitute_return`
- Against stale logs: `test_the_logs_of_both_replicas_are_not_resumed_if_one_was_sent_to_a_later_term` and
  `test_the_state_of_an_undeployed_pipeline_does_not_replace_a_later_deployment_s_substitute`

In 300 simulated sequences of 2 to 8 cuts, crashes and heals of the current replicas, no state lost a durable window without a restart.

**Cost:** 8 bytes per operator in an epoch before compression, unless all are aggregates. A useless log stays in memory, and is
offered once a second, for up to 300 windows.

## One holder and both successors are lost

The crashed holder may have sent the state to the successors, and no survivor knew. The epoch now records the in-sync replicas, which replaced
the lineage above; see [in-sync-replicas.md](../in-sync-replicas.md).

**Tests:** `test_a_state_is_resumed_after_one_holder_and_both_successors_have_crashed`,
`test_a_resumed_state_has_no_durable_result_until_an_epoch_records_its_replicas`

## Still open

It needs more than the loss of one failure domain, results report `restarted`, and it has an expected failure.

- **The holders return after 300 windows** (`test_a_state_is_resumed_after_its_substitute_has_become_final`). By then there are two
  states, each with windows that the other lacks. They are opaque, so only a replay of all the substitute's inputs could merge
  them, and those have no bound. So one of the two is lost whatever the limit. With the limit removed, the simulator
  resumed the old state after a cut of 320 s, but without 310 of those windows, and 320 results were provisional. After a real loss
  they would stay so until every worker is back. The limit was kept, since a classifier gains more from the recent windows.
