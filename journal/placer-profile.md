# Where a placer's time goes at 12,000 workers

At ten times the brief's size, each placer took 0.8 to 1.0 cores at rest on separate machines, and the one-machine benchmark had not shown it.
This entry finds the causes. It changes one line; the redesign that it argues for is not built yet.

## Why the benchmark missed it

It measured no CPU time, shared one clock among all workers, and had no stall or reconnection. It had also stopped working: it built
`Heartbeat` and `ProbeReply` with fields that they no longer have, and no test runs it.

`python -m benchmarks.control_plane.reaction --seeds 1 --profile DIR` now gives each emulated worker its own key, clock, listener and five TLS
links. Each host of 60 workers stalls once in 20 s for a mean of 30 ms, and six links a second are reset. It runs no operator and no link
between workers, so it has no link reports, and path probes pass at once. All runs below shared 32 cores with other work, at a load of 10 to 28.
Each figure is from one run.

Two faults of the emulation looked like faults of the placers:

- With 1,200 workers in a process, their own handshakes made a returning domain late: 66 s, 12 joins and 3 evictions. With 300 it takes 7 to 12 s.
- Workers that did not listen were evicted for `late data links`, because each placer's dashboard subscribes to the outputs. So five dashboards
  are witnesses enough to evict an output's worker. Since the workers acknowledge them, one whole run had no eviction.

## The phases

For the busiest placer, from the last run. CPU time includes the 4 s after the phase's last epoch.

| Phase | Seconds | Epochs | Event loop; threads; sidecars and etcd (CPU s) | Loop's peak (cores) | Limit |
|---|---|---|---|---|---|
| Start | 25.6 | 22 | 24.8; 0.3; 2.7 | 1.0 | 7 s for 12,000 handshakes at the measured 0.6 ms; 0.7 s for the 1,200 relays' |
| Rest | 20.4 | 0 | 8.5; 0; 1.6, which is 0.50 cores | 0.49 | 0.04 cores for one report per cluster and second at 69 µs |
| Crash of 2,400 | 0.47 until a client has the epoch; detected at 0.04 | 1 | 2.3; 1.4; 0.5 | 0.86 | About 0.03 s: one prepared repair and one commit |
| Their return | 6.5 | 3, then 3 to rebalance | 7.7; 6.5; 0.9 | 1.0 | 1.4 s of handshakes |
| Pause of 2,400 | 0.74; detected at 0.42 | 1 | 2.3; 1.8; 0.5 | 0.64 | The report timeout of 0.32 s, and a probe |
| Their return | 1.4 | 1, then 3 to rebalance | 2.9; 1.5; 0.5 | 0.88 | |

Percent of that process's samples, by py-spy at 100 Hz:

| Work | Start | Rest | Crash | Pause | Return after the crash |
|---|---|---|---|---|---|
| Reads, TLS, decoding and the event loop | 25 | 46 | 34 | 25 | 19 |
| Writes; at rest these are the reports' acknowledgements | 11 | 23 | 10 | 10 | 9 |
| Handling relay reports | 7 | 22 | 10 | 8 | 6 |
| TLS handshakes and `Hello` | 29 | 0 | 0 | 0 | 10 |
| Admission, mostly choosing path probers among all workers | 10 | 0 | 0 | 0 | 3 |
| Counting and sending votes | 6 | 0 | 0 | 1 | 2 |
| Fleet time | 3 | 4 | 1 | 3 | 1 |
| Probes, closes, epochs and the rest | 8 | 5 | 5 | 5 | 3 |
| Planning threads: prepared repairs and the rebalance | 1 | 0 | 39 | 49 | 46 |

## Findings

1. **At rest, nine tenths is the relays' reports, not the workers' connections.** That was my wrong guess: 12,000 idle links cost almost nothing.
   1,200 relays report five times a second to every placer. With a quarter of the reports, the loop fell from 0.58 to 0.28 cores in consecutive
   runs, so a report costs 69 µs, three quarters of it outside its handler. But a pause was then detected after 1.0 s instead of 0.4. So neither a faster
   handler nor a longer interval reaches 0.25 cores with a commit in 0.3 s. Registering through relays will not either. Silence must be noticed by
   other relays, which report only changes, with a slow report as the fallback.
2. **The connections cost at the start and in a return.** The loop is saturated for 25 to 55 s at the start. Whether that is why etcd lost its quorum
   on separate machines was not tested. Registration through relays removes nine tenths of the handshakes, and
   votes by cluster most of the counting.
3. **A crash is detected in 0.04 to 0.12 s, but its epoch arrives 0.4 to 0.5 s later.** The loop is then nearly saturated by 2,400 closes on top of
   the other relays' reports. With a quarter of the reports that part took 0.37 s, so they are not its main cause. A profile of 100 Hz over the whole
   phase cannot divide those 0.4 s; that needs a trace.
4. **Every epoch makes every placer prepare eight repairs again,** for 1.4 s of a thread that shares the interpreter's lock with the loop. A fault, its
   return and the rebalance take 5 to 7 epochs, and the rebalance 10 s of such threads. They belong in another process.
5. **A sixth of the time at rest was one comparison.** A cache keyed by the set of members compared 12,000 equal elements on every tick, after any epoch that
   did not change them. The detector now keeps the same object. That share fell from 17 and 21% of the samples to 0. The loop's total, 0.61 and 0.66 cores
   before and 0.42 to 0.58 after, is blurred by the machine's load.
