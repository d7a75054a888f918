# etcd's memory under faults

## Problem

`soak --seed 3` failed: one member's resident memory (RSS) peaked at 63.6, 67.9 and 79.8 MB in the three thirds, against a
limit of 78.7 MB. No run under faults had reached a plateau. Unless stated, the runs below used 8-core VMs and etcd 3.4.23.

## What the memory consists of

From the sources of etcd 3.4.23 and Go 1.19.8, and the members' metrics:

| Part | Size | Behaviour |
|---|---|---|
| The executable and the database | 22 to 24 MB | Constant after the first compaction |
| Buffers per peer: four channels of 4,096 messages, and 2 MiB | About 9 MB per peer | Not resident at first. A reconnection allocates 5 MB again, and Go zeroes reused pages |
| The last 5,000 to 5,500 Raft entries | About 10 KB per commit | 3.4 has no flag for the count. A leader discards none for 30 s after it sends a snapshot |
| Garbage | `GOGC` percent of a 40 MB heap | Resident, although most of that heap is not |
| A fifth peer, while a member rejoins as a learner | 8 to 10 MB | Gone within 10 s |

Wrong guess: that the failure was the reconnection of every stream after the pause of all placers at 1,302 s. That pause added
at most 4 MB. The peaks are the rejoins at 1,402 and 1,505 s: one member's consecutive samples were 61, 71 and 61 MB.

## Options

Five members without placers took two 10 KB writes per second, four rejoins and seven pauses of 6 to 10 s. RSS was sampled
every 0.5 s. Each row changes only what it names, from `GOGC=25` and `GOMAXPROCS=2`, and covers three runs. The margin is the
worst by the soak's rule, comparing the first pause of all members and the next rejoin with the time before them.

| Setting | Final peak, mean | Highest | Margin | Cores per member | Verdict |
|---|---|---|---|---|---|
| `GOGC=100` | 103.5 MB | 118.0 | -9.0 | 0.066 | |
| `GOGC=25` | 78.6 | 83.2 | -4.7 | 0.064 | The previous setting |
| `GOGC=10` | 70.5 | 73.2 | -7.4 | 0.067 | Chosen |
| `GOGC=5` | 70.5 | 79.4 | -7.2 | 0.073 | No gain |
| `GOGC=2` | 68.3 | 70.1 | -6.7 | 0.083 | 2 MB for a quarter more CPU time |
| `GOMAXPROCS=1` | 79.2 | 82.8 | -4.9 | 0.051 | Large writes cause elections |
| `GOMEMLIMIT=60MiB` | 66.0 | 69.4 | -3.8 | 0.066 | A full log exceeds the limit, and Go then collects continuously |
| `GODEBUG=efence=1` | 51.6 | 57.7 | -4.1 | 0.070 | It never reuses a large object's addresses, so their metadata leaks; see below |

`GODEBUG=gcstoptheworld=2` made etcd exit at its start. `madvdontneed` is already the default. Removing the old identity before
adding the learner would avoid the fifth peer, but two rejoins could then leave three voters ([store-rejoin.md](store-rejoin.md)).

`GOGC=10` lowers the memory but, like every other setting, does not remove the spike. Its cost, as medians of six alternating
runs of `store_failover --trials 12` on three VMs, with the worst run in parentheses:

| Setting | Idle cores | 12 KB commit, ms | 60 KB commit | 29 MB of writes | Runs with an election during those | Leader paused | Leader crashed |
|---|---|---|---|---|---|---|---|
| `GOGC=25` | 0.43 | 5.7 (6.9) | 9.5 (11.7) | 1.1 s (1.2) | 0 | 113 ms (133) | 114 (128) |
| `GOGC=10` | 0.40 | 5.8 (11.1) | 10.1 (18.2) | 1.4 (1.9) | 1 | 113 (127) | 114 (121) |
| With `GOMAXPROCS=1` too | 0.36 | 7.3 (10.1) | 14.1 (19.3) | 2.7 (2.9) | 4 | 117 (119) | 120 (139) |

## The plateau

Five members on the 32-core machine took 120 faults, each followed by 300 writes of 10 KB: six rejoins, and otherwise a 6 s pause
of one, two or all members. One run each; the highest RSS in each 6,000 writes:

| Setting | 6,000 | 12,000 | 18,000 | 24,000 | 30,000 | 36,000 |
|---|---|---|---|---|---|---|
| `GOGC=25` | 142 MB | 159 | 163 | 167 | 165 | 171 |
| `GOGC=10` | 133 | 144 | 152 | 148 | 152 | 154 |
| `GODEBUG=efence=1` | 118 | 132 | 140 | 151 | 162 | 170 |

With a rejoin at every third fault, all three reached about 210 MB, probably because snapshots less than 30 s apart kept the leader from
discarding entries. Two of those runs ended after 15,000 writes, when a member received a SIGHUP, probably from the launching shell.

## The soak's rule was wrong

The rule allows 10% plus 4 MB, which is about the size of the spike, and samples every 10 s. So its verdict depended on which
rejoins a sample hit. A second sampler watched the same processes at another phase:

| Seed 3 | The soak's verdict | The same rule on the second sampler |
|---|---|---|
| `GOGC=25` | Fails by 0.2 MB | Passes by 1.9 MB |
| `GOGC=10` | Passes | Fails by 1.6 MB |

The first replacement discounted up to 10 MB of a rise between two samples. Its reviewer rejected it: the constant was fitted to
the failure, and could hide a spike that grows. The reviewer's rule is now in use. It applies the same limit to etcd's exact peak
(`VmHWM`) and to its median RSS, and both must hold. The old verdict is still printed, as `sampled_peak_excesses`.
A seed whose first rejoin falls in the last third can still fail.

## Soak runs

Every run, each on its own VM, with the runtime of 85ae69d. None had a violation. The last three used the new rule, and began
by filling the Raft log with 6,160 entries of the usual mean size.

| `GOGC` | Seed | Minutes | etcd's highest sampled RSS in each third, MB | Verdict |
|---|---|---|---|---|
| 25 | 3 | 30 | 63.2, 69.3, 76.7 | Fails: one member, with 62.4, 65.1 and 75.8 |
| 25 | 3 | 62 | 71.1, 79.9, 84.1 | Fails: nine workers' memory, four workers' descriptors |
| 10 | 3 | 30 | 56.8, 65.3, 70.9 | Passes, but not on the second sampler |
| 10 | 3 | 30 | 54.3, 58.4, 60.6 | Passes |
| 10 | 41 | 30 | 56.9, 58.5, 62.2 | Fails: two workers' memory |
| 10 | 42 | 30 | 52.9, 60.9, 70.7 | Fails: three workers' memory, one worker's descriptors. etcd passes by at most 0.3 MB |
| 10 | 43 | 30 | 61.6, 61.0, 66.9 | Passes |
| 10 | 44 | 30 | 56.8, 61.2, 63.6 | Fails: two workers' descriptors |
| 10 | 3 | 2 | 72.0, 73.0, 74.9 | Fails: one worker's descriptors |
| 10 | 3 | 18 | 81.5, 86.4, 86.7 | Fails: one worker's descriptors |
| 10 | 41 | 18 | 79.7, 81.2, 83.3 | Passes |

Each worker that exceeded the memory limit rose from about 45 to 55 MB. Every worker that failed stayed below the earlier peaks of others.

No soak reached etcd's plateau. The 62-minute run ended at 1,466 entries. With a full log, the medians still rose: 75.0, 77.6 and
80.2 MB with seed 3, and 72.7, 76.6 and 78.4 MB with seed 41. Only the accelerated runs above level off.

## `GOGC=10` was reverted

With the whole testbed on two virtual CPUs, `full_size_solve` took a median 2.3 s from detection to commit with `GOGC=10`, against
0.55 s with 25, and exceeded 10 s more often (fault-tests.md). That is not worth 7 MB.

## The plateau in the whole system

Four full-size soaks also sampled the members' Go metrics. In two of them, a second client overwrote one key with 10 KB about ten
times per second, to turn the Raft log over. Each cell has the median RSS and, in parentheses, the live heap (`next_gc` / 1.25), in
MB, over the five minutes before that time.

| Seed, and seconds between faults | Extra writes | 10 min | 20 | 30 | 40 | 50 | 60 | Entries |
|---|---|---|---|---|---|---|---|---|
| 41, 12 | No | 57 (41) | 64 (42) | 66 (43) | | | | 832 |
| 41, 2 | No | 70 (43) | 78 (46) | 86 (48) | 92 (51) | 97 (54) | 102 (57) | 5,192 |
| 3, 3 | From minute 8 | 75 (49) | 127 (87) | 138 (88) | 143 (87) | 148 (91) | 149 (89) | 24,242 |
| 42, 12, on the 32-core machine | Yes | 99 (71) | 137 (91) | 139 (91) | 147 (92) | 148 (93) | | 27,569 |

The live heap stops growing when the log reaches 5,500 entries, and the database stays at 3 MB and the goroutines at about 170. RSS
rose by another 11 MB after that, and was level for the last 15 minutes of both runs; its highest sample was 169 MB. A default soak
writes 28 entries per minute, of about 6 KB, so it would need over three hours to fill the log, and cannot show a plateau.

Seed 42 passed. Both 60-minute runs used b6b0d7d without a bytecode cache, and **failed**:

- Seed 3, on one placer's disk use of 132, 198 and 263 MB. The extra writes filled 64 MB WAL segments; another placer had reached
  262 MB in the second third.
- Seed 41, with 1,764 faults, on one worker's descriptors and memory ([descriptors.md](descriptors.md)), and on four violations of
  the 10 s limit. Epoch 1332 was committed 13.9 s after its detection. [placer-restarts.md](placer-restarts.md#several-slow-placers) has the causes.

| Option to keep less | Why it was not built |
|---|---|
| Store epochs as deltas | It would save at most the 30 MB of a full log. An old placer could not read them in a rolling upgrade |
| Push large entries out with tiny ones | It adds an fsync for each, and a member that was briefly paused would need a snapshot |
