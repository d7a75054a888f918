# A worker's descriptors and memory in the soak

## Problem

`soak --seed 41` failed when one worker had 37, 99 and 29 descriptors in consecutive samples ([fault-tests.md](fault-tests.md)).
A second sampler matched every worker's sockets to their peer processes once per second. At b6b0d7d, with 60 workers:

| Descriptors | Median worker: 40 in all. The root's worker: 101 to 135 | Needed? |
|---|---|---|
| Files, the event loop, the listener and 5 placers | 23 | Yes |
| From other workers | 41 to 56, and as many on its fallback | Yes: one for each sender |
| To other workers | 1 to 7; up to 33 while a previous role drains | Yes |
| From the five monitors and the recorder | 36: one for each process and output | 6 |
| From clients that watch it as a relay | About 21 on each of three workers, because all clients chose the same three | About 1 |

Wrong guess: that the 99 was a burst. It is the steady state of a role, which that worker held for one sample.

## Options

| Change | Gain by itself | Verdict |
|---|---|---|
| One link for each client, pipeline and worker | 36 to 6 links on the root's worker. A client of 200 outputs: 1,039 to 18 descriptors, 125 to 58 MB | Chosen |
| Every output on every such link | An output that moves to a connected worker needs no round trip | Replaced, see below |
| Each client draws its relays | 200 clients of 30 relays: from 200 links on each of three to a mean of 20 | Chosen |
| Unused links close 0.6 s after an epoch, and no later epoch postpones that | With four epochs per second that move one consumer: from 29 links, and growing, to at most 5 | Chosen; a bug |
| A checkpoint transfer's link has its own timeout | With one move per second: from 11 links, and growing, to 3 | Chosen; a bug |
| One link for both directions between two workers | At most the 1 to 7 outgoing links of the root's worker | Not built: it needs an identity in `Hello` and a tie-break |
| No fallback links | About 50 on the fallback, but none on the worker that then takes over | Not built |

The first version named every output on every link. `stalled_subscriber` then failed, because the paused subscriber skipped no
window: its socket to the next publisher buffered them all. That version also sent outputs × links names for each change of a
subscription. Each link now names only its worker's outputs, and the test is unchanged.

`Subscribe` has two trailing fields, which an old worker ignores. The client sends them at once, with a `Ping`. If the `Pong` lacks
`accepts_extra_outputs`, it opens one link for each further output. Old and new clients of six outputs each received 60 of 60
results, complete and on time, from an old and from a new cluster during a crash of the root's domain. The simulation's
subscribers have one subscription each; over 4,000 schedules passed in a copy that gave them two.

`ride_through domain --repeats 3 --workers-per-cluster 1 --tls`, alternating on one 8-core VM, lost no coverage in any run:

| Seeds, 36 faults for each version | Recovery at b6b0d7d, median (worst) | After |
|---|---|---|
| 231 to 234, with the first version | 251 ms (365) | 232 ms (480) |
| 235 to 238 | 258 ms (379) | 238 ms (293) |

## The bound

From `window_ms + deadline_ms` and one heartbeat interval after an epoch, a worker holds at most:

| Descriptors | For each |
|---|---|
| 18, in the testbed | Process |
| 1 | Placer |
| 1 | Relay of its cluster; on a relay, also each other worker of the cluster |
| 1 | Worker that it sends to, and worker that sends to it, in the epoch or its fallback, checkpoints included |
| 1 | Producer of its leaves, in the epoch or its fallback |
| 1 | Client and pipeline with a subscribed output there, in the epoch or its fallback |
| 1 | Client follower that drew it as one of its three relays |

Until then it also holds the links of the two draining epochs, and of any epoch of the last 0.6 s. A checkpoint transfer keeps a
link for 3.4 s, and an accepted link whose peer has vanished lasts until the keepalive fails, after about 33 s. No term depends on
the uptime. `tests/worker/test_links.py` requires exactly these links between workers after random epochs, and fails at b6b0d7d.

## The soak's rule was wrong

A worker that first becomes the root or its fallback in the last third needs about 50 more links, and the limit is about 20. One
that had the role earlier can leak 50 unnoticed. The limit of 10% plus 16 now applies to the descriptors other than the links between
workers that the recorded epochs require. Their mean over all workers may grow by 10%, with no allowance. The reviewer added that
at most a tenth of the workers may fail the original rule, whose verdict is printed as `total_descriptor_excesses`.

The new rule still fails b6b0d7d: in a 6-minute run, four workers gained 19 to 22 such descriptors. Leaks were also added to the
samples of a 30-minute run of seed 41, one worker at a time. The smallest that each rule reports, over 48 workers:

| Added descriptors | Original: least, median, most | Replacement | Workers for which it is stricter, equal, more lenient |
|---|---|---|---|
| A step at 25 minutes | 13, 27, 49 | 17, 20, 25 | 41, 1, 6 |
| Linear over the run | 24, 67, 104 | 54, 69, 84 | 17, 2, 29 |

The second row is why the mean was added: a leak in the code affects every worker. That mean came within 1.0 of its limit in the
same run (29.8, 29.8 and 31.8), so it can fail without a leak.

## The classifiers' memory

With the links fixed, seed 41 failed on one worker's memory: 42.8, 43.5 and 53.8 MB. It had received all five classifiers for the
first time. The first guess was another lazy import. `tracemalloc` showed copies of the source means and the baselines instead.
The growth of the worker that takes them over, across a domain's pause and two more pauses at 200,000 readings/s:

| Change | MB, in each run |
|---|---|
| None | 9.4, 9.8, 10.7 |
| A: concurrent epochs share equal source means | 10.8 |
| B: a worker keeps no encoded copy of its own baselines | 9.5 |
| C: the score cache is keyed by a hash, instead of by the means | 9.5, 10.1 |
| A and B | 8.9 |
| A and C | 7.7, 7.8 |
| All three, chosen | 5.3, 5.9, 6.7 |

Neither A nor C gains anything alone, because the cache and the computations refer to the same copies. The soak's limit is about
8.3 MB, and is unchanged. A worker keeps its freed heap on purpose, so its memory is the peak of its largest role so far.

At full load the gain is smaller. The same three workers of seed 41 gained 10.3, 9.4 and 12.3 MB within 30 s before, and 7.9, 8.6
and 9.6 MB after. **A worker that first receives all five classifiers in the last third can still fail the soak.**

## Soak runs

| Code | Seed | Minutes | Most descriptors on a worker | Verdict |
|---|---|---|---|---|
| b6b0d7d | 41 | 6, at twice the fault rate | 128 | **Descriptors of four workers, memory of one** |
| b6b0d7d | 41, 73 | 30 | 135, 151 | Both pass: a seed does not fix the timing |
| First version of the links | 41 | 30 | 106 | **Memory of one worker** |
| Final links | 41, 73, 101 | 30 | 101, 90, 98 | All pass |
| Final links | 102 | 8 | | Stopped, to free its VM |
| Final links and memory | 41 | 30 | 107, in the first 27 minutes | Passes. At 27 minutes, one worker was within 1 MB of the limit |

No run with the new links exceeded the original rule on descriptors. [store-memory.md](store-memory.md) has three longer runs.
