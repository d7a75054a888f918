# The reproduction scripts of fixed bugs on 0.3.0

## Problem

A rewrite is how fixed bugs return. The 177 scripts that reproduce the bugs of 2e1f414 on real processes are kept outside the repository, and passed at 0.2.3. A
model that wrote none of the system ran them at 61353f0, and a second one read the ports.

## Result

No bug had returned. 166 scripts passed unchanged, and 11 passed as ports.

| Bug, script | Unchanged, it ends with | The port |
|---|---|---|
| W1, `watermark_after_gateway_restart` | No result | Adds `?redundant=true`, the upgrade step for a sender that posts everything to two gateways |
| W22, `restart_truncates_one_metric` | No result | The same |
| W25, `slow_gateway_clock_truncates_windows` | The second gateway refuses its copy as `late` | The same |
| H42, `stream_without_placer_stays_empty` | No result once the placer and the owning gateway are down | The same |
| L20, `incomplete_copy_blocks_complete_copy` | The second producer's readings are `late` | Opens both producers with `redundant=True` |
| W29, `completeness_of_earlier_version` | No result: its second source is first claimed while the gateway is cut off from the placers | Sends that source once before the partition |
| R15, `long_deadline_extends_classifier_warmup` | 34 windows are `warming_up`; all three steps are found | Sets `warmup_windows: 10`, the upgrade step |
| W48, `overlapping_inputs_hide_anomaly` | Its steps fall in the longer warm-up | The same |
| W15, `maintenance_counted_as_failure` | The command refuses a horizon of 24 h on a history of seconds (W126) | Uses the horizon of its second call, 3.6 s, from the start |
| R16, `standby_shares_primary_domain` | `standby_budget` is refused | Adds ten classifiers, which have standbys by default, and crashes the cluster with the most of them. Both conditions are unchanged |
| H45, `replay_on_slow_uplink_evicts_workers` | The 6 Mbit/s uplink is saturated before the drain | 11.3 Mbit/s. The script shapes loopback, where frames are [no longer compressed](bugs/H45-slow-uplink.md). It sent 8.0 Mbit/s with the replay; the script states 3.4 without one for 0.2.3 |

None of the 11 ended with a covered window that lacked readings. The ports were not run on the versions that had the bugs, so only reading shows that they keep
their triggers. The same holds for a script that passes unchanged, whose trigger may have lost its meaning with the mechanism.

## Failures on saturated cores

Ten of the 166 failed first, while five scripts and a promise check shared three cores or the machine's load average was about 100. Each passed its next run, with at most three scripts on those cores.

| Scripts | First run |
|---|---|
| W3, W4 | The gateway was still compiling its kernels after 40 s |
| V1, W23, H28, H39 | No result, or a late sender, before the verdict |
| H7, both scripts | The repair took 1.3 and 1.4 s, which cost one window (H17) |
| H30 | The client was 4.9 s behind its schedule, which includes opening the producer |
| H44, `unanswered_dns_name_blocks_all_links` | Intermittent loss, which began 14 s after the repair and went on after every name resolved |

## A second run, on 0334b70

The first 74 scripts of the areas `coverage` and `gateway` ran again, five at a time on three cores, and 70 passed. The other four (W1, W12, H30, H39) passed on feba006,
three at a time. The other scripts were not repeated: a run at the lowest priority on a saturated machine was stopped, after 6 of its first 17 had failed on timeouts or a sender 23 s behind.

**H39's failure is an open lead.** A client whose readings were at most 0.22 s old got 503 for the last 15 s, long after the script's overload. The gateway had little load, but waited for a core.
The client's second pipeline has readings that are 15 s old, and the overload controller averages the lag over all pipelines. That this keeps a suspended client out is a guess.

## Scripts of 0.2.3's open bugs

Their owners ran these. The one port that was submitted for review, H111's, only adds `?redundant=true`. It passed once, at about 50% of a core instead of the 70% of its trigger.
