# A placer's memory, and its stalls on deployment

Memory is the PSS of 5 placers with etcd and 10 workers under the reference load, as in `flink_comparison --workers 10`.
The cluster ran on 4 cores of a 32-core VM at a load average of 20 to 80. Other processes mapped the same libraries;
without them the totals would be about 80 MB higher (computed from the mappings' resident sizes).

| Processes | Before (MB) | After (MB) |
|---|---|---|
| Placers | 385 | 242 |
| Sidecar supervisors, mostly pages shared with the placer | 135 | 141 |
| Monitors | 190 | 174 |
| What-if sidecars | 137 | 0 |
| etcd | 251 | 141 |
| Workers, which none of these changes affects | 226 | 169 |
| Total | 1,324 | 868 |

The workers vary from 170 to 250 MB between runs, so gains below are in the anonymous memory of the placers and their
sidecars: 511 and 517 MB with every change. Each gain is one run with only that change reverted.

| Change | Gain (MB) |
|---|---|
| Load cached kernels without Numba's `refresh`, which imports its compiler's library and scipy.linalg | 113 |
| Decode no source names: the source-to-leaf map comes from the layout, and the values from the catalog | 47 |
| `malloc_trim` after the resident size has grown | 40 |
| Fork the what-if sidecar on demand | 26 |
| Parse and validate in an on-demand sidecar (one placer received the deployment) | 14 |
| One malloc arena | 8, about the noise |
| `GOGC=25`, in etcd's memory; no change in its CPU time was visible. `GOGC=10` gains 30 more and was not adopted | 100 |

With an empty Numba cache, as at a machine's first start, compilation left 137 MB of anonymous memory in the placer.
It now runs in a child process, which leaves 65 MB. Replacing `refresh` relies on a Numba internal;
`tests/placer/test_kernel_loading.py` fails if it stops working.

## Trimming and the repair path

A trim takes 1 ms, or 4 ms at ten times the size, but the next repair faults its temporaries in again. The placer
therefore computes and discards one repair after each trim. Medians of 20, with different clusters lost in the two:

| Heap | Page faults | CPU time | Page faults at 10x | CPU time at 10x |
|---|---|---|---|---|
| Not trimmed | 0 | 9.7 to 11.0 ms | 0 | 195 to 220 ms |
| Trimmed | 539 | 13.4 ms | 3,715 | 241 ms |
| Trimmed and prefaulted (chosen) | 10 | 10.5 ms | 27 | 190 ms |

A trim can fall inside a deployment and miss what that frees later, so it is repeated once after 20 s. Workers are not
trimmed: one run gave 191 MB, within their usual range, and a takeover would pay the page faults.

## Stalls

`python -m benchmarks.deployment_stall` gives the longest `/healthz` response of three placers, with 30,000 operators
and 400,000 sources. It includes waiting for a core. The changes are cumulative, with one figure per run.

| Version | Deployment (ms) | Update (ms) | Placers' RSS after the update (MB) |
|---|---|---|---|
| Everything in threads | 636 | 594 | 559 to 715 |
| The compiler sidecar, and no source names | 293, 226 | 223, 268 | 233 to 353 |
| One decode per version, with the sources cut out of the text | 86, 140 | 134, 162 | 231 to 241 |
| The body forwarded in chunks | 68, 72, 65 | 209, 197, 87 | 250 to 326 |

Stack dumps of the stalls showed that a follower decoded each new pipeline twice at once, and that msgspec holds the GIL
for about 50 ms even to skip 26 MB of JSON. Garbage collection was suspected, and needed no change. The other dumps were
mostly in unrelated short functions, which suggests waiting for a core; an idle machine was not measured.
At scale 1 on 2 cores, the longest stall fell from 169 to 99 ms, one run each.

## Not done

- Unmapping libllvmlite after loading would lower the PSS, but the kernel can already reclaim those pages.
- Forking the testbed's placers after loading the solver would share pages that production cannot share.
- The supervisor holds 10 MB of pages that both the placer and the monitor have since written.

## After detours and signed epochs

At 1,200 workers on an idle machine, alternating with 2e1f414, a domain's crash first lost a window in two of three runs, and the run
took 53% more CPU time. Samples of the workers showed where it went:

- Survivors reconnected every spare link to the dead domain after 20, 40 and 80 ms, and signed each attempt. A spare link now waits 2 s,
  and signatures are cached.
- Each heartbeat ran every component, with cold caches. It now skips those that have no work, and a timer that became needless is cancelled.

Together they removed the lost windows in six further crashes; they were not measured apart. Steady CPU use stayed at 6.4 to 6.8 cores
against 5.3, recovery at 0.45 s against 0.26, and memory at 13.5 GB against 10.2. Workers hold 85,000 sockets instead of 66,000.
Signing once before the testbed forks then saved 0.8 MB of a worker's 9.4; a worker that is started by itself gains nothing.
Preparing no detours for fallback links is untried. On 3 or 11 shared cores, the same comparisons were dominated by noise.

## With the array data plane

The reference workload at 1,200 workers has 18.3 to 18.4 GB of anonymous memory on the whole machine, load generators included, against 16.3 to 16.8 at 5ea35c4 in
three alternating runs. Both have 46,000 sockets. So a worker has grown by about 1.6 MB, and the target of no growth is missed.

Among 180 forked workers, each has 13 MB of private pages: 8.2 in Python's arenas, 4.1 in the C heap and 0.75 in the interpreter's data. The guess was that a child copies the
parent's half-empty pools by allocating in them. Filling those pools before the fork gained 0.24 MB a worker, in one run each, and was not kept. The remainder was not
split into a worker's own objects and the pages that reference counts copy. A real machine runs one worker.
