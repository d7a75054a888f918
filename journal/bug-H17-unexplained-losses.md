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

**Still open:** If a recently stalled worker falls silent alone, or all of a group had stalled, the repair takes 0.6 to 0.85 s in the
simulator, which can cost a window with a short deadline. Until the timeout, that failure looks like the next stall, and a shorter
timeout removes a worker that stalls in every window each time (H47). `max_probe_timeout_s` sets the balance.
`tests/simulation/test_open_failover_bugs.py::test_the_silent_failure_of_one_worker_loses_no_window_with_a_deadline_of_500_ms` shows it.
