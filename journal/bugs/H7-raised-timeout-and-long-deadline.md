# H7: raised timeout and long deadline

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Brief pauses elsewhere delayed the next failover, and a one-hour deadline turned a crash into 40 epochs.

**Cause:** Each late reply raised the fleet's probe timeout, and each epoch recomputed thousands of windows at once.

**Fix:** Only the median raises the timeout's bound, and work on old windows is paced. See evacuation.md.

**Tests:**

- `tests/simulation/test_evacuation.py::test_pauses_elsewhere_do_not_delay_a_failover`
- `tests/worker/test_long_deadlines.py::test_a_new_epoch_recomputes_old_windows_at_a_limited_rate_and_the_newest_first`

**Reruns:** `failover_after_unrelated_stalls` failed once on d46e064, with five clusters on six cores: the repair took 0.8 s and
lost 0.88 coverage-seconds. Three later runs on 16 shared cores took 0.1 s and lost nothing. A brief stall of one worker in the root's domain reproduces that repair
and loss. H17 has the fix.
