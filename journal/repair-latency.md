# Unprepared repairs, and the cost of a rebalance

On 70 machines with 1,200 workers, at 100 ms windows and a 250 ms deadline, an unprepared repair took 0.24 to 0.7 s, and a rebalance of 861
operators lost 0.13 coverage-seconds (LCS). Unless stated, the figures below are from single runs on a shared 32-core machine.

## The repair waited for the interpreter's lock

I expected a slow solver. But an unprepared repair of a domain, a cluster or one worker needs 7 to 17 ms of CPU time at that size, including
the epoch's encoding. It ran in a thread. NumPy releases the GIL in most calls, and an event loop that is handling a failure takes it each time.

`python -m benchmarks.control_plane.repair_latency [--scale 10]` times five domains' repairs beside a synthetic load on the loop. Median (maximum) in ms:

| Loop's utilization | 1,200 workers: thread | With priority | 12,000 workers: thread | With priority |
|---|---|---|---|---|
| 0% | 14 (19) | 13 (16) | 126 (144) | 100 (122) |
| 50% | 45 (47) | 16 (19) | 191 (257) | 119 (171) |
| 100% | 132 (310) | 26 (27) | 4,004 (8,442) | 175 (191) |

| Option | Outcome |
|---|---|
| Compute on the loop | Needs a rule for which repairs are short. One that sheds and repacks is not. |
| Another process | Must hold every epoch and specification. Not built. |
| Prepare more repairs, or keep them across epochs | Saves 10 ms at 1,200 workers, and helps no evacuation or join |
| The loop waits for the thread in slices of 10 ms, for at most 0.5 s | Kept, for every epoch, since a repair waits for the commit before it. The longest gap of the loop was 19 ms, and 40 ms at 12,000 workers. |

**The crash that was agreed after 57 ms and sent after 294** had another cause. Its epoch was created 132 ms after the first failure was agreed,
against 2 and 3 ms for the pause and the partition. It removes exactly a domain with a prepared repair, so the placer was waiting for the last of
240 failures; I infer that the killed processes closed their sockets that far apart. Encoding and storing took 80 ms, against about 40. The entry
`committed an epoch` now has `build_seconds` and `store_seconds`.

## The rebalance waited for its handshakes

The trace of that rebalance, in ms after each window's end. The 99th percentile of the workers' last records is normally about 90.

| Window's end after the epoch | Coverage | Last rows: new epoch | 99th percentile of records sent: old epoch; new epoch |
|---|---|---|---|
| -50 | 76% | 411 | 183; 258 |
| 50 | 39% | 311 | 222; 246 |
| 150 | 63% | 211 | Not computed; 239 |
| 250 | 92% | 112 | Not computed; 220 |

The old epoch did run its windows, and had their rows within 85 ms. But its records were late, and the new epoch's links carried their first rows up to
0.36 s after the epoch. A `preparation` epoch, which replays as much but opens no link, lost 0.009.

| Option | Outcome |
|---|---|
| A start time in the epoch, until which the old one runs | Every node needs a timer, and a stateful operator's term would begin without inputs |
| Use `fallback_slots` for the destinations | The main domain would have no fallback meanwhile, and a standby epoch is to replace that field |
| `Epoch.next_slots` in the preparation epoch, whose links open as spares | Kept. Workers, producers and subscribers already pace spare links. |

New links were the reason to commit the solver's two steps separately. They are now one epoch, so a fault, its return and the rebalance take four.
In 12 runs on four seeds, the final expected loss was from 1.3% below to 2.1% above that of the same seed with separate steps, and one run needed a further adjustment.
Without the repair that leaves room for the former primaries as standbys, all four runs of one seed needed adjustments.

## On 70 machines again

One run with both changes. It includes other changes, and its machines were less loaded: the median latency was 75 ms instead of 100.

| Measure | Before | After |
|---|---|---|
| LCS of a preparation; of a rebalance | 0.009; 0.129 for 861 moves | 0 and 0; 0.001 for 851 moves, and 0 for 638 |
| Detection to commit, for a cluster's evacuation | 572 ms | 159 ms |
| The same for a domain without a prepared repair | 0.24 to 0.7 s | 108 ms, of which 52 to build and 40 to store |
| Half of the workers have the epoch: crash; pause | 326; 339 ms, both prepared | 227; 379 ms, the latter unprepared and agreed after 220 |

The pause, its return and the rebalance took four epochs. The crash took six, because another cluster was evacuated during the outage.

## What is left

- No node reports that its spare links are open. The placer waits 2.1 s and 20 ms for each destination, up to 5.1 s. Only another epoch cancels
  the switch. One client that sends to more than about 150 new workers has not opened all links by then.
- A drain, an update, an adjustment and the command `rebalance` prepare their replicas, but no links.
- Each epoch still replays the open windows, also a join or a preparation that moves nothing. Those cost up to 0.009 LCS each. Skipping that
  needs a boundary that all workers agree on, and is safe only if no term changes.
- Prepared repairs are still computed again after each epoch, in a thread: 1.4 s on every placer at 12,000 workers.
- A domain's crash is committed only when its last worker is agreed. The target of 140 ms until half of the workers have the epoch needs that wait removed.
