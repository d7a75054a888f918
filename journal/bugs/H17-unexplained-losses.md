# H17: unexplained losses

**Found by:** The project's own runs.

**Symptom:** Several repairs lost 0.5 to 12.4 coverage-seconds, and a sudden overload emptied up to four windows. Most were on
saturated test machines; see placer-tuning.md and gateway-redundancy.md. Their logs are gone, so no cause below is proved for them.

**Causes that reproduce.** Saturation makes processes stall, and two mechanisms turned a stall into a slow repair.

- A worker that had stalled once kept a timeout of up to 0.7 s for minutes, even when its whole domain fell silent. On 30 real
  workers, the root's worker was paused for 0.4 s and its domain was partitioned 3 s later. Three of four repairs took two epochs
  and 0.8 to 0.9 s, and one lost 1.0 coverage-seconds.
- Stalling placers prolonged their own waits; see R3.

**Fix:** A worker that is silent past the fleet's timeout has failed if its cluster or domain has a failed member and no answering
one. The same four repairs then took 0.2 to 0.3 s and lost nothing. In both runs, one repair was followed by the join and removal of
a partitioned worker that had been waiting for readmission, without loss.

**Test:** `tests/simulation/test_evacuation.py::test_an_earlier_stall_of_one_worker_does_not_delay_the_failover_of_its_domain`

**Not reproduced:** Four partitions of the root's domain, 2.6 and 3.9 s after another domain's heal, were each repaired in 0.1 s
without loss. They used the testbed's proxies, which have no TCP backoff. The overload did not recur since producers reduce their
readings: in one run of `saturation --scales 25 40 60 --seed 302`, all 22 windows at each rate had an on-time result. The 12.4 at a
load average of 135 was not rerun.

## A hang after a stall

A review found that the test above had been changed to wait 5 s instead of 3 s after the stall. At 3 s, the failover took 0.27 s.

**Cause:** The stalled worker's late reply raised the whole fleet's timeout to 350 ms, which took 5 s to decay. Separately, that
worker's own timeout rose to 0.7 s for minutes, whatever the deadline, so its later hang cost a window.

**Fix:** One stall of one cluster no longer raises the fleet's timeout; a second timeout within 10 s does. A worker's own timeout is
limited to 80% of its operators' shortest deadline, less 0.3 s for the repair. If it then times out again within its own unlimited
timeout, the limit is lifted, or it would be removed at each stall (H47). In the simulator, with a deadline of 500 ms, a hang of the
root's worker after every worker had stalled once lost coverage in 7 of 10 runs before, and in none after.

**Tests:**

- The test above, with its wait of 3 s
- `tests/simulation/test_open_failover_bugs.py::test_the_silent_failure_of_one_worker_loses_no_window_with_a_deadline_of_500_ms`
- `tests/placer/liveness/test_detector.py::test_only_a_repeated_or_shared_stall_raises_the_timeout_of_the_fleet`
- `tests/placer/liveness/test_detector.py::test_a_worker_that_keeps_stalling_fails_only_twice_despite_a_short_deadline`

**Cost:** With a deadline under 1.25 s, a worker that keeps stalling can be removed twice instead of once.

A rerun of `redundant_gateways --seed 2` on crowded cores lost coverage for another reason, which is H111.

## A hang after repeated stalls

**Cause:** The lifted limit lasted for minutes.

**Fix:** A timeout exceeds what the deadline permits only for 10 s, or two windows, after two stalls anywhere in the fleet. See
[detection.md](../detection.md). The 500 ms test now passes after two stalls of each worker. The detector's two tests above became
`test_only_a_repeated_stall_raises_the_timeout_of_the_fleet`, and one with stalls 1 s, 4.4 s and one 20 s window apart.

**Cost:** With 1 s windows and a short deadline, a worker that stalls every 20 s is removed at each stall. That history cannot be told from
the 500 ms test's, and the removal saves the window.

**Periodic stalls:** The two histories differ in one respect: a timed job's third stall is due one period after its second. A worker's timeout now
outlasts its last stall only around that time, for any period. So such a worker is removed twice, and one whose stalls are irregular and over 10 s apart
still each time. The detector's test has periods of 20 and 150 s.

**What remains:** A single worker or cluster that hangs within 10 s of repeated stalls, within 0.6 s of an epoch, or while it is busy still
costs a window if the deadline is short. Until the timeout, that hang and the next stall look the same. A large domain is not affected.
