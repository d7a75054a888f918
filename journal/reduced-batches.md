# Reducing in the producer

## Problem

Producers sent every reading: 140 Mbit/s at the reference size, in batches of many packets, so 1% loss delayed most
windows. They also kept whole windows, which ruled out long ones, and had no notion of a reading's identity, so a retry
counted twice.

## Options

| Option | Outcome |
|---|---|
| Running moments for each window, plus a hash set of identities | Not built. 10 s of identities are 20 million entries with a cache miss each. The sum would depend on the order of arrival, and raw leaves would need a second store. |
| numpy only | Not built. Any order across calls needs a sort and a merge with the last 10 s in every call. |
| **One time-ordered segment for each source and metric, in Numba** | Chosen. The identity check is one comparison for an ordered reading. The same segment gives raw readings in time order. Readings over 10 s old are folded into moments when a segment is full, and the rest at the seal. |

Numba costs about 8 s once for each installation, and then its import in each producer. Workers and subscribers do not
import it, so the union of differing copies uses a numpy reducer.

Prefixes never applied to pipelines with a user-defined leaf, so deleting them costs raw leaves nothing.

## Roofline

A source-window needs a source, a count and five statistics: 48 bytes, or 15.4 Mbit/s. The row has 57, with the flags and
the fingerprint: 18.2 Mbit/s. Copying a call's three arrays takes 2 to 4 ns per reading on this machine.

Nanoseconds per reading in the kernels, 40,000 sources in one producer, three alternating runs on a busy machine:

| | Without software prefetch | With it |
|---|---|---|
| Insert, ordered by source | 12.0, 13.8, 20.6 | 10.2, 13.4, 12.2 |
| Insert, ordered by time | 26.0, 35.1, 28.8 | 15.7, 16.7, 22.4 |
| Insert, each call shuffled | 232, 276, 246 | 153, 235, 207 |
| Reduce and copy at the seal | 8.8, 8.4, 12.2 | 7.1, 6.8, 7.0 |

Tracking a source's oldest timestamp at the insertion, instead of reading each segment's head after the call, took that
step from 3.7 to 1.3 ns. Shuffled calls remain ten times slower, and the cause was not found.

## Wrong guesses

- Capping a future timestamp at the fleet's time looked sufficient. It still seals early for a source that lags, at once
  or when the clock reaches it. Such a timestamp now counts only if the series' latest call also had one.
- Two passes over the readings do not make the deviation of 1e9 ± 1e-6 accurate: each merge subtracts rounded means. Sums of
  differences from the minimum are exact there, for 8 more bytes.

## Differing copies

Reduced copies cannot be united. Reporting every difference as incomplete would make two lossy gateways worse than one. A
Bloom filter of 32 bytes misses a foreign reading among 50 with a probability of 18%, so it proves no containment. The leaf
therefore asks for raw readings, which producers keep until the deadline, at most 10 s. The producers mark their next rows,
so a leaf that has moved also waits for both. Overlap tells redundancy from a split, which decides what one missing copy means.

The first differing window can still be delivered from one copy. Avoiding that would delay every window of every source.

## Held values

They live in the producer, so a worker's failure needs no state transfer. Sealing at half the deadline would suit slow
SCADA links, but would leave 0.3 s for a failover; a quarter leaves 0.55 s, and `allowed_lateness_ms` can trade it back. A
late reading still replaces the held value, because a report-by-exception source never repeats it.
