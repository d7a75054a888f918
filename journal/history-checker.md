# The history checker

## Problem

Every result of every fault test and timed run must be checked against what was sent. One hour at full size is
7.2 billion readings and 21,600 results, each over its own set of up to 40,000 sources. The check must notice one wrong
reading, must not trust the runtime's code, and must work after a generator is killed.

## What to record

| Option | History for one hour | Cost per window | Outcome |
|---|---|---|---|
| Every reading | 173 GB (computed, 24 bytes each) | 223 ms to reduce | Kept for small applications only (`ReadingsAccepted`) |
| Five statistics per source-window | 5.8 GB (computed) | The same reduction, inside the generator | Not built |
| Readings as a function of (seed, window); record which windows were sent, and a bitmap of refusals | One record per generator and window | 55 ms to regenerate, then 223 ms | Used for a window with refusals |
| The same, with a closed form per source | The same | 1.4 ms | Chosen |

Times are CPU time on a shared AMD EPYC with a load average above 100. Checking a synthetic full-size hour takes 29 s
and 224 MB.

The closed form exists because a source's readings in a window are a linear ramp around a random mean. A constant value
per source is simpler, but then a duplicate plus an omission cancels. A ramp that is symmetric around the mean also
leaves the mean unchanged in a burst, so a burst is not an anomaly. Its weakness: two duplicates and two omissions with
equal index sums cancel in `sum`, and only `stddev` can show them. The checker's tests build their correct results from
the raw batches with numpy, so the closed form is itself compared with an independent reduction.

The record for a window is written after its last batch and before the watermark. Written later, a kill between the two
would leave a covered source without evidence. Written earlier, it could not hold the refusals.

A generator always starts in the middle of a window, sends the rest of it, and does not record it. Every run therefore
tests that a partial window is never covered.

## Epochs are never mixed: what a client can see

A reading has the same value in every epoch, so a result that mixes two epochs over disjoint sources has correct
statistics. No choice of values reveals it. Two indirect checks do: a covered source needs a path of assigned operators
in the result's epoch, and no worker on that path may have been down from a second before the window's end until a
second after the delivery. Mixing between two healthy epochs stays invisible here; the simulation, which sees every
message, is the test for that.

## The 10 s limit

`detected_ms` comes from the placer, which could meet the limit by detecting late. So the limit also applies from the
injection. The commit time is when any client first saw the epoch, which can only overstate the delay.

The first random campaign (217 faults) reported late commits in two of four runs. Both were errors in the checker's
model of "with a majority":

| Report | Cause | Change |
|---|---|---|
| 11.6 s, and coverage through down workers | The partition's target held three placers, so the subscriber was on the minority side. It could not see the commit, and did receive valid old-epoch results from its own side. | Time in which the subscriber is cut off is not judged |
| 17.0 s | Two placers were down, and a third had just restarted with an old disk. It was right not to vote. | Such a placer counts after the others have had a majority for 10 s |

The second campaign (489 faults) reported two more, which also changed the checker and not the runtime:

| Report | Cause | Change |
|---|---|---|
| 17.7 s from detection | The leader's clock had been set back 18.6 s; the commit took 0.1 s. | While a clock is shifted, only the limit from the injection applies |
| 13.2 s from injection | Four of five placers were killed and restarted 6.3 s after the fault. The repair came 7.0 s after that restart: 1.8 s of process start, then the 5 s in which a new placer waits for workers to reconnect. Detection to commit was 0.1 s. | From the injection, the limit applies to each period with a majority. From the detection it still applies to their sum. |

A later review found that each of these four changes let a late commit pass, and that the last report was true. The
present rules are in [test-review.md](test-review.md).

## A window that spans an update

An application's readings were grouped by producer and pipeline version, so such a window became two partial copies.
The correct result was reported as counting twice, and a result truncated at the update passed. A producer's readings
are now one copy, with sources and metrics matched by name.

## Classifiers

"At least 95%" cannot be a plain threshold: a perfect 4-sigma detector misses a six-sigma step in 2.3% of the windows, so
a run with 10 one-window steps would fail one time in five. The checker uses one-sided tests at 0.0001, and a step lasts
three windows; the report also counts the steps found in their first window. Classifiers that share an input raise the
same false alert, so alerts are divided by that multiplicity before the test.

"No alert caused by coverage" is decidable because the checker knows the noise that it injected: it recomputes the
deviation of exactly the covered sources, and an alert below one standard deviation has no other explanation.

## Wrong guesses

- `coverage` was first checked against the value of all sources. For a classifier that reads a third of the grid, the
  denominator is its own upstream sources.
- The campaign first played its schedule at absolute times. One 10 s wait for a leader then compressed the next faults
  to a few milliseconds each, and they still counted. It now keeps the intervals.

## A majority under partial partitions

A soak reported a repair after 11.3 s "with a majority". One placer had crashed, one was partitioned, and a third's heartbeats
were cut. The injector recorded only complete partitions, so the checker counted the third.

| Option | Verdict |
|---|---|
| Let `find_side` separate nodes under any partition | Rejected: a worker whose heartbeats are cut would count as down, although it delivers valid results |
| List such a placer in `down_placers` | Rejected: a partition with `peers` has no sides, and the choice of which placer is down could hide a majority |
| Use the placers' own `has_majority` | Rejected: a defect in the election would then excuse itself |
| Record the cut links between placers | Chosen |

A link is cut if heartbeats are dropped in either direction. A majority exists if one voting placer has links to enough
others, which need no links to each other. That is the least that the election and Raft require, so the checker is as strict
as before whenever a commit is possible. A history without the new field is judged as before.

## A majority whose commits reach no client

Campaign seed 100 reported a repair after 11.7 s at b6b0d7d. Three placers were behind one outbound partition. They heard every
worker, and their log has the repair 0.06 s after the crash, but no epoch could leave their side for 14 s. The checker took a
client's first sighting as the commit time, so the report was false: the promise is about the commit.

| Option | Verdict |
|---|---|
| Count that time as without a majority | Rejected: these placers can commit, so a late repair would pass |
| Set `is_subscriber_down` | Rejected: it also suspends the check for coverage through down workers |
| Read the placers' logs | Rejected: the checker judges only what clients receive |
| Record the placers without a path to the subscriber | Chosen |

A path may lead through a worker or other placers. While no possible leader has one, the time counts up to the epoch's own
creation time, as for a subscriber that is cut off, and again from the heal until the sighting. With those placers marked, the
longest repair in that history is 0.6 s. What no client can show is a delay between an epoch's creation and its commit, within
the partition.

The subscriber misses all but the last of those epochs, and any missed epoch used to count as a possible repair, so an unrelated
one would have hidden a late repair. A missed epoch now counts only if its cause in `history` can include the down workers. That
is also stricter for a subscriber that is cut off. The verdicts and times of 36 earlier campaign histories are unchanged.

## Two epochs in one commit

The checker reads `secondary_slots` and derives the rest from the pipeline documents: the standby epoch's number, and which operators
are computed once. It does not use the product's graph of instances.

| Check | Change |
|---|---|
| Chain | Both numbers map to the commit's digest, so a standby epoch that reuses a number is a fork. For a commit that is only listed, a predecessor two numbers lower implies a standby epoch. |
| Capacity | Primaries, copies, and the states' standbys that are not a copy |
| A result | Its cluster and its paths are those of its own epoch. If every state behind it is a copy's, it must be provisional. |
| Order | By `commit_epoch` |
| The 10 s limit | Until neither epoch uses a failed worker |

Three comparisons of `previous.number + 1` had to change. One of them would have skipped the check of admin requests at every commit of two epochs, without any report.

**What a client cannot see.** Both epochs compute the same values, so mixing them shows only while a worker of one epoch is down for over a second without
a repair. The mutation test therefore pauses the placers. The simulation's monitor sees every frame, and reports the same mutation at once.

**Two false reports of that monitor.** A result names the latest ownership epoch of its placement, which can be later than its view. And a record that
siblings share was decoded with the first sibling's sources; that shape arose only once a shed classifier let a leaf be fused.

| Run, between 1a5e58e and fd69578 | Size | Wrong results | Other finds |
|---|---|---|---|
| `simulate --overlapping` | 4,632 schedules | 0 | An `IndexError` in a deployment after failures, and a retained closed link |
| `simulate --standby-epoch always` | over 7,300 | 1, W151, also without a standby epoch | The same two |
| `simulate --ownership --standby-epoch always` | 1,041 | 0 | |
| An update, then a restore, through gateways | 600 | 0 | |
| Promise check with six analytics and two alarms: two runs at 100/250 ms, one at 1 s | 129,946 results, 24,571 of a standby epoch; 106 faults | 0 | The `IndexError` |
| `fault_campaign --fast`, seeds 1001 and 1002 | 10,752 results; 135 faults | 0 | |

The promise check ran on a shared machine, with overlapping faults, so it could judge the availability of only 15% of the windows.

After the fixes, a fourth promise check at 100/250 ms on 4963cf2 had no wrong result in 55,486, of which 12,519 were a standby epoch's, with 29 faults. In 13 of
the 374 windows that it judged, a result lacked some sealed sources; those were not traced. On 27d472f, 1,111 overlapping schedules and 1,141 with `--dismissals` all passed.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Ingestion

```sh
ridethrough scenario pipeline.json inventory.json scenario.yaml --ingest http --gateway cluster-000 --gateway cluster-030
```

The load generators run outside every failure domain, unless `--producer-cluster` says otherwise. Losses are measured against
what their schedule offered, also while no gateway answers.

| `--ingest` | Each load generator | A result that covers a source must have |
|---|---|---|
| `producer` (default) | Is a Python producer with a constant `id`. With `--producer-copies` it is `redundant` | Every reading that one producer accepted |
| `http` | Posts each 100 ms of readings to the next healthy gateway, as Arrow, or as JSON lines without that extra. A window of one such request has its watermark in it. After an error it tries another gateway, until the window's deadline. It also does after a fifth of the deadline and twice the usual response time, which doubles with each open attempt | Every acknowledged reading. Of an unanswered request, each reading may count once or not at all |
| `redundant-http` | Posts everything to every gateway with `?redundant=true`, as JSON lines that are reordered, regrouped and repeated | Every reading |
| `c37118` | Runs phasor data concentrators. Each is a placed connector with two replicas | Every frame of the window |
| `kafka` | Applies a connector for the existing topic `--kafka HOST:PORT/TOPIC`, and sends each source to one partition, with a watermark for each window. Needs the extra `kafka` | Every reading |

For `c37118`, each source's rate is rounded to one of 12 frame rates per decade, and there are no bursts and no incomplete windows.
With gateways, `scenario` starts its timeline once coverage has stopped rising.

Readings of unanswered requests are *unconfirmed*. The checker searches for a subset of them that, with every acknowledged reading,
gives exactly the result's statistics. It cannot do so if a result has only some of a metric's unconfirmed readings, and they number
over 36 or over 4,096 subsets have its `count` and `sum`. It then checks each statistic alone:

| Statistic | Check |
|---|---|
| `min`, `max` | That of the acknowledged readings, or an unconfirmed value beyond it |
| `mean` | `sum / count`; unchecked for angles |
| `count`, `sum`, `stddev`, `total` | Within the range that the unconfirmed readings allow; the last two are unchecked for angles |

Such a result passes if an unconfirmed reading has replaced an acknowledged one within those ranges.

### Promise 1. Epochs survive

**Check.** Every mention of an epoch number has one digest, and the numbers on each placer and feed never decrease. An
acknowledged epoch contains its document, and only a restore passes over it.

**Scenarios.** `paused_leader`, `partitioned_leader`, `all_placers_crash`, `placer_disks`, `majority_old_disks`,
`majority_empty_disks`, `majority_rolled_back`, `old_disks_without_workers`, `impaired_disks`, `changes_during_failure`,
`test_commit_steps.py`, and `tests/simulation/test_lost_disks.py`

### Promise 2. No reading is counted twice

**Check.** `count`, `sum`, `min` and `max` equal those of the accepted readings. The result came from the cluster that its
own epoch names, and all placers agree on that epoch.

**Scenarios.** `partitioned_leader`, `replaced_cluster_resumes`, `redundant_producers`, `heartbeats_cut`

### Promise 3. Coverage is exact

**Check.** Each covered source has a complete copy in the producers' history. `mean`, `stddev`, `total` and
`coverage` are recomputed for the covered set, and agree to 1e-9 (angles: 1e-6). With many unanswered requests, they are only bounded.

**Scenarios.** `producer_restart`, `producer_and_domain`, `changes_during_failure`, `clock_jumps`, `no_faults`

### Promise 4. Capacity is never exceeded

**Check.** Every epoch's loads and capacities are recomputed from the documents.

**Scenarios.** `two_domains`, `full_size_solve`, `saturated_cpus`

### Promise 5. Repair within 10 s

**Check.** The limit is applied from the detection, and from the injection of a crash, pause or complete partition, until a client
sees a commit of which neither epoch uses a failed worker. Periods with a majority add up. While a clock is shifted or no possible leader can reach the recording subscriber, the
epoch's own times are used. Every covered source has a path to the output through running workers of the result's epoch.

**Scenarios.** `root_domain`, `domain_during_rebalance`, `inbound_partition`, `two_domains`, `no_majority`, `crash_without_placers`,
`partition_without_majority`, `one_machine`, `all_relays`, `slow_worker`, `data_links_cut`, `unobserved_majority`
