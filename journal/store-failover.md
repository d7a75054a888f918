# Commit latency when etcd's leader is lost

## Problem

The whole recovery should take about 300 ms, and the worst case loses etcd's leader too. The floor is one election
timeout (followers refuse votes until their own has passed) plus about four round trips: pre-vote, vote, forwarding and
replication.

Figures are from `python -m benchmarks.store_failover`: five members, mutual TLS, 12 KB commits, 30 faults per cell, median
(maximum) in ms. The machine, a 32-core AMD EPYC, was shared, with a load average of 15 to 60 unless stated. The rows of
one table ran at the same time.

## Hedging

A follower forwards a write once. Without hedging, a write that went to a paused leader hung until etcd's own timeout of
over 5 s. A short timeout with retries would instead abandon writes that are merely slow. Every store call is idempotent,
so the client sends it again after 20 ms, or 1.5 times the recent median latency, and takes the first response. It
slows down as the call ages.

The first version cancelled the losing requests. That closed their connections, so the next call paid for a TLS handshake,
and uvloop logged a fatal error for each handshake that was cut short. The second version let requests run to their own
timeout, with one connection each, and failed the soak (fault-tests.md).

The third has at most four connections per member. It tries the members in turn, and an attempt replaces the call's
previous one at that member, except the oldest, which may be merely slow. An abandoned request is cancelled at an age of
100 ms, but never during its handshake; without that exception the fatal errors returned on a busy host. A slow call also
polls the local member's status, and is sent again as soon as that names a leader in a new term.

| Client, 60 alternating pauses of the leader each, 13 KB, 4 cores | Median | 90th percentile | Client CPU, median |
|---|---|---|---|
| Second version | 125 | 159 | 17 |
| Bounded connections alone | 128 | 159 | 20 |
| With the status poll every 2 ms | 112 | 135 | 38 |

The poll's interval is now 4 ms, to save CPU. What remains is etcd's election timeout.

## Where a fault-free commit's time goes

Five members and the client on 4 cores and one disk; 60 calls per row, 30 ms apart, so CPU caches are cold. Medians in ms.

| Call | Latency | Client CPU |
|---|---|---|
| `fdatasync` of 13 KB by one process | 1.3 | |
| Status: HTTP, TLS and etcd's JSON gateway only | 3.3 | 1.5 |
| A local read with a 13 KB request | 4.4 | 1.7 |
| Commit of 1 byte | 7.0 | 1.9 |
| Commit of 13 KB | 10.2 | 2.1 |
| The same after 11 s idle, with a 10 s keep-alive (15 calls) | 20.0 | |
| The same with an unlimited keep-alive (15 calls) | 9.0 | |

Back to back, a commit takes 6.2 ms. It is one round trip, and encoding costs 0.2 ms. The only large cost that was ours
was the handshake after an idle period. A leader polls the store every second, but a follower does not, so it fell on a
new leader's first commit. With a bounded pool, connections need not expire. The rest is 1.5 ms of aiohttp, about 3 ms of
gateway, and Raft with five syncs to one disk. gRPC would avoid the gateway; it was not tried.

## Election timeout

| Timeout / heartbeat | Leader paused | Leader killed | Idle cores, all five |
|---|---|---|---|
| 250 / 25 | 296 (416) | 318 (487) | 0.32 |
| 150 / 15 | 198 (250) | 187 (275) | 0.45 |
| 100 / 10 | 144 (174) | 147 (320) | 0.64 |
| **100 / 20** | 133 (239) | 120 (291) | 0.40 |
| 50 / 5 | 86 (131) | 84 (142) | 1.06 |
| 50 / 10 | 79 (178) | 75 (172) | 0.64 |

Wrong guess: that five ticks per timeout would split votes more often than ten. The medians are no worse, at 60% of the CPU.

At a load average of 150, with each cluster in its own scheduler session, 30 s idle and 300 commits caused no election at
50, 100 or 150 ms. Writing 29 MB caused one at 50 ms only. Without its own session and at a load average of 110 to 200, a
cluster behind the delay proxy had 21 to 29 needless terms at 100 ms, 9 at 200 ms and 2 at 300 ms, and single commits took
up to 5.7 s. So no short timeout is stable when etcd is starved. 100 ms is the default: 50 ms gains about 50 ms, and costs
60% more idle CPU and elections during a deployment.

| Round trip | Timeout | Commit | Leader paused | Needless terms |
|---|---|---|---|---|
| 20 | 100 | 29 | 239 (441) | 1 |
| 20 | 200 | 29 | 358 (730) | 0 |
| 60 | 100 | 71 | 566 (702) | 1 |
| 60 | 200 | 71 | 589 (1,127) | 0 |
| 60 | 300 | 71 | 690 (1,618) | 0 |

(Load average 110 to 150; constant delay, without jitter or loss.) Wrong guess: that the timeout must be several round
trips. Heartbeats are pipelined, so only jitter matters to stability, and a split vote costs a whole timeout. Keep 100 ms
at these distances. On a link that loses packets, a TCP retransmission exceeds it; that was not measured.

## Slow disks

etcd sends nothing while it syncs, so a short timeout can turn a slow disk into an outage. With every `fdatasync` of three
members delayed by 250 ms, for a minute:

| | Commits per 10 s | Terms |
|---|---|---|
| Fixed 100 ms | 10, 1, 0, 0, 4, 0 | 107 |
| Restart with four times the timeout when no write commits for 4 s | 13, 16, 14, 10, 13, 17 | 26 |

The first trigger was six consecutive polls that saw a new term. It also fired on the benchmark's real faults, and the
members reached it at different times, which failed the test once. The trigger is now a probe write.

A leading placer with one slow disk keeps asking for Raft leadership, so repeated transfers back off. The test of that case
passes without the backoff too (7.1 s against 6.8 s), so it has no measured gain; it only bounds the rate of transfers.

## CPU, memory and disk

| GOMAXPROCS | Idle cores | Leader paused | Second run, load average 150 |
|---|---|---|---|
| 32 | 0.28 | 116 (155) | |
| **2** | 0.27 | 107 (235) | 0.25 cores, 134 ms paused, 120 ms killed |
| 1 | 0.20 | 124 (195) | 0.18 cores, 135 ms paused, 135 ms killed |

1 saves 0.07 cores in all and costs about 10 ms of recovery, so the default is 2. The environment variable overrides it.

Over 15,000 commits of 12 KB with the last 1,000 kept, a member's database stayed at 15 MiB. From commit 5,000 on, its
directory stayed at 200 to 202 MiB and its memory at 213 to 233 MiB; etcd keeps 5,000 entries in memory for slow followers.

## A test that assumed the livelock

The slow-disk test expected the election timeout to grow within 60 s. In one run the members found a lasting leader at term
8 and kept committing, so the supervisor correctly changed nothing and the test failed. The test now pauses any leader for
1 s every 5 s. Its assertion, disk delay and time limit are unchanged.

## The status poll was removed

Two alternating runs of 10 faults each on three cores, as medians in ms. With the poll, the next commit came 113 and 122 after a pause
of the leader, and 114 and 129 after its crash. Without it: 116 and 125, and 122 and 117. That saves no window.

The same runs show a cost of [starting empty](store-generations.md). With 29 MB written just before, a member's rejoin had a median
of 1.0 to 3.5 s and a worst case of 11 s in every run; it used to take 0.4 s. The cause was not traced. Commits continue meanwhile.
