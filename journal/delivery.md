# Delivery and the cost of a frame

## Problem

A frame cost 139 to 250 µs on sockets, of which the tables took 12 to 16. Every transmission had its own acknowledgement, and a late
one caused signed copies, which fed the overload that had made it late. With 100 ms windows, TCP's 200 ms minimum retransmission
timeout is longer than the slack.

## Design

| Part | Decision | Reason |
|---|---|---|
| Confirmation | One request confirms every earlier frame of its link. Up to 3 in a burst, then one per 0.2 s. | Each of a long window's few frames keeps its own request, so cuts and losses cost a 1 s deadline no more than before. |
| Short windows | One request a second. The next frame asks the kernel (`SIOCOUTQ`) whether the previous ones were delivered. | An acknowledgement costs a write, a wake-up and a timer. The check costs one system call in a process that is awake. It notices a cut within one window, sooner than a request every 0.2 s. |
| Timeout | The median of five round trips, plus 25 ms | See below |
| Busy receiver | A frame that its host has acknowledged is not copied. Probes follow every 0.3 s, in case a proxy holds it. | A copy would reach the same process, and cost it a verification and a signature. |
| Budget | One token bucket for copies, probes and reports. Useful copies are refunded, and a proven route is free. | It replaces the adaptive margin and the byte budget. The old budget also limited a real cut: it delivered under 70 of a burst of 100 large frames. |
| Backlog | Nothing is written to a link that is later than its frames' deadline. | Frames expire in the sender, so lateness removes work. |
| Loss | After a useful copy, the next 1,200 frames each have a request. | Only a lossy network pays for long. It was 60 s, which [a gateway paid](device-failover.md) for one copy. |
| Round trip of the schedule | The longest of the links' slowly rising minima | A mean would shorten the flush times under load, and so add frames. |

Reports are charged to the budget but never refused: the placers need them most when it is empty.

**Links in advance.** A link's `Hello` and first frames follow the TLS handshake without waiting for an answer, so a new link costs two
round trips. Senders connect when they adopt an epoch, and earlier to the fallback workers and to forwarders. After a rebalance the
previous epoch finishes the open windows meanwhile. A repair of any domain but the root's still pays the two round trips.

## Wrong guesses

- **TCP's estimator, the mean plus four deviations.** In the simulator's test with 15% loss, five seeds lost 0.81, 0.33, 0, 0 and 0
  coverage-seconds, against 0.29 to 1.57 without alternate routes. Each retransmission raised the timeout for several windows. With
  the median, and without samples that a copy had overtaken, they lost 0, 0.48, 0, 0 and 0. An unlimited budget changed nothing.
- **TLS took 10 GB in 1,200 workers because of the event loop's buffers.** The commit that added `TlsTransport` says so, and it is
  false: 23.5 GB became 22.9. The buffers were reserved but never touched. Each worker imported `cryptography.x509` (6.1 MB) and
  initialized OpenSSL (3.4 MB) after the fork. The testbed's fork server now does both, which leaves 1.4 MB. A real machine runs one worker and gains nothing.
- **Penalize every needless envelope.** A paused receiver answers all of its copies and probes at once. That ran the debt to over twice the
  budget, and a real cut 3 s later got no copy; the simulator found it in two schedules. Now only an outage's first copy is penalized,
  probes delay only further probes, and the debt from penalties ends within 2 s.
- **Compress every row frame above TCP's initial window.** It takes 46 µs for 17 kB with warm caches, but was 6.5% of the CPU time of
  60 workers. The threshold is 32 KiB.

## What a wake-up costs

One hundred processes on one core pass 2 kB around a ring of loopback sockets, so that every hop has cold caches. µs of CPU time per
hop, as the range of three intervals on a busy machine:

| Hop | µs |
|---|---|
| uvloop reads and writes | 50 to 54 |
| Plus a deferred call | 63 to 67 |
| Plus replacing a timer | 75 to 80 |
| The same with a `timerfd` through `ctypes` (not adopted) | 81 to 85 |
| The first row with uvloop's TLS | 82 to 89 |
| The first row with an `SSLObject` driven directly | 70 to 80 |
| The same without the `ssl` module's Python wrappers (not adopted) | 76 to 82 |

So an idle process now advances directly after its input (14 µs), and `TlsTransport` drives OpenSSL (about 10 µs). A hop with TLS and a timer
still takes about 100 µs before any of the project's code. What counts is the number of wake-ups.

## Compression

Zstandard level 1 after a transposition by byte column. The cells are the compressed share, with µs to compress and to expand.

| Data | No transposition | 16 columns (adopted) | One column per byte of a row |
|---|---|---|---|
| 300 rows of float64 values | 0.71; 33, 16 | 0.67; 26, 20 | 0.58; 22, 7 |
| 300 rows of float32 values | 0.41; 42, 16 | 0.42; 39, 20 | 0.34; 26, 16 |
| 12,500 raw readings | 0.52; 589, 210 | 0.38; 199, 163 | The same |

The last column would need the row's width in each frame. Records keep the delta against the link's previous one, which removes repeats.

## Results

An idle 32-core VM, one run per cell unless it has several figures. The commits also contain other changes to the worker and to the
heartbeats, so the differences are not those of this entry alone. The ring above is the only measurement of single changes' CPU time.

| `benchmarks.main_job fast --seed 11 -- --producers 8 --tls`, 1,200 workers | Workers' cores | Median, ms | Memory, GB |
|---|---|---|---|
| d409cd1: a request every 0.2 s, the event loop's TLS; three runs | 14 to 16 | 48 to 60 | 23.5 |
| Direct advance, `TlsTransport`, a request every second; 10 s | 13.3 | 42 | 22.9 |
| Also shared TLS libraries, and fewer heartbeats; 20 s | **10.8** | 37 | **18.0** |
| Shortly before that, with `--no-trace --aggregates-only`; 20 s | **9.1** | | |

**The targets of 8 cores and 13 GB are missed.** The 20 s run lost 0.13 coverage-seconds, all in its first three windows. Data frames take
about 5.3 cores, and heartbeats and relays' probes 2.1. In a profile of 200 workers no function of the project has over 4% by itself,
apart from the two that contain the system calls. Fewer, fuller workers are the remaining lever. A further run, in which the host withheld
about half of the VM's CPU time, lost 74% of the coverage, and sent 3,371 frames per window instead of 2,435.

| 60 workers, aggregates only, no TLS, two runs | This design | Prototype | Ratio |
|---|---|---|---|
| Workers' cores | 0.83, 0.96 | 0.25, 0.27 | **3.4, 3.5** |
| Median latency, ms | 10.3, 11.7 | 4.5, 5.2 | 2.3, 2.3 |

The producers send after 5 to 6 ms of that latency. Every one of these workers is also a relay, which the prototype lacks.
With 20 ms windows and a 100 ms deadline, the same fleet covered 100% of 400 windows on 3.3 cores, with a median of 7.7 ms. On the starved
VM it covered nothing.

### Packet loss

`benchmarks.faults.broken_links local --round-trip-ms 40 --window-ms 100 --deadline-ms 250 --sources 2000 --operators 150 --clusters 10
--placers 1 --hosts-per-domain 1 --faults loss_everywhere`, with 1% loss and TLS. Without loss the median is 90 ms.

| Variant | Workers | Windows | Coverage | Median, ms |
|---|---|---|---|---|
| Copies only, as on a kernel before 6.15; busy machine | 10 | 310 | 96.2% | 179 |
| With a minimum retransmission timeout of 20 ms; busy machine | 10 | 210 | 98.8% | 141 |
| The final code, with a request every second | 10 | 510 | **97.2%** | 146 |
| The same | 50 | 510 | **99.3%** | 134 |

With 50 workers a row frame has about 40 rows, as at full size. With 10 it has 200 rows in 8 packets, which is near CUBIC's window at
this loss rate. Whether the fall from 98.8 to 97.2% is noise or the cost of rarer requests was not isolated. Full size was not run with loss.

### Many pipelines and subscribers

| One crash of the root's domain | Lost coverage-seconds |
|---|---|
| 1,000 subscribers in 20 processes (`benchmarks.faults.many_subscribers`) | 0, 0; the slowest results after 182 and 220 ms |
| The same with one extension of a timeout that fires late (not adopted) | 0, 0; after 620 and 266 ms |
| 1,000 subscribers in 8 processes, which the crash saturates | 0, 0.018, 0.112 |
| 500 pipelines on 10 cores | **0.37**; see [H115](bugs/H115-many-pipelines.md) |
