# HTTP at a 250 ms deadline

At full size, the fast workload had 81% coverage over HTTP without a fault, and lost 7.6 and 8.8 coverage-seconds in a crash and a pause.
Gateways took 0.6 cores, and delayed links on one machine lost nothing. [The earlier guesses](gateway-fan-out.md) had not found the cause.

## TCP

A request's readings cross three links in turn: to a gateway, to the primary and to the backup. The delayed links model neither a congestion window
nor pacing. So one burst and its one-byte answer were timed through a TUN device with a round trip of 20 ms. Single runs on a busy machine, in ms:

| Burst | MTU | Congestion control | First on its connection | Median afterwards |
|---|---|---|---|---|
| 1.2 MB, a request of 50,000 readings | 60,000, as on the VMs | BBR, as on the VMs | 175 to 231 | 34 |
| 270 KB, the same compressed | 60,000 | BBR | 107 | 25 |
| 400 KB, a primary's part | 60,000 | BBR | 166 | 44 |
| 70 KB, the same compressed | 60,000 | BBR | 74 | 27 |
| 400 KB every 100 ms | 1,500 | BBR; CUBIC | 187; 179 | 40; 32 |
| 400 KB every second | 1,500 | BBR; CUBIC | 188; 172 | 39; **155** |

BBR paces a burst over up to one more round trip, on each of the three links. A new connection takes most of the deadline, and with CUBIC so does one that was idle.

| Not kept | Why |
|---|---|
| `SO_RCVBUF` of 2 MiB | It took the first 1.2 MB from 175 to 73 ms with the VMs' MTU, and gained nothing with 1,500. It also ends the kernel's tuning. |
| CUBIC on the gateways' links | It gains 6 to 22 ms a link, but it is the host's choice, and a lost packet costs it far more. Not run on VMs. |
| Senders that follow the owners | It saves one link, but needs another API and no load balancer. Not built. |

## Where the time goes

**Question for 30 VMs.** Which hop takes the time? 420 workers, 10 gateways, 2.1 million readings/s, TLS, and temporary log statements. One run of 14 s each, on the same VMs;
20 core-hours. The table has the median and the slowest 1%, in ms after a window's end. The hosts' clocks were not corrected, and most differ by under 15 ms.

| | Before | Forwarding compressed | And each sender at one gateway | Compressed, 16 senders | Two gateways, `?redundant=true` | Limit |
|---|---|---|---|---|---|---|
| The request is posted | -6 | -6 | -6 | -7 | -7 | -8 |
| A gateway has decoded it | 44; 330 | 39; 142 | 38; 79 | 26; 199 | 25; 57 | 2 |
| The primary has applied its part | 70; 335 | 62; 140 | 50; 87 | 40; 197 | | 12 |
| The backup has acknowledged it | 100; 186 | 88; 157 | 75; 114 | 66; 127 | | 32 |
| Rows leave | 103; 193 | 91; 163 | 78; 118 | 70; 132 | 33; 67 | 32, or 2 |
| The sender has its answer | 160; 446 | 132; 259 | 113; 167 | 103; 257 | 44; 79 | 52, or 12 |
| On-time coverage | 87% | 99.4% | 99.5% | 99.1% | 100% | |
| Gateways' cores | 4.9 | 4.7 | 4.3 | 5.5 | 3.1 | |

Rows must leave by about 165 ms. The median met that, but **the tail was a feedback loop.** A slow answer made the sender retry at 200 ms, which could no longer be on time.
The retry occupied an open connection, so the next window's request probably opened a new one: its body took 130 to 300 ms. In a crash that lasted for 12 windows, and
cost 0.72 coverage-seconds. The gateways' return cost another 0.81: each sender's first request to them took 165 to 570 ms.

A gateway's 45 ms of CPU time in a window is spread out: 14 for its rows, 10 for forwarding and replication, and, by estimate, 14 for the wake-ups of 70 messages, most of them probes.

## Changes

| Change | Reason |
|---|---|
| Forwarded and replicated readings are compressed | 20 bytes become 5 to 9, for 50 ns at both ends together |
| Requests may have `Content-Encoding: zstd` | 20 bytes become 4 to 9. Gzip is too slow, and needs a thread. |
| The testbed's sender repeats an open request only while the result can be on time | See above |
| It selects the gateway with the fewest open requests, and checks all every fifth of the deadline | A request to a paused gateway is lost, so it must not be sent |
| A gateway that has recovered first gets a copy of a request | That opens the connection and its window |
| `--ingest paired-http` | Each window goes to two gateways with `?redundant=true`: one link, and no epoch in a failover |

Staying at one gateway has the shortest tail, but leaves a sender two open connections, and a failover needs four. So the sender still takes the gateways in turn. With CUBIC, it then needs
`net.ipv4.tcp_slow_start_after_idle = 0`.

## Full size

**Question for 70 VMs.** Do 1,200 workers now have 99.9% over HTTP, and what does a power domain cost? A gateway's frames and handshakes grow with the workers, and 32 cores carry neither those nor real TCP.

80 VMs, of which 10 with two cores ran only the gateways; seed 2; about 73 core-hours. The root's power domain fails with two gateways, and returns after 4 s. LCS lasts until the next fault,
20 s later. The runs followed each other on the same VMs, one of each, and had other changes to the gateways too. The earlier figures are from other VMs, with gateways beside the workers.

| | Earlier | Forwarded | Two backups, fewer probes | Two backups | `paired-http` |
|---|---|---|---|---|---|
| Coverage before the first fault; target 99.9% | 81% | 97.2% | 98.6% | 82% | **99.75%** |
| LCS of a crash; a pause; target 0.1 | 7.6; 8.8 | 7.8; 13.2 | 4.5; 2.9 | 10.2; 10.0 | **0.26; 0.21** |
| Gateways have sent their rows, ms: half, last | 139, 208 | 91, 114 | 81, 105 | 98, 155 | 35, 65 |
| Latency, ms: median, slowest 1% | 235, 238 | 183, 229 | 165, 214 | 209, 212 | 143, 221 |
| Gateways' cores | 5.9 | 5.3 | 4.5 | 5.2 | 4.0 |
| Workers' cores; waiting for a core | 26; 21 | 25; 20 | 20; 12 | 27; 32 | 27; 24 |
| The most CPU time that a host lost to other tenants | | 49% | 27% | 54% | 55% |

**Both targets are missed, and forwarding did not improve in a fault.** The three forwarded runs follow the machines more than the code: the third had four evacuations of slow clusters.
No sum or coverage was wrong. That third run had one violation: a provisional classifier result at 34% coverage raised an alert with a score of 4.35, on a deviation of 0.02 sigma. Its cause is [W180](bugs/W180-young-trend-extrapolated-across-a-gap.md).

With `paired-http`, the windows around the fault cost 0.16 and 0.12, and later epochs and slow hosts the rest. Its rows leave in time, so the losses are downstream of the gateways.

| Tried, and not kept | Outcome |
|---|---|
| Two backups for each gateway instead of six, at a short deadline | 23 frames to backups in a window instead of 63, and about 5 ms less of a gateway's 53. But a survivor then takes over half of a gateway, not a sixth, and the runs show no gain in coverage. |
| No probes to the peers for a confirmation while the placers answer | 49 messages in a window instead of 69. While a domain returned, rows left at 110 to 155 ms instead of 80, probably because the placers were busy. |
| A backup connects to its shards' workers in advance | A wrong guess: it already did, and the change's test passed without it. It was in all of these runs. |

Only the last forwarded run had the sender's rule that a failed health check makes a gateway start with a copy. Before, one that had crashed between two requests started with a whole window.

## What stands in the way

| Gap | Measurement |
|---|---|
| Forwarding leaves little time | Rows leave at 80 ms, and at 153 in the slowest 1%, against about 165. Each window needs all ten gateways on time, in up to three roles. One slow VM can delay a third of the sources. |
| A failover saturates the survivors | A gateway takes 0.53 cores, most of it for frames and wake-ups. With two gone the busiest takes 0.77, rows leave at 116 ms and at 213 in the slowest 1%, and gateways shed. |
| LCS 0.1 | By calculation, two of ten gateways own 40% of the sources as primary or backup. An epoch after 300 ms then costs 0.12, with idle gateways. |

So a deadline of about a dozen round trips needs `?redundant=true`. Not tried: more gateways, and rows that do not wait for the backup, which needs a change of [the protocol](http-forwarding.md).
