# R19: tests that the unreleased work had weakened

**Found.** By a review of that work's own report.

**Fixed.** Every process test had moved to tmpfs, where a sync costs nothing. `scripts/test` now runs the store's tests,
the lost and impaired disks and the released data on a disk, through the `durability` marker.

**The paused etcd.** `resume_processes` again fails if a supervisor has replaced the paused process. Both tests that use it
passed 12 runs on etcd 3.4, and two each on 3.5, 3.6 and 3.7. The earlier replacement did not recur, so its cause is unconfirmed.
By the code, a supervisor replaces its etcd if it hears another generation for 0.3 s, and the harness now withholds all reports
from a paused member.

**The crashed members.** The original assertion required their own peer URLs, which only a running member restores. Here it failed
in two of two runs. The paused member's URL had been replaced by the join, so the three survivors had no quorum for 5 s and
founded a generation, which lists absent members under unused URLs. The test again checks the members before the crashed two
restart: five voters, each with its own URL or, if it is crashed, its unused one. That passed 16 runs.
