# L58: an update of the sources drops the newest windows of a shed or offered state

**Found by:** An independent model tester of the core.

**Symptom:** A source was added while a classifier was shed. On its return the windows since the last snapshot were gone. Results
reported `restarted` and a new `start_ms`, although the old snapshot was still in use.

**Cause:** Only an instance of the previous definition can read those windows' inputs, and the new primary had never seen that
definition. It dropped the inputs, kept the snapshot and relabelled the state as new.

**Fix:** A stream carries the definitions that its log and open windows need and that the receiver lacks, in a trailing field that
0.2.1 ignores. The new primary runs the previous version until it has taken a snapshot, as in any update. If that version fails four
times or is unknown, the state really restarts, so `result.state` is true.

**Tests:** In `tests/simulation/test_state_resumption.py`. The finder's script passes on real processes.

- `test_the_newest_windows_of_a_shed_state_survive_an_update_of_the_sources`
- `test_the_newest_windows_of_an_offered_log_survive_an_update_of_the_sources`

**Cost:** The operator loads twice. The version is unknown if the holder runs 0.2.1 or the definitions exceed 62 MiB, and then the
snapshot is lost too.
