# L64: a move of both replicas leaves one copy of the state

**Found by:** An independent model tester of the core.

**Symptom:** An update changed `allowed` so that neither replica could stay. The new primary crashed 0.3 s later and the baseline
was lost, although the workers of both former replicas were running.

**Cause:** An operator has one learner, so the new standby starts empty. The former replicas offered their logs, the primary
declined at once because it had one, and they deleted them. An accepted log was deleted just as early.

**Fix:** A holder repeats its offer until it is declined, and a primary declines only once its standby has acknowledged its log. A
standby that never got a log shows that its term had no durable result, so it passes its earlier fence to a new primary.

**Test:** `tests/simulation/test_state_resumption.py::test_the_former_replicas_keep_their_logs_until_the_new_standby_has_the_state`.
The finder's script passes on real processes.

**Cost:** A retained log takes memory until the transfer ends, and a stopping worker waits up to 1.5 s longer for that. The
provisional windows since the move are lost in such a crash.
