# A whole fleet on a virtual clock

## Problem

The run of [tenfold.md](tenfold.md) left two delays unexplained, and the emulated benchmark has neither a data plane nor slow hosts. 12,000 real workers need 200 VMs.

## Method

`python -m benchmarks.control_plane.virtual_fleet` runs the production cores of 5 placers, 12,000 workers, 40 producers and a subscriber in the simulator. Each wake-up's
measured CPU time occupies one of the four cores of a virtual host with 60 workers. Hosts lose 2% of their time in stalls, and a twentieth of them 60%.
One virtual second takes 15 to 35 real ones, and the fleet 10 GB.

It is a model. Sockets, handshakes and the store are constants, envelopes are not signed, a placer has no sidecars, and its threads never compete for the interpreter's lock.
The workers share their decoded graphs, so the first activation's costs were measured separately. Every figure is one run, with `--stall-ms 60`, on a loaded machine.

| | 226 VMs | The model |
|---|---|---|
| A window's latency (s) | 0.33, up to 0.83 | 0.19 to 0.58 |
| The workers' cores | 48 | 27 |
| A crash: its repair starts; is sent; half have it (s) | 0.58; 0.67; 0.78 | 0.12; 0.22; 0.31 |
| The same if every host loses 40% of its time from 0.3 s before the crash | | 0.60; 0.77; 0.88 |

## Findings

| Cause | Change | Before; after |
|---|---|---|
| The crash's repair waited for its limit of 0.57 s, because over 30 other clusters were silent. They were scattered over all domains. That the VMs stalled so is inferred from the matching times. | A failed domain waits only for the silent members of one other group | Sent after 0.77; 0.44 s. LCS 0.78; 0.36. The votes of the two runs also differed by 0.03 s. |
| A worker's first table, as after idling, ran two Python loops over 30,000 operators | Arrays, by level | 16; 2.2 ms |
| A classifier's new worker derived the sources of 160 inputs from masks of all 400,000 | From their leaves' runs | 152; 19 ms |
| It did that again for each record with an absent input, in each wave | The same | 170; 23 ms for 160 records |
| With a slow host, the leader rebuilt every cluster's members 20 times a second | Once per epoch | Evictions take 0.22; 0.10 of its core |
| An update below 4 kB was written only after the detector had adopted its epoch, on each placer | It is written first | That work takes 30 ms. The model cannot show the gain. |
| Repairs were prepared by load, each in 0.1 to 0.2 s and with pauses | The main output's domain comes first | An unprepared repair takes 150 to 220 ms, and a prepared one 40 |
| A reply for fleet time that took over 0.1 s was requested again after 1 s, on every link | The interval doubles | With 15,000 links the placers were still saturated 9 s after the last handshake. The cause is by reading; the gain was not measured. |

With these changes, a pause was committed after 0.31 s and lost nothing, but its first window arrived after 0.89 s. Before them it was 0.39 s, also without loss.
Its return lost nothing in 14 s, and had not joined by then. At rest the leader takes 0.57 cores and another placer 0.5, against 0.25. The profile is flat:
the slow hosts cause half as many reports again as the periodic ones, 800 probes a second and 230 ticks.

**The full result's delay was not reproduced.** In the model a window is full 0.2 to 0.5 s after the activation. The second to fourth rows are candidates, since they
are paid by exactly the workers that a repair selects, and many of those share a host.

## 100,000 workers

`python -m benchmarks.control_plane.largest_fleet` has 5,000 clusters and the tenfold pipeline, without readings. Only each cluster's three contacts run a worker's core,
and the start is not charged. Hosts stall once in 20 s, as in the emulated benchmark. The target is a commit within 1 s of the loss of 20,000 workers.

| | A placer at rest (cores) | Commit |
|---|---|---|
| At first | Saturated. Each report traversed the table of a set that had once held every worker. | None |
| Without that | 0.40 | None within 1.8 s. Reports took half of each placer's time, and each accusation recounted all silent clusters. |
| With counts by domain | 0.47 | **1.64 s** after a crash, and **1.60 s** after a pause |

The placers agree after 0.94 and 1.12 s, because each handles 20,000 workers one by one and votes by worker. Building and storing take the remaining 0.5 to 0.7 s.
Half of the contacts have the epoch only after 3.4 to 3.6 s: its delta has 809 kB, nearly a whole epoch's 978. Probably the previous epoch exceeds zstd's default window. With stalls for 2% of the time, the placers
were saturated at rest; that was before both changes.

## Wrong guesses

- The epoch's size. It has 540 kB, but a repair's delta has 3 to 5 kB, and a worker decodes and compiles it in 1.8 ms. With a standby epoch that is 15 kB and 6 ms.
- The producers' links. A producer's sources are consecutive, so a repair and its forwarders cost it about 250 handshakes in a second.
- The testbed's polling of `status`. It takes a placer's thread 20 ms and the recorder 10 ms.

## Not done

- **Each epoch still discards the prepared repairs.** After an eviction even the fallback needs the repair's refinement, which takes 80 of its 150 ms. Omitting that
  would make the placers' repair differ from the one that the command line predicts.
- **Slow hosts.** A persistently slow cluster is evicted for 5, 40 and then 320 s. The solver knows nothing of it, so an upper operator can return there with it.
