# R18: a rejoining placer was sometimes not ready after 7 s

**Found.** CI found it: in `test_three_empty_disks_start_no_second_epoch_log_and_recover_from_the_other_two`, the last of two returning placers had the epoch but no voting etcd member. Twenty runs under load all passed, but one log showed both placers becoming learners in the same 0.1 s, and one join failing.

**Cause.** etcd admits one learner, so a joining placer removes any other. Placers take turns by each other's reports, but two that start together can hear the voters before they hear each other. The removed learner then retried its promotion until the 5 s quorum timeout. That matches the failure, whose logs were not kept, so the link is inferred.

**Fix.** A placer announces its join and listens for 0.2 s. If it hears another, both return to waiting, where the lower index goes first. A learner that was removed anyway restarts at once. The cost is 0.2 s for a join while another placer is absent.

**Test.** `tests/store/test_concurrent_joins.py` forces the order of reports; its first test fails without the announcement. The scenario then passed in 9 of 9 runs on a disk, under load.
