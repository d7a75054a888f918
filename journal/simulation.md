# Deterministic simulation

## Problem

A fault on real processes takes seconds, covers one interleaving and cannot be replayed. The promises needed 100,000
schedules on the production cores, which leaves about 0.15 CPU-seconds for each.

## Design

- **Cost is virtual time.** Even an idle cluster ticks, reports and probes, about 1,700 events per virtual second. A
  profile was flat: placer ticks 22%, the controller's coroutines 19%, the workers' `advance` 13%, the network 9%, the
  checker 3%. So schedules are short (3.4 virtual seconds on average) and end as soon as the cluster has recovered.
- **The 10 s limit without 10 s.** Half of the outages last until their repair is committed, for at most 20 s. A healthy
  placer ends them at once; one that ignores failures is reported at seed 1.
- **Wake-ups are quantized** (0.5, 5 or 15 ms, with a random phase), so a process handles events in groups, as its event
  loop does.
- **Encoding.** Epochs, batches and partials always pass through the real frame encoder and the role's decoder. The five
  periodic messages do so in 3% of schedules.
- **The solver.** The local search and the lower bound read the real clock, so they are replaced by `spread` and a random
  rebalance, which also puts more edges across workers.
- **Message loss breaks the `Link` contract**, so liveness is required only after the affected links are reset.

The gain of each cost measure by itself was not measured. Replay was checked on 300 seeds in two processes with
different `PYTHONHASHSEED` and opposite order: all digests were equal.

## Defects

Each has a test in `tests/simulation/test_regressions.py`.

| Defect | Found by | Fix |
|---|---|---|
| Nothing called `find_garbage`, so the store grew without bound | Reading | Every placer scans after an epoch change, because followers commit planned changes |
| After a restore, a deploy or a join before the workers reconnected reused an epoch number | The first 300 seeds | A started placer makes neither change until it has heard every member, or for 5 s, nor while the store is behind |
| With repair off, operators that a planned change left shed never returned | The first 300 seeds | A join repairs if the plan is incomplete |
| A `Register` that arrived late on a dead link displaced the live link, and the worker never joined | Seed 24802 at 265c2a9 | The displaced link is closed, so the worker reconnects |
| Two of five placers without store access alternated as leader forever: resignation lasts 1 s, a store timeout 2 s | Reading | A failed commit ranks the placer last for 10 s |
| A worker that could reach every placer but the leader never joined | Reading | That leader hands over after 2 s |
| A clock error above 0.4 s on a placer majority evicted every worker: 7 to 8 lost coverage-seconds in a 12 s fault | Coverage measured per fault type | While relays report, a vote against the whole fleet removes only disconnected workers |
| A worker with a permanently cut data link was readmitted every 17 s | Reading | Quarantine doubles on each repeat |
| A failed eviction commit blocked its own retry | Reading | Quarantine starts with the epoch |
| A new leader readmitted quarantined workers, and stale link reports evicted healthy ones | Real processes | Every placer quarantines from the epoch's cause; an eviction needs a report from the last 0.5 s |

Most of these are failures of availability under a *lasting* partial fault. Random schedules missed them because they
reverse every fault before they require full recovery. Requiring recovery while a partial fault persists is the next
check to add.

## False reports

- The checker keeps one copy of a window per producer and pipeline version, so a window that spanned an update looked
  double-counted. The checker now merges them (history-checker.md).
- Seed 26102 at 265c2a9 reported a large backlog: the simulated producer kept sending to an undeployed pipeline, where
  `Producer.send` raises. It now stops too.
- Seed 7185 at 78063c2 reused an epoch number. The swap was applied after every placer was killed, and the restore then
  erased it, so it was never acknowledged and no node knew of it. The monitor now discards such an epoch at a restore.
  A restore is skipped, and not counted, only if an epoch was acknowledged or sent and no worker holds it.

Two full runs were stopped for these seeds and the fixes above, after about 32,000 and 12,000 schedules. The third,
at 43c69aa, passed seeds 0 to 99,999 at 0.17 CPU-seconds each.

## Restores

The monitor first ignored every gap in the epoch chain after a restore, and the workers were always reachable. That hid
a fork which real processes showed (test-review.md). A gap is now accepted only if the backup lacks a blob of the lost
epoch. In a quarter of the restores with stopped placers, they reach no worker for 9 s; without their wait for a worker,
a reused number is reported. 410 restores passed, 77 of them without workers.

At 942e0a8, three of the first 70,000 schedules committed a reused or lower epoch number after a restore:

| Seeds | Cause | Fix |
|---|---|---|
| 19748, 44253 | The first worker that the leader heard had just restarted and held no epoch. That satisfied the wait for a worker, so the leader committed a repair of the restored epoch while other workers held a later one. | fe997b0: after a worker without an epoch, the placer waits up to 3.75 s for the others. Sharing the highest number among placers would not suffice: seed 44253 has one placer. |
| 61185 | A defect of the store's model. A swap that timed out at 1.5 s was applied at 3.2 s, after its placer was killed and the store was restored. | c484219: a late request does not cross a restore ([test-review.md](test-review.md)) |

At c484219, seeds 0 to 99,999 pass, with 4,089 restores, 722 of them without workers.

## Known gaps

Measured with 12 s faults, 1 s windows and 12 seeds each:

- Blocking a random 15% of all routes lost up to 10 coverage-seconds. Quarantine takes at most 10% of the workers (one,
  in these fleets), and a subscriber does not report a silent link to its output's worker.
- Cutting one worker's data links lost up to 2 coverage-seconds; the ping timeout is 1.5 s.
- Two updates lost up to 2 coverage-seconds. A new source or metric is not covered until its first whole window.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Schedules

A schedule starts 1, 3 or 5 placers and 3 to 8 workers, injects 2 to 12 overlapping faults, and reverses them. Faults last
up to 0.7 s in 97% of schedules, otherwise up to 14 s. Half of the outages last until their repair.

| Area | Faults |
|---|---|
| Processes | Kill, power loss, pause, gradual slowness, graceful stop of a worker, a producer or a gateway |
| Network | Full, one-way and partial partitions; packet loss; resets; stalls; duplication; reordering |
| Clocks | Jumps of up to an hour |
| Commits | Unknown outcomes, a minority failing at each step, a deposed leader, a slow store, restores |
| Admin requests | Deploy, update, undeploy, drain and inventory changes, with retries, lost replies and late duplicates |

### Ingestion

Producers and gateways run the production claims, membership, forwarding and ingest code. A schedule has one mode.

| `producer_mode` | Receivers | Readings |
|---|---|---|
| `single`, `split`, `redundant` | Python producers, with an `id` in half of the schedules | From one producer, from two with disjoint sources, or from two redundant ones |
| `gateway`, `standalone_gateway` | One gateway: a member, or not | All to it |
| `redundant_gateways` | Two members | All to both, with `?redundant=true` |
| `balanced_gateways`, `three_gateways` | Members that fail with their clusters | Each request to a random gateway. The balancer skips only one that reports a partition |
| `standalone_gateways`, `moving_producers`, `mixed_inputs` | Two gateways that are no members; two Python producers; or two members and one of each | A sender moves in mid-window and may repeat the window, or splits its requests among them until the faults end |

Senders are outside every domain. They reorder and regroup a window's readings, retry after 0.1 s, and may lead the clock by 1 s.
A tenth of their first requests is delayed by up to 1 s, and a tenth of those replies is lost. `--ownership` draws the last two rows,
and adds 1 to 4 faults of the receivers. A trace lists every response, shard and fence.

### Checks

The history checker judges every result, epoch and admin request. The simulation adds:

- No epoch is distributed before its commit, and no number is reused.
- Only the incarnation that an epoch names sends an operator's partials.
- A covered source has every reading that was acknowledged, once. A reading without an answer may count once or not at all.
  A refused reading must not be missing either, unless its window was due or the cause was `future`, `not_owner` or an unknown name.
- An ownership epoch repeats its predecessor's placement.
- No core raises an exception or logs an error, and the epoch rate is bounded.
- Within 60 s of the last fault, one placer leads, every worker is a member, and results are complete and on time.
- In a tenth of the schedules, a lasting partial partition follows. Coverage must return within 2 s, except what is shed because a domain is cut from the only placer.
- In 1%, no idle core may retain a closed link or an oversized container.

`test_ownership.py` also requires full coverage without faults, and through the failure and return of a gateway's domain.
`test_short_deadlines.py` requires it at short deadlines, and two windows after an overload of all workers.
`test_safeguards.py` removes one safeguard at a time, and expects the violation. `test_standby_safeguards.py` does so with mixed epochs and overcommitted copies.

### Limits

- One case is exempt from the check of acknowledged readings (`silent_producers.py`): an application gives parts of one window to two
  Python producers, and the first has crashed or does not answer the fence request. Its readings may then be missing.
- `test_ownership.py` has five schedules that are expected to fail. In three, a partition between gateways costs coverage for over 2 s.
  In two, a Python producer that is cut off accepts a source that the placers grant to another.
- With `--fast`, a message costs its sender and its receiver 20 to 300 µs, whatever its size. HTTP senders then run only with 100 ms windows
  and round trips up to 10 ms, because each waits for a window's answers.
- Kafka and C37.118 inputs are not simulated.
- The store is a model. `tests/store/` tests etcd. `test_lost_disks.py` adds rolled-back disks; `DISK_SCHEDULES=0:400` sets its seeds.
- The local search reads the real clock, so deployments use the `spread` solver and a rebalance is random. Repair and
  verification are the production code.
- TLS, authentication, the HTTP server, contention for cores and the classifiers' alerts are tested on real processes only.

Benchmarks has the latest counts.
