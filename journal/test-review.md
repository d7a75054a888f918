# Review of the fault tests

## Problem

Five tests were changed after they failed, and most changes were approved by the runtime's author. This review, by a
model that wrote neither the system nor the changes, asks whether each original was wrong and whether its replacement
is as strict. It then compares the tests with the list of required faults.

## Tests that were changed after a failure

| Test | Was the original wrong? | Was the replacement as strict? | Now |
|---|---|---|---|
| `root_domain` | Yes: it required a repair from a fault that a rebalance could make miss. | No. It avoided the rebalance, so no scenario failed a domain at that moment. | The original timeline is back as `domain_during_rebalance`. It requires the domain's removal within 3 s, wherever the root is. |
| `full_size_solve` | In part. A stalled placer answers "no leader" without an election. | No. It ignored log entries without a leader, so a leader that resigned and elected itself passed. That had happened. | No placer may log any leader change. Neither version checked that the solve and the rebalance were committed; now it does. |
| Checker's 10 s limit | For three of the four reports | No, for all four | See below |
| Simulated producer stops while undeployed | Yes: `Producer.send` raises then. | Yes. The readings are recorded as refused, and every statistic is still compared. | Unchanged |
| Simulated restore only if a worker holds the head | Yes: nobody can know of an epoch that was never acknowledged or distributed. | Almost. It also skips a head that only a client knows, and a skipped restore counts as a fault. | That restore runs, skipped ones are not counted, and some restores have no reachable worker |
| Slow disks | Yes: with the timeout extension disabled, a leader lasted in 1 of 5 runs. | No. The pauses alone cause no extension (60 s with fast disks), but nothing required commits with slow disks and no pauses. | A second test requires 40 commits in 60 s. Without the extension it failed in the other 4 runs. |

The simulation's monitor also changed when sibling leaves began to share a partial. It is as strict: a leaf's sources
must still have been sent by that worker, in that epoch and window.

### The 10 s limit

Each exemption removed a false report by discarding evidence. Every history in the second column passed the checker,
and is now a test that must be reported.

| Exemption | A late commit that passed | Rule now |
|---|---|---|
| The subscriber is cut off | Detected at 3 s, created at 20 s. A cut of 0.1 s also restarted the limit from the injection. | That time counts up to the epoch's own creation time |
| A placer lost its disk | It votes again after 4 s, two others crash, and no repair ever comes | It counts from when it reports ready, or after 10 s |
| A clock is shifted | 11 s from detection. A worker's clock sufficed, and `reset worker:all` never ended a shift of `root:machine`. | Creation minus detection, in which an offset cancels; after a jump, from the jump |
| Each period with a majority has its own 10 s | 7 s, an outage, and 7 s more. The sum from detection did not catch it, because a new majority detects again. | The periods add up, as they first did |

The last report was not false: it showed the 5 s start-up grace period adding up over restarts. The saved histories of
the 1,083-fault campaign now give two reports in 20 runs, 13.5 s (seed 9) and 10.6 s (seed 11) from the injection. Both
span placer restarts and include the processes' start-up time. From detection, which is what the promise states, the
maximum is 4.9 s.

## Gaps in the required faults

| Requirement | What existed | Added on real processes, under load |
|---|---|---|
| Two of five placers crash at each step of a commit | Simulation only | Breakpoints at five steps |
| A stalled leader commits nothing (etcd 15247) | A pause 80 ms after a fault, with no proof that it had decided anything | It stops just before its swap, which must then be refused |
| A full disk, a slow disk | etcd alone | A repair and a change with either |
| A majority returns with old or empty disks | Nothing with workers | Four scenarios |
| Regression tests | None for paused sidecars, or for the error without a majority | Both |

The other rows of the peers' faults, and the removal of each of the five safeguards, have a test that asserts the stated
behaviour. `all_placers_crash` uses SIGKILL, which keeps the page cache; only the runs on separate machines drop
unsynced writes.

## Bugs that the added tests found

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `old_disks_without_workers` | Two different epochs 4, and an acknowledged drain lost | Placers that had heard no worker removed them all, from the old epoch | No commit until a worker has reported its epoch. That alone still lost the drain: the removal was committed 0.1 s after the first report, before the adoption. So none while the placer is behind, either. |
| `majority_rolled_back` | `/healthz` was ready with epoch 3 after epoch 4 | It reported the store's epoch at once | Epoch 0 and not ready until it has caught up with the workers |
| Restore with restarted workers | Once, a late result. The first result took 483 to 915 ms in three runs, and the next one about 130 ms. | `wait` returned while the epoch named only dead processes, and the 3 s delay for mass failures applied to their replacement | The previous fix, and that delay ignores workers whose replacements are waiting |
| `inbound_partition` | 3.0 coverage-seconds lost after a fix that passed in the simulation | See [fault-tests.md](fault-tests.md) | |
| `partition_without_majority` | A healed worker was quarantined, also after a fix that passed in the simulation | See [fault-tests.md](fault-tests.md) | |

The second row had been seen as a report of `loadgen --check` after a restore, and taken for a false one. It was true: a
placer with an old disk answered before it had caught up. The checker has no exemption for it.

Three earlier fixes had a regression test but no journal entry:

| Bug | Test |
|---|---|
| A source that was removed for part of a window covered that window | `tests/client/test_sealer.py` |
| A producer whose caller blocked the event loop lost sealed windows | `tests/client/test_running_cluster.py` |
| On starved CPUs, a full-size update caused an election | `tests/placer/test_peer_timeout.py` |

## Wrong guesses

`crash_without_placers` first allowed 4 s from the last placer's start. On a loaded host it took 4.4 s, of which 2.6 s was
etcd's cold start and not the grace period under test. It now allows 2.5 s from the store's quorum. With a second
cluster and a simulation on the same 4 cores, the scenario still failed: 13.0 s from the restart, of which 5.6 s was
process start-up and 1.0 s followed the detection. Alone on those cores it took 5.0 s.

Two of the added tests first passed on the defective code, which only running them on it showed. In one, the testbed's
supervisor killed the sidecars itself. In the other, the partition healed 1.5 s before the majority returned, so the
link reports had expired.

## Second review

By another model that wrote neither the system nor its tests.

### Fault campaign: fails

`python -m benchmarks.fault_campaign --first-seed 1 --runs 12`, on 8 saturated cores that other jobs shared, except for seeds
9 to 12 of the first row. The load differs between the rows, so they do not isolate the effect of 9ae6d38.

| Commit | `--jobs` | Faults | Results | Violations | Worst from detection | Worst from injection |
|---|---|---|---|---|---|---|
| 83448d0 | 4 | 650 | 7,019 | 10, in seeds 1 to 5, 7 and 9 | 22.1 s | 24.9 s, never repaired |
| 9ae6d38 | 3 | 650 | 7,043 | 1, in seed 9 | 7.7 s | 13.7 s, never repaired |

Every violation is of the 10 s limit, and spans overlapping placer restarts that left etcd without a quorum. A restart costs
the process's start-up (1.5 to 8 s here), which the checker counts, and then `cold_start_timeout_ms`. The start timeout also
stops a member just before its partner starts. 9ae6d38 only postpones that: in seed 9, two members stopped at 16.2 s and the
third started at 16.4 s. A separate run of seeds 2, 7 and 9 at that commit also failed in seed 9 alone (13.6 s).

The campaign's `max_injection_to_commit_seconds` omitted faults that were reversed before a repair. It printed 11.0 and 9.6 s.
It is now the checker's own figure: the second row's saved histories give 13.7 s, and seeds 8 to 10 and 12 change.

### Resuming an etcd member (3cc82c8): sound within one history

A comparison with Raft and etcd 3.4.23 found no interleaving in which the barrier loses a write, even with a rolled-back disk.
`store_faults --seed 23` at 83448d0 had 263 member faults and lost none of 1,538 acknowledged writes; the slowest first commit
took 1.34 s. Three defects arise once a second history exists. Each was reproduced on real etcd, at 83448d0 and on the release.

| Interleaving | Result |
|---|---|
| Members 0 and 1 are paused, 2 is rolled back, 2 to 4 cold-start and commit, and 0 and 1 continue | Five voters gave two different linearizable reads. With 9ae6d38 the fork was present after 3 s and gone after 13 s. |
| 2 to 4 are emptied and bootstrapped while 0 and 1 are absent, and acknowledge a write. Then all five cold-start. | The abandoned history has the same cluster ID and a higher term. Its snapshot **erases the write**, although all three disks that stored it are intact. |
| 0 to 2 cold-start without a client write, 2 is rolled back, and 2 to 4 commit. Then all five cold-start. | Members with conflicting logs are selected, and no read succeeded in 28 s |

9ae6d38 does not address the last two.

### `crash_without_placers`: the change is accepted

With its limit of 2.5 s from the quorum, the test failed 3 of 3 runs on the release (3.0 to 3.6 s) and passed 2 of 2 at 83448d0
(1.3 and 1.4 s). The grace period runs from the placer's start, so a cold start that is 0.5 to 1.1 s slower would hide the defect.

## The slow-disk test's final read

`..._extends_its_election_timeout` failed once: its single 5 s read of the acknowledged keys found no member serving, after all
three had extended their timeouts, which restarts them on 250 ms disks. It then passed 10 of 10 runs, as did the release. That read
now has 30 s. A second model's review found the original wrong, because a restart may cost time, and proposed retrying the read
until a deadline. It rejected a first attempt, waiting for three voters, because a member that has yet to restart is a voter too.
The writes' timeout and the durability assertion are unchanged. A 5 s read during those restarts is no longer required.

## Third review

By a model that wrote neither the system nor these changes. A mutant is a defect inserted into a copy of the source.

| Changed test | Was the original wrong? | Mutant | Caught? |
|---|---|---|---|
| Rejoin over Unix sockets | Yes: an intact disk no longer rejoins | The learner gets a wrong URL | Yes |
| Two members rejoin together | Likewise | Promotion before removal, so six voters | Yes |
| A member missed every change of identity | Likewise | A cold start excludes a lagging log | Yes |
| A member dies as a learner | Likewise | Another member's learner is never removed | **No.** Member 4 is intact, so it resumes and waits for no learner. With an empty disk it is caught. |
| Rolling restart | Yes: intact disks keep their identity | No member resumes | Yes |
| | | A copied disk resumes | **No**, it ends with a new identity anyway. A test that changes the leader before the restart catches it. |
| Every sidecar port answers 401 | Yes: there are three ports now | The compiler checks no token | Yes |
| A placer has four processes | Yes: the compiler may be running | A sidecar's restart leaks a process | **No.** Now the exact set of processes is required. |
| No status from a restored epoch | Yes: the placers supersede the workers' epoch | Either half of `is_catching_up` is removed | Yes |
| | | The handler lacks its guard; followers never answer | **No**, neither. Now the test calls the handler, and requires the exact epoch from every placer. |
| Simulated `change_inventory` | Yes: seed 2 drew an unchanged inventory, so it had 3 epochs and no fault | | Stricter. The seeds and assertions are the same, and seed 2 now has 5 epochs and loses nothing. |
| Only a small checkpoint is transferred again | Its method was split in two | Every checkpoint is repeated; none is; transfers are 1 s late | Yes, the last by the added tests |

### The whole suite on two cores

`taskset -c 20-21 scripts/test` in a fresh clone of 64fc93b passed all 1,324 tests at the first attempt, in 38 minutes.

A restricted `PATH` cannot show a missing library. So the scripts also ran without root in a minimal Debian 12 from `debootstrap`,
with only Python, its `venv` module and CA certificates added. The demo passed, and four tests failed, for three reasons:

| Failure | Fix |
|---|---|
| Playwright's Node.js needs `libatomic` | It is unpacked into `.tools` |
| Chromium aborts without a font | A fontconfig file names the unpacked fonts |
| `systemd-analyze` cannot create `/run/systemd` | The user scope, if that directory is absent. It still refuses a wrong key, value or executable. |

With these fixes and an empty `.tools`, all 1,329 tests passed there on two cores, in 35 minutes. conda-forge's `prometheus` has no
`promtool`, so that fallback could not work and was removed.

## A late swap across a simulated restore

The simulated store could apply a timed-out request after a restore, to the restored data (seed 61185). A real restore starts new
etcd processes, which the request of a stopped placer cannot reach. A model that wrote neither the system nor the simulator found
the original wrong and proposed the replacement in c484219: only a late request that crosses a restore is dropped, and no random
draw changes. The simulator therefore does not model a rolled-back disk that holds an uncommitted entry.

## Review of the test changes for prefixes and fusion

By a model that wrote neither the system nor these changes, at f888207.

| Change | Verdict | Evidence |
|---|---|---|
| The checker counts cut placer links (f82ed06) | The original was wrong: it required a commit without a majority. The new rule is that of `Election.has_majority`. | Tests catch three more lenient or wrong variants: the least connected placer decides; a data partition cuts a link; only a two-way cut counts |
| The startup safeguard test patches `StartupGuard.permits_repairs` | The same safeguard, without its alias | It reports the reused epoch number |
| A draining leaf group is trimmed instead of removed | The behaviour changed; the capacity bound did not. The test now requires the exact members. | Four of four mutants of `limit_draining` are caught |
| `prefix_phase` in the simulation | It is the last draw, so every seed keeps its faults. Two fifths of the schedules still send whole source-windows. | See below |

| Safeguard removed | Reported by the simulation |
|---|---|
| A prefix counts as sealed | Random schedule 1 |
| A suffix is accepted without a prefix | Random schedule 20 |
| `prefix_id` is ignored | 300 random schedules showed no double count: at phases 0.3 and 0.92, redundant producers nearly always split at the same reading. Its test uses phase 0.49, just before a reading, where schedule 2 reports a missing reading. |

## The soak's limit on etcd memory

A model that wrote neither the system nor the soak found the original wrong. While a member rejoins, the others hold 8 to 10 MB
more for under 10 s, which equals the tolerance. Samples are 10 s apart, so two samplers gave opposite verdicts on one run.

| Rule, each with the limit of 10% plus 4 MB | Smallest leak that fails in three runs (MB/min) | Verdict |
|---|---|---|
| Sampled peaks (the original) | 0.50, 0 (a false failure), 0.89 | Depends on the sampling phase |
| A rise of up to 10 MB in one sample is discounted | 0.49, 0.59, 0.82 | Rejected: it ignores real memory, by a constant fitted to the failure |
| True peaks, modelled with a rejoin in each third | 0.67, 0.53, 0.41 | Insufficient alone: an early rejoin raises the limit |
| True peaks, and also the median of each third | Not measured; at most that of true peaks | Accepted |

The memory between rejoins rose by about 0.4 MB/min in the two 30-minute runs, so none of these rules shows a plateau.

## The soak's limit on a worker's descriptors

Reviewed by a model that wrote neither the system nor [the replacement](descriptors.md). The original was wrong: it failed a
worker for links that its epoch requires. One had peaks of 41, 32 and 64 descriptors, of which 28, 25 and 29 were other ones.

| Injected leak | Original | Replacement |
|---|---|---|
| One descriptor per epoch, in a real 9-minute soak | 26 of 48 workers fail | 47, and the mean |
| Unused links stay open from 400 s on, in the same soak | 33 of 48 | 48, and the mean |
| Added to one worker's recorded samples: the smallest ramp that fails (median, worst) | 109, 151 | 73, 90 |
| The same, as a step in the last third | 32, 55 | 21, 35 |

The last two rows are from 161 samples of seed 42. On 31 samples of the previous release, whose clients' links add noise, the
medians were 47 against 59 for the ramp, and 21 against 18 for the step.

As first proposed, the rule ignored any growth of the required links, although the original had found such a defect: the epoch
without workers put 12 workers over the limit. It was accepted once a run also fails if more than a tenth of the workers exceed the
original limit. That share was chosen before the final runs. Required links that grow on fewer workers no longer fail a run.
