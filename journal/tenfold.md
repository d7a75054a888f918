# The tenfold workload on separate machines

**It does not hold.** The root's power domain costs 2.1 to 3.3 LCS, against 2.6 to 9.8 before and a target of 0. The changes below came after the only run,
so their gain at this size is not measured.

12,000 workers ran on 200 VMs, with 5 placer hosts, 20 load hosts and a subscriber, TLS, 20 million readings a second and 1 s windows, at commit 2660062. The command was
`python -m benchmarks.main_job tenfold`, with a crash, a pause and a partition of 6 s each, 36 s apart. The ledgers of two producers were not fetched, and were
regenerated from the load's schedule. With them, 1,494 results had no violation. The traces of 23 hosts are missing.

## Where the time goes

| In ms after the fault | Crash | Pause | Partition | Limit |
|---|---|---|---|---|
| The placers agree on the first failure | 24 | 223 | 151 | 5 |
| The leader starts to build the repair | 580 | 440 | 680 | |
| Its build; its store (durations) | 40; 139 | 312; 864 | 126; 708 | |
| The placers send the epoch | 670 | 1,577 | 1,478 | 8 |
| Half; 90%; the last of the workers have activated it | 784; 879; 2,948 | 1,638; 1,711; 5,050 | 1,558; 1,635; 5,049 | 9 |
| The subscriber has a full result | 3,626 | 3,422 | 3,274 | 18 |
| LCS until the next fault | 2.1 | 3.3 | 2.7 | 0 |

The second row is from the leader's log, and the others from traces. The hosts' clocks differ by up to 88 ms.

| Without a fault, in ms after a window's end | Half | 90% | Last | Limit |
|---|---|---|---|---|
| Producers have sent their rows | 13 | 33 | 92 | 1 |
| Workers have them | 31 | 82 | 272 | 2 |
| The upper workers have sent | 50 | 129 | 360 | 7 |
| The subscriber has the result | | | 329 | 9 |

Workers use 48 cores and wait for 103. The median host is 12% busy, and the last leaves are on hosts that lose 49 to 66% of their CPU time. Such hosts were
evicted nine times; two of those evictions followed a return, and cost 0.34 and 0.78 LCS together with its joins. A placer takes 0.71 cores with its sidecars and etcd,
against a target of 0.25, and has 2,536 descriptors. It was not profiled.

## Causes

| Finding | Evidence | Change |
|---|---|---|
| The leader selected the repair again on every tick, also while it was built and stored | With any late worker, an unprepared repair calls `explain_lateness` up to three times, at 11 ms each on one machine. The two unprepared repairs took 0.7 and 0.9 s to store, and the prepared one 0.14. Their placer was silent too, but it was not etcd's likely leader. | Nothing is selected during a commit, and a failed domain needs no explanation |
| The partition's repair also evicted 200 healthy workers | Four fifths of their region is in the failed domain, so one late worker made the region "mostly late". A unit test reproduces it. | A failed domain implicates no other group |
| An unprepared repair waited for any silent cluster of a region that overlaps the domain | By reading the code; on these hosts some cluster is always silent | A whole domain does not wait for a few others |
| The pause's repair was not prepared | It came 3 s after a rebalance's preparation, and each epoch discards the prepared repairs | None |
| The crash's prepared repair started after 0.5 s | Not found. Every host applied the fault within 7 ms. Starved hosts may close their sockets late. | None |
| The full result follows the activation by 1.6 to 2.7 s | Not found. After the crash, 90% had activated it by 0.9 s and the last by 2.9 s, and three windows lost coverage. The 5.05 s of the other two faults is their reversal, so those are probably the domain's own workers. | None |

The emulated benchmark showed none of this, because no worker there stays late. It needs hosts that are persistently slow.

## What stands in the way

A commit within 0.3 s would not be enough. A window on these VMs takes 0.33 s without any fault, and up to 0.83, because 29,000 frames cross hosts that stall.
A repair then has to be replayed through the same hosts. So LCS 0 needs either the standby epoch at this deadline, or a placement that avoids the slow hosts.

## The second run

**Question.** Do the changes since the first run bring a domain's loss to LCS 0, and its commit to 0.3 s? The emulated benchmark has no data plane and no slow hosts, and
32 cores hold only a tenth of the workers.

**No.** The same layout at ddfeb76, on other VMs, took 173 core-hours. None of 1,125 results had a violation.

| In ms after the fault | Crash | Pause | Partition | Limit |
|---|---|---|---|---|
| The placers agree on the first failure | 803 | 1,408 | 136 | 15 |
| The leader's first commit | 1,440 | 2,310 | 310 | |
| The whole repair is committed | 2,218 | 3,633 | 350 | |
| Half; 90%; the last of the workers have activated it | 2,282; 2,498; 3,106 | 3,658; 3,756; 5,009 | 400; 530; 1,187 | 27 |
| The last worker sends its first record | 4,545 | 4,948 | 3,506 | 32 |
| The subscriber has a full result | 5,909 | 6,260 | 5,367 | 46 |
| LCS until the next fault | 3.4 | 3.6 | 1.4 | 0 |

Without a fault, a result takes 282 ms, and the slowest 1% 638. Half, 90% and the last of the leaves' workers have sent after 29, 70 and 239 ms. Workers use 62 cores and wait for 132; the median host is 12% busy, and the last
leaves are on hosts that lose 47 to 63% of their CPU time. A placer takes 0.93 cores.

- **The crash and the pause were slower than in the first run.** Each needed two epochs, of which the second took 0.37 and 0.86 s to store, and three of the five placers' hosts lost 26 to 34% of their CPU time. Whether the new rule for
  a failed domain contributed was not separated from that.
- **The partition shows the best case:** a prepared repair was built in 40 ms and stored in 50. It still cost 1.4 LCS, because the last workers sent their first record 2.3 s after the last activation.
  That delay is now located between a worker's activation and its first inputs or outputs, but not explained.
- Slow hosts were evacuated nine times, four of them before the load's first window.

The run on 1,000 machines was to follow once this one holds, and was not made.

On one 32-core machine with two workers in each cluster, the same faults cost 7.7, 3.3 and 1.3 LCS, and the first windows 2.6 more. Other work had three of the cores.
