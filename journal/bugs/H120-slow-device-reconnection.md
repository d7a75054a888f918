# H120: a restarted gateway reconnects 400 devices a second

**Found by:** An acceptance check with 4,000 devices: about 12 windows were incomplete, 9 of them partly covered.

**Cause:** Connections were paced in batches of 16 every 32 ms, so that handshakes would not starve the open connections. The core was mostly idle.

**Fix:** Batches of 64. Single runs of that check on a busy, shared machine:

| Batch and interval | Incomplete windows | Partly covered | The gateway's core while it connects |
|---|---|---|---|
| 16 every 8 ms | 8 | 5 | 73 to 89% |
| 64 every 32 ms | 7 | 4 | 81 to 87% |

The first row also had the regular expression of [H118](H118-pmu-stream-starts-within-a-frame.md).

**Limit:** About 1,100 devices a second, now bound by CPU time. In a profile no step dominated: connecting, three commands, two
configurations, the field table and a log line each took 4 to 10%. 19,000 devices in 3 s would need the handshake in a kernel.

**Test:** None; it is a speed target.
