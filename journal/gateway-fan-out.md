# Gateways at real round trips

With 100 ms windows at full size, C37.118 gateways covered 37% and HTTP gateways nothing. Both had worked on loopback.

## Delayed links

The kernel of the development machines has no netem. So `--round-trip-ms` holds each process's output in one queue, which costs a wake-up for each burst of sends.
A delay at the receiver would cost one for each frame. Even so it about doubles the workers' CPU time, and 32 cores carry 480 workers with it, not 1,200.

## HTTP: the sender

The guess had been that a cancelled request closes its connection. The first run with delayed links showed something simpler. An answer takes three round trips and about 25 ms
of work, 75 to 100 ms in all. The testbed's sender waited for a window's answers before it sent the watermark and the next window. Once 190 ms behind, it stayed there.

It now sends a 100 ms window as one request with `watermark_ns`, and waits for the previous answer only while a retry could still be on time. With 120 workers and 20 ms on an idle machine,
six runs lost nothing before their fault, at a median of 115 to 126 ms.

On 70 VMs it still failed. Until its first answer the sender's retry timeout was 50 ms, so it posted each request to all five gateways: 7.6 Gbit/s. They shed load, no answer came in time,
and the timeout never grew. Now a request that is given up counts as a response time, and each open attempt doubles the timeout. A real sender needs both.

## C37.118: frames for each gateway

A gateway sends a frame to each worker that has a leaf of its sources, at about 45 µs each. Shards were dealt in turn, so each gateway had sources in every leaf.

| Option | Outcome |
|---|---|
| More gateways | Each still reaches most leaves, and the workers get more frames. By calculation; not run. |
| Partition by the leaves of the claimed sources | Known only after the claims, and each move is an epoch. Not built. |
| Fixed arcs of a ring | A gateway's loss shifts every arc. Not built. |
| **Runs of consecutive shards** | A connector file is usually ordered by region. The planner prefers the owner of an adjacent shard while it is below its share. |

That change alone, alternating three times on an idle machine, with 480 workers, 5 gateways, TLS and 20 ms. The testbed's concentrators each have one region of about 2,500 sources in both columns.

| | Dealt in turn | Runs |
|---|---|---|
| Frames per window | 4,852 to 5,007 | 1,896 to 2,252 |
| Median latency, ms | 174 to 228 | 95 to 102 |
| Gateways' cores; workers' cores | 3.8 to 4.2; 18.8 to 19.8 | 2.4 to 2.5; 10.0 to 10.6 |
| Runs without a loss before the fault | 0 of 3 | 3 of 3 |

Of 16 regions, a gateway has a part in 7 at the start, and in 8.6 after seven failures and returns; dealt in turn, 16 and 11.6.

**A late gateway doubled its frames.** On 70 VMs a gateway that was on time sent 547 frames per window, and a late one 1,000 to 1,800. At half of the slack an owner reports the sources that have not
sealed, so that silence delays no result, and a late owner reported all of them. It now omits the sources that have advanced since its previous report, if they are over a quarter of its own. In a
test with 96 workers that takes 192 frames to 96. The price is that the first window of a large outage waits for the next flush.

## Three feedback loops

On 70 VMs with 10 gateways, C37.118 took 25 s to recover from the loss of two, and HTTP never held. The guess was work in proportion to all 40,000 sources. A profile found
little: one scan of about 1%. Most of the work is per frame and per reading. But three mechanisms added load to a gateway that was late.

| Cause | Evidence | Change |
|---|---|---|
| A probe that was unanswered for one interval, 56 ms, opened a [tunnel](gateway-tunnels.md), and the direct answer closed it. Each of its messages is signed. | 8 to 11% of a starved gateway's samples were in receiving those, also without HTTP readings | A tunnel opens only if TCP has acknowledged nothing for 0.1 s. A real cut can take one more interval to notice. |
| Shed sources were reported at half of the slack, in a second frame to every worker | Five gateways shed for 18 to 43 s, with twice their frames. In a test with 96 workers: 192 frames, now 96 | They are not reported if that would take over a quarter of a window. Results then wait for their release, and call them `cut_off`. |
| The testbed's sender cancelled a request at its deadline, which closed the connection. A new one needs round trips for two handshakes and for its TCP window. | Nearly all of each sender's first 30 requests timed out, and 110 to 150 ms was common afterwards. The cause is inferred from that. | An attempt outlasts its request. A real sender needs the same. |

So the first guess about HTTP, above, was right for real links. The delayed links do not model TCP's window.

**Takeovers are paced** below a 500 ms deadline. The repair epoch used to give each survivor its part of the orphaned shards, while it was the only owner of others and was connecting to
the repaired leaves. Now a gateway gains one shard a second, and none above 70% of a core. All steps are planned first and then deferred, because choosing among the free gateways would split the runs.
The price is some seconds with one replica. The adapter also maps about one concentrator between two polls, not all of them.

An unsaturated gateway now sheds only after a lag of 0.6 s. That was three intervals, which a 250 ms deadline makes 0.3 s.

### Result

One run each on 70 VMs, with 1,200 workers and 10 gateways. The second has all of these changes and others, so it does not show what each gains. No checked result was wrong.

| | Before | After |
|---|---|---|
| C37.118: lost coverage-seconds by a crash; by a pause | about 6.6; 4.4 | 0.69; 1.22 |
| Until the first full result after the crash | 24.8 s | 2.0 s |
| Cores of all gateways | 7.1 | 6.1 |
| HTTP: coverage before the fault | never full | 81% |
| Cores of all gateways | 6.4 | 5.9 |

**Neither input meets the target, and the CPU time was not halved.** The tunnel change alone has no measurable gain on a busy machine with 60 workers. In three alternating runs the gateways took
1.48 to 1.84 cores without it and 1.59 to 1.95 with it. Only the omitted reports have a gain of their own, in the test above.

### Open

[Devices through a power domain's loss](device-failover.md) continues the items on C37.118.

- [The cause of the slow HTTP answers](http-latency.md) was found later. They took from 90 ms to over the deadline, also on open connections. So closed connections were at most a part of the cause. Gateways take 0.4 to 0.8 cores, and the first rows leave
  45 to 150 ms after a window's end. A request waits for its slowest primary and backup, and a shard's rows wait while its backup is down.
- Pacing causes an epoch each second. In the planner alone, with 9 gateways, that ends 5 to 16 steps after two have returned. On the VMs it hardly ended: one gateway was evicted four times before
  the first fault. No rebalance ran in that time. The reconciler does not postpone one for such epochs, but does for slow workers, and there were four evacuations. That was not verified.
- Sources that stay silent still cost a second frame per window to each of their workers.
- A gateway connects to the forwarders of all of its workers, which is most of the fleet, at 50 TLS handshakes a second. That cost was not measured.
