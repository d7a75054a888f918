# L60: a promoted learner overwrites the standby

**Found by:** An independent model tester of the core.

**Symptom:** The primary crashed during a drain, before the learner had the state. The repair promoted the learner, because the
standby's cluster lacked the capacity. The classifier restarted, and the standby's good copy was replaced by the empty state.

**Cause:** A primary awaited the standby's log only if its own assignment began with the term. A learner's begins earlier, with or
without a log. The standby's assignment continued, so it retained and offered nothing.

**Fix:** Whether a primary has a log is now decided by the primary, not inferred from the epoch.

- Every standby from an earlier term offers its stream, and a primary without a log waits for it.
- That wait ends after 3 s, so a cut link had the same effect. A standby now retains and offers a log that a substitute displaces,
  and a substitute does not become final by time before the standby has received it.
- A learner's acknowledgements are needed only once it is synchronized in the current term. A promoted learner that missed the last
  term overwrote the standby with its older log. It now discards that log.

**Tests:** In `tests/simulation/test_state_resumption.py`. The finder's script passes on real processes.

- `test_a_promoted_learner_without_the_state_does_not_overwrite_the_standby`
- `test_a_promoted_learner_does_not_overwrite_the_windows_of_a_term_that_it_has_missed`

**Cost:** One more small record in a term whose standby held a replica before. A primary without a log waits 3 s for a standby of
0.2.1, which does not send it.
