# The array producer

The producer reduces each reading on arrival, and turns a sealed window into one frame per worker. This entry records how its
[first cores](array-data-plane.md) changed when they replaced the sealer, and what they cost through the public API.

## Through the public API

`python -m benchmarks.ingestion.producer`: a real cluster with 20 workers on 4 cores of a 32-core EPYC VM, 5,000 sources unless named.
Every result's count and sum are checked. The figures are CPU time of the producer's thread, as the median of 3 alternating runs.
`send` includes whatever the event loop handles meanwhile, such as acknowledgements. The old path is 88dc907, and the new one 8e727e2.

| Input | `send`, ns per reading: old | new (range) | Watermark to sockets, ms: old | new | One pass, ns |
|---|---|---|---|---|---|
| 1 s windows, 50/s | 50 | 29 (28 to 32) | 7.5 | 5.3 | 2.7 |
| 100 ms windows, 50/s | 86 | 47 (43 to 53) | 5.9 | 2.4 | 4.5 |
| 100 ms, frame rates of 30 to 120 | 71 | 53 (49 to 57) | 5.7 | 2.5 | 4.6 |
| The same by event time, so `send` also seals and writes | 289 | 163 (121 to 178) | | | 4.0 |
| 2% of the sources have 98% of the readings | 46 | 36 (33 to 37) | 7.6 | 5.6 | 2.9 |
| Ordered by source | 44 | 26 (20 to 28) | 7.2 | 5.0 | 4.9 |
| Jittered timestamps | 55 | 30 (22 to 32) | 9.4 | 4.5 | 2.6 |
| Reordered by 15 ms | 89 | 54 (52 to 61) | 7.3 | 4.7 | 3.7 |
| Shuffled, 1 s | 135 | 108 (73 to 122) | 9.4 | 5.0 | 3.6 |
| Shuffled, 100 ms | 138 | **166** (159 to 171) | 5.7 | 2.5 | 6.1 |
| Shuffled, 50 sources of 5,000/s | 437 | 258 (241 to 273) | 4.5 | 3.2 | 2.5 |
| Calls of 100 | 1,381 | 610 (433 to 657) | 5.7 | 2.3 | 4.5 |
| Calls of 1, 100 sources | 119,000 | 55,000 (50,000 to 66,000) | 2.4 | 1.5 | 89 |
| The same list of names; the same text array | 160; 261 | 49; 53 | 5.5 | 2.4 | 4.4 |
| New names, shuffled | 354 | 343 (337 to 368) | 6.0 | 2.4 | 6.1 |
| 1,250 sources of 12 metrics, 5 of them angles | 62 | 49 (47 to 52) | 9.5 | 3.5 | 7.0 |
| 10,000 sources of 16 metrics, 9.6 million readings/s | 36 | 31 (24 to 34) | 56 | 25 | 3.5 |
| A million sources, a tenth in each window | 94 | 61 (50 to 79) | 845 | 50 | 10.7 |
| A million sources at 1/s | 40 | **65** (44 to 71) | 466 | 169 | 3.0 |

The new path had every window exact and on time. The old one had 4 of 15 with a million slow sources, and 124 of 150 at 9.6 million
readings/s. Loading the kernels takes 0.4 to 0.55 s (before: 0.3), and 10.6 s from a cold cache (19 s in one process).

**Both targets are missed: 15 ns per reading, and 1 ms to the wire.** Called in a loop without a network, the same code takes 7 to 16 ns
and 0.4 to 0.8 ms. A paced producer finds its caches cold: it touches about 440 bytes per series and window, and even one pass over the
arrays takes three times as long as in a loop. A timed watermark of 1.7 ms had 0.1 ms in sealing, 0.3 in collecting, 0.4 in routing, and
the rest in the endpoint and 20 socket writes. What remains is a smaller state per series, and fewer Python calls per frame.

Where a call of 10,000 readings spends its time, without a network. Each is the median of 30 windows, in two runs on one core of a machine with a load average of 97:

| ns per reading | Checks of the indices and owners | Kernel | Python around it |
|---|---|---|---|
| 1 s windows, in a loop | 2.5; 1.6 | 10.6; 8.5 | 2.4; 1.5 |
| After a pause of 0.1 s | 2.8; 3.5 | 11.4; 13.1 | 2.6; 3.2 |
| 100 ms windows, in a loop | 1.6; 4.6 | 11.3; 16.3 | 1.9; 5.2 |
| After a pause of 0.1 s | 7.3; 7.6 | 17.4; 19.4 | 7.6; 7.8 |

With paced 100 ms windows the kernel alone exceeds the target, so merging the checks into it would not reach 15 ns. No smaller layout was tried.

## Timestamps

Ported to the sealer's rules, the runs and hash sets needed a second, bucketed pass to find jumps, a sort for raw readings, and a rebuild
to forget. A sorted block per cell needs none of those. It costs 8 bytes per reading even for regular sources, half of what the sealer took.

| Kernels alone, ns per reading, on a busy machine | Ordered | Rounded rates | Jitter | Reordered | Shuffled | Shuffled, dense | 12 metrics |
|---|---|---|---|---|---|---|---|
| Runs and a hash set | 16 | 25 | 26 | 77 | 206 | 136 | 26 |
| A sorted block, a separate loop for appends, constant row widths | 12 | 17 | 12 | 42 | 229 | 302 | 11 |
| With prefetching | 12 | 17 | 11 | 30 | 74 | 357 | |
| With `memmove`, and an unstable sort before a merge | 12 | | | 30 | 74 | 226 | |

Each is one run, and runs differ by 30%. Dense shuffled input is the one case in which the hash set was better.

| Other change | Gain |
|---|---|
| Polynomials instead of the C library's sine and cosine | An angle costs about 15 ns more than another value, instead of 53 |
| A cache of repeated columns of names | 160 to 49 ns, together with the rest |
| Prefetching in the collection | 19 to 14 ms for 160,000 series. It cost a million silent sources 5 to 9 ms until it skipped those. |
| Not reading a regular series' timestamps at the window's end (after the table above) | 2.2 to 0.3 ms for 10,000 sources of about 150 readings |
| A series with one reading per window keeps its cell (after the table above) | Not measured alone |

A seeded test with forgetting and merges found that a merge could put an old timestamp at a block's start, after which a repeat of a
forgotten one was accepted again. It was on the integration branch for half an hour, and needed over 134 MB of timestamps.

## Jumps

The sealer scored whether a series is regular, and protected no other. Now one limit follows the spread: the longest recent interval, plus
the allowed lateness or 7 to 14 times that interval's excess over the mean. Each cell is 100 trials with one wrong timestamp, after 20 s.

| Source | Truncated at a lead of 1.1; 2; 4.5 s: before | Now | Windows lost of 3,000 without a wrong timestamp |
|---|---|---|---|
| Regular; with 2% loss; with 25% jitter | at most 1% | 0 | 0 |
| Poisson, 25/s | 100; 100; 100% | 41; 1; 0% | 0 |
| Uniform from 100 to 500 ms | 90; 82; 87% | 100; 21; 0% | 0 |
| Poisson, 3/s | 100; 100; 100% | 100; 100; 88% | 0 |
| Log-normal, sigma 1 | 100; 100; 100% | 100; 91; 25% | **8**; before, 0 |

A heavy-tailed source without watermarks now loses a window after a rare long interval. A factor of 10 instead of 6 halved that loss, but
truncated 95% instead of 21% of the uniform source's windows at 2 s. A wrong result ranks above a lost one, so it stayed 6.

## Claims

Eight producers that start together take 3 epochs. With a million sources that arrive over 10 s, the producer spent 31 s on 43 epochs,
and a gateway never caught up. A structured array made each selection copy whole rows, and every epoch revisited every source and compiled
all routes. With columns and only the changed sources, that is 6.4 s. The placers also space such epochs by 1 µs per source. An HTTP gateway
then covered 100% at a million readings/s on 0.75 cores, after a warm-up of 12 s. With the load from its first second on, it collapsed in
three of four runs on a busy machine. A profile put most of that in building its name tables, its ranking and its shard maps.

## Overload

A late reading is refused before it touches a cell. A late producer collects no due window, reports only the latest one, and drops queued
frames that are due. It sends a worker at most 8 MB unacknowledged.

The stall case (0.6 s, 100 ms windows, cores 68% utilized) ran three times for each path, beside the benchmark above. The new path lost 0, 0
and **40%** of the coverage 5 to 15 s later, and the old one 0, 0 and 22% on twice as many cores. In the failing new run the processes used 3.9 of
their 5 cores, and the VM waited 102 s for its host's CPUs, against 1 and 9 s in the others. That suggests the host, but does not show it.

## What the sealer did and this does not

It kept every value for 10 s, so a user-defined leaf that an update added got the open windows too. Values are now kept only for the leaves
that exist. It also sent a row's moments ahead of raw readings that had to wait; now the row waits with them.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Jumps

A *jump* is an interval far longer than a source's recent ones. The timestamp after it may be wrong, or ahead of a backlog. If a jump
omits a window's last readings, that window stays open for them or for a watermark. It is incomplete if neither arrives before the next
window is sealed.

| The source | An interval is a jump if |
|---|---|
| is regular | it exceeds the usual one by more than `allowed_lateness_ms` and half an interval |
| is irregular | it also exceeds the longest recent one by 7 to 14 times that one's excess over the mean |
| has had fewer than 8 intervals | the source declares a `rate`, is below it, and the first row holds for that rate |
| has had a jump or an invalid value within one window, or four times this interval if that is shorter | never |

If a source has several owners, a jump anywhere in a window makes this copy incomplete. A copy in which a regular source lacks single
readings waits until about half of the deadline, so that another owner's whole copy counts first. A watermark overrides all of this.

### Memory and speed

A producer reduces each reading on arrival. Until its window is sealed, it keeps the timestamp, and for a user-defined leaf also the
value. These may take 3.2 GB. Above 134 MB, it forgets the timestamps that are 10 s and `allowed_lateness_ms` behind their source's
newest, except for user-defined leaves. A further reading of such a time is `late`, and makes its window incomplete.

Calls of 10,000 or more readings in order of time, with int64 indices, are fastest. A column of names that repeats an earlier call's
costs little more. `python -m benchmarks.ingestion.producer` times these and other inputs.

An installation's first producer compiles its kernels for about 10 s, in three child processes. Without a writable cache directory
(`NUMBA_CACHE_DIR`, the package, the user's cache or the temporary directory), each process compiles them itself.

Adding or removing an entry of `metrics` or `angle_metrics` makes the producer's open windows incomplete. A user-defined leaf that an
update adds gets a source from the first window that has no earlier reading.
