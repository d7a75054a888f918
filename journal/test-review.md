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

## Failures of other systems

| Seen in | Requirement | Scenario |
|---|---|---|
| etcd 15247 | A leader that stalls past an election commits nothing that it decided earlier | `paused_leader`, `test_commit_steps.py` |
| Storm 5825 | With only heartbeats cut, output continues and moves are bounded | `heartbeats_cut` |
| Storm 7858 | A leader's crash moves no operator | `leader_crash` |
| Storm 5218 | With every placer down, the last epoch keeps producing | `all_placers_crash` |
| Nomad 14869 | One placer that hears no worker removes none | `placer_cut_from_workers` |
| Nomad 6212 | A replaced cluster that resumes changes no result | `replaced_cluster_resumes` |
| Nomad 3595 | A flapping cluster causes a bounded number of epochs | `flapping_cluster` |
| Patroni 3194 | No status shows a deposed leader | `crash_and_partition` |
| Kubernetes 47965 | Expected loss returns to its earlier level after a heal | `domain_returns` |
| Dask 6324 | A full-size solve causes no election and no false detection | `full_size_solve` |
| Ray 27710 | False detections on saturated CPUs do not cascade | `saturated_cpus` |
| Beam 40176 | A source that is silent from the start is omitted, and results are on time | `no_faults` |
| Kafka KIP-1334 | A reading dated 2099 is refused alone, is counted and seals nothing | `no_faults` |

## Review after protocol 2

A model that wrote none of the changes compared `c0219ce` with `2e1f414`, without running tests. Paths are relative to `tests/`.

**Looser without justification**

| Location | Loss | Correction |
|---|---|---|
| `store/test_rejoin.py` | The corrupt-member test is gone; nothing tests replica replacement, although `docs/guarantees.md:154` claims coverage. | In `store/test_rollback.py`, crash all placers, corrupt one `store.sqlite`, restart, and require readiness and every acknowledged change. |
| `store/cluster.py:254` | `Writer` pipelines acknowledgements so that the slow-disk test passes. | After `announce_commit()`, wait until a majority has saved `number` or the generation changes. |
| `simulation/link_faults.py:10` | After seed 3104 failed, partial partitions and packet loss exclude a single placer. | Delete `excluded`. |
| `simulation/administrator.py:60` | After seed 10735 failed, no duplicate crosses a restore. | Use `if process:`; exempt only the documented reapplication, in the checker. |
| `simulation/test_evacuation.py:29` | The six-epoch limit ignores adjustments and preparations. | Omit only `REBALANCE`. |
| `../benchmarks/fault_campaign.py:214` | Previously failing seeds changed: 9 has a gateway instead of two producers; 9 and 225 have additional faults. | Add an option without gateways or additional faults; run both seeds. |
| `simulation/faults.py:102` | Long slowdowns are never abrupt. | `step_count = self._random.choice((1, 1 + int(duration)))` |
| `store/test_rejoin.py:59` | The final membership assertion is gone. | Append `await wait_for_all_voters(cluster)` after the block. |
| `store/test_backup.py:71` | Restore silently keeps a conflicting value; that case was deleted. | Restore the case `("blobs/3", b"different")` and the refusal. |
| `gateway/test_decoding.py:187,193` | 12.5 times the input for the same 50 yields. | Restore `20_000`. |

**As strict or stricter:** existing fault scenario files (unchanged), clock jumps, the soak, the slow-disk final read (5 s again), heap trimming, fallback links, batch validation, the monitor's blob check, convergence by name, and the checker's statistics.

**Justified by changed requirements:** recovery from three empty disks; a restore overriding the workers' epoch; the checker's evidence rule; the campaign's override for destroyed disks; deleted tests of cold starts, WAL editing, prefixes, quarantine and tuning mechanisms.

**Weak tests:** a syntactic scan found none without an assertion or timeout. `test_concurrent_changes_on_three_placers_take_turns_to_prepare` passes without the wait that it targets, according to its author. `_EvidenceTracker`, which suspends the checker's repair deadline, has no unit test. The leadership transfer backoff lost its unit test, but retains a fault test.

**Not reviewed:** most client, gateway, worker, operator, transport, solver, dashboard and placer unit tests, including replacements for deleted admission and checkpoint tests; the checker's held values and standby capacity exemption; changes to tests before their first merge; each deleted store test individually.

**Afterwards.** The corrupt replica, the membership assertion, the restore's refusal, abrupt slowdowns and the count of all epochs were
restored, except that the test of a group that is punctual only while idle still omits a preparation epoch. Two corrections fail, and
are open: with a single placer in a partial partition, seed 3104 loses 1.71 coverage-seconds, and with duplicates across a restore, seed
10735 applies a drain again. The pipelined `Writer`, the campaign's seeds and the larger JSON body are unchanged.
Later edits were not reviewed: the membership assertion first restarts the crashed members, because it failed once with all five as voters, probably on
their replaced peer URLs; two tests tolerate that a paused etcd was replaced before it is resumed (the cause was not found),
and the injection test names the domain that now hosts placer 0.

## Independent promise check after protocol 2

A model that wrote none of the code recorded 5,466 results, 370 epochs and 268 acknowledged admin changes with its own recorder, through
two gateways and with stateful operators, on 8 workers under 46 crashes, pauses and partitions. Its checker flagged all six records that
were corrupted on purpose. Statistics, coverage, epochs, capacity and admin changes held, and the slowest repair took 5.9 s.

It found one loss. Placers that were cut off from every worker for 5 s committed an epoch without workers, and the following join
restarted every state. Refusing that epoch would have changed the repair deadline and the slots of restarted workers. Instead that epoch
records the running replicas ([placer-tuning.md](placer-tuning.md)), and the join keeps the replicas of the processes that return. The check was not repeated afterwards,
apart from that fault.

Fixed later, like seed 10735 (admin-requests.md): the report of a repeated request mixes the original epoch with the current `shed`, and a retry after a later change to the
same object gets HTTP 412 although it was applied. Disk loss, clock shifts, Kafka, C37.118 and TLS were not part of this check.

## Review of the test changes from 673f0db to 50b32ea

By a model that wrote neither the system nor the changes.

| Change | Verdict |
|---|---|
| The checker's rules for admin requests; duplicates across a restore; the gradual slowdown | Stricter |
| Only members count for a majority; `Writer` ignores a paused replica; a gateway's unknown sources; 673f0db; c800f09 | The originals were wrong, judged by reading. A join does replace absent members' peer URLs, and a supervisor does restart a paused etcd. |
| The pipelined `Writer` | Faithful to repairs, which await no replica. An admin change does wait, so the slow-disk test does not bound the rate of those. |
| A deployment gets 1 s instead of 0.5 s | The original was wrong: it failed at 5 of 24 phases before the change. The median did rise from 0.31 to 0.44 s. |
| An evacuation gets 15 s instead of 5 s | The original was wrong: it took 4.5 to 8.3 s before, and takes 2.8 to 9.0 s. |
| The larger JSON body | Right for 1 MiB chunks: it fails if they double. **Looser:** no decoding test fails if the fallback decoder never yields within a chunk. |
| `assert_promotions_fit` omits aggregates | **Looser** for the test of understated demands, which passes with the original. |
| A domain that is cut from the only placer | Tested again, but the expected coverage comes from the product's own epoch, so needless shedding passes. |
| Process tests in `/dev/shm` | **Looser:** syncs take no time. Set `TMPDIR` to a disk before a release. |
| The campaign's placer changes and admin requests | Additions. No option reproduces the runs of 673f0db. |

## Promise check with lost disks and shifted clocks

The same model extended the earlier independent recorder. It made 11 runs from d15d9b4 to 50b32ea, the last two at 50b32ea, with 8
workers, 3 placers, 2 gateways, 38 stateful operators and 120 readings/s. They had 124 crashes, pauses and partitions, 17 restarts
with empty or old disks, 25 clock shifts, and 40 killed or stopped child processes. The records hold 79,897 results, 1,642 epochs,
1,147 acknowledged requests and 617 answered repeats. The checker reported all ten corrupted records.

Statistics, coverage, order, capacity, acknowledged changes and repeats were right. The longest time from detection to commit was
6.6 s. One rule was corrected: an update of a pipeline that is already shed causes no shedding.

| Defect | Cause | State at 50b32ea |
|---|---|---|
| 17 states restarted after a 3 s partition of two placers and one domain's crash | Once half of the workers were heard again, the others were removed at once | Fixed in acd2e0d: healthy workers were removed after 9 of 10 heals, and now after 0 of 6 |
| One state restarted after one domain's crash, on a 90% full fleet | The crash took two epochs. The first moved a surviving primary whose standby was already dead. | Open; seen once |
| No commit for the last 18 s of a run, after two placers crashed during a deployment and returned with old disks | The survivor held an unacknowledged epoch, whose blob the new generation lacked, so the others could not catch up | Open; seen once. Results continued. |

Kafka, C37.118, TLS, restores and high rates were not part of this check.

## Two intermittent failures of the test suite

| Failure | First guess | Cause | Change |
|---|---|---|---|
| A replica's first write exceeded 5 s | Write-back after the installation. Writing 3.7 GB delayed a sync by only 39 ms. | `put_all` committed and synced each of 5,000 rows | One transaction, and a test that it is atomic |
| No commit within 10 s after a lost quorum, in 6 of 56 runs | The 5 s quorum timeout | The test's writer awaited the replica of a paused member, which no placer hears | It ignores paused members: 0 of 48. With 16 such clusters on 10 cores, 3 of 48 still exceed 10 s. |

The second one suggested a case in which real placers waited forever, which is fixed too.

The process tests now keep their files in memory where it suffices, and eight run at once. That took `.ci/run` from 28 to 34 minutes
down to 18. Syncs then take no time, except where a test delays them; `TMPDIR=/tmp scripts/test` uses the disk.

Two defects of the last promise check were fixed afterwards, each with a simulator test. A leader writes back an epoch that only its
memory holds. A repair that moves a survivor keeps the copy that is outside the failing domain. Keeping both copies, one as a learner,
would also survive a second domain's failure during the transfer, but only a standby of the primary's first term may donate its state.

A review of that repair found that it could choose a vacated worker without room, and so drop both copies. It now falls back to the other
one. Where the failed cluster shares a domain with each copy, it can still choose the dead one. The promise check then ran again at
79b72a3, which precedes that fallback: 3 runs, 13,114 results and 317 epochs, without a violation.

The quota test failed once because a supervisor restarted etcd before the test's next write was refused. It now requires the supervisor's
log of the alarm instead of that refusal. The same reviewer found the original wrong and the replacement as strict.

## Bounds that 0.2.3 relaxed

- The simulation's idle check allows a fourth epoch, only if the four are an adjustment and a rebalance with their preparations. The
  limit of 3 predates preparations, and 0.2.2 exceeds it in that way with seed 8 of the paused domain's test.
- `test_wait_times.py` runs slow operators instead of bounding a leaf's latency. It keeps the bound of 600 ms for the case that met it.

## Review of the test changes from 5ef356a to 8233c56

By a model that wrote none of them. Commits that only add tests or adapt helpers are omitted.

| Change | Verdict |
|---|---|
| 5ef356a, 61353f0 | No test changed. Each new test fails without its fix. No test covers 5ef356a's two changes to the reconciler; reading found no defect. |
| becfa65: Kafka's plaintext checks become a plugin | Both triggers are carried over. Since d6eb947, that test is skipped without a user and a network namespace, also in CI. |
| 81d7789: Kafka tests send keys | Stricter for truncation. **Looser by design** for availability: a source without a key or a rate now needs every partition. It had dropped the case of a changing key, which d6eb947 fixes and tests. |
| 4491dfd: seven expected failures of W3, W71 and W78 | **The new tests assert the former outcome,** so these are limits and no fixes. W3 and a replica's crash cannot be distinguished from a correct run. W78 and a lagging replica are trade-offs. |
| 139b69e: the simulation's monitor excuses a lease refusal | **Looser,** in every schedule. Since a7c5cfa, one domain's failure does not excuse it. |
| 254f520: 30 ms before further claims | The original depended on three leaves answering within one poll. It still requires no further epoch. |
| 1ac9872: R5's expected failure is deleted | It could not fail |
| ddfeb76: a flapping cluster need not cause an epoch | The original was wrong, since the timeout may exceed the pauses. In such a run the limits check nothing, so feba006 adds a simulation, which fails if the backoff does not grow. |
| dd0df14 | It deletes two tests with their mechanism, which had not been released |
