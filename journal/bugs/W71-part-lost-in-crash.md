# W71: Part lost in crash

**Found by:** A developer's test of the W4 fix.

**Symptom:** A window was covered without the readings that had gone to a second producer, which then crashed.

**Cause:** The leaf timed out that producer as if it had been redundant.

**Fix:** A window in which a second producer claims a source needs that producer's report, unless the source's copies
have been redundant at this leaf. Cost: a redundant producer that crashes in the first window that this leaf gets from
it costs that window. A request for a redundant source's raw readings has a timeout of 35% of the deadline.

A silent producer is also required if the source's copies differed in the previous window and are not redundant, unless that
producer has closed. The leaf asks it for a row, which a live one sends even if it is empty. This covers a crash in the second
window of a split, and a sender that returns from the crashed producer. Cost: with producers of 0.2.1, which do not answer, the
window after a handover can be lost.

A successor's own watermark no longer excuses a crashed predecessor. Its copy needs that producer's report if its first reading is
at least one mean interval late, or is neither replayed nor preceded by a watermark at the window's start. A closing producer sends
`Batch.is_last`, so it is not taken for crashed. A producer also claims its second window (W97), and a leaf tells the producers whom
it requires, for the leaf that replaces it. Cost: a predecessor of 0.2.2 that closes without unsealed readings can cost such a successor's first
two windows.

In 2,400 random schedules on a virtual clock, a sender moved among three producers, each reading went to one, and one producer crashed
in half of them. Schedules with a wrong result fell from 130 to 4, in each of which the leaf had never compared the crashed
producer's copies with the survivor's. Those without a crash lost no more windows in total.

**Still open,** also for a producer that is paused or cut off beyond the leaf's timeout. In each case, two runs differ only in what the
crashed processes knew, and a promise requires the window in one of them.

1. **The source was redundant.** Take two runs in which producer B crashes 600 ms into a window. In one,
   the source skips its reading at 400 ms. In the other, that reading reaches B alone. A gets the same readings in both, and B has
   sent nothing of that window. Every surviving process has the same state, so the leaf either covers both or neither.
   Covering neither breaks the promise that two redundant gateways lose nothing when one fails. The same holds if the leaf has not yet
   been able to compare the two producers' copies: they may be redundant.
2. **The leaf fails together with the producer,** or has just moved. The new leaf gets one copy that starts 500 ms into the window.
   In one run, the sender had failed over from the crashed producer. In the other, the source had been silent and only the worker failed,
   which must lose no window. No survivor has heard of a second producer. A `rate` exposes the first run as `below_rate` or `incomplete`.
3. **A successor seems to replay the window:** it declares no gap, and its first reading is old or follows a watermark at the window's
   start, and is not late. In one run it has every reading; in the other, the crashed producer had a further one. A replay must count.

**Attempt for the first:** Requiring every silent producer, as for a split source, passed the expected failure. It also failed all 28 cases of a
redundant producer's crash, each of which must lose no window, so it was reverted.

The only other way is to store each reading's identity outside B before B confirms it. That was not built. The leaf alone does not
suffice, since a power domain takes gateways and workers together. C37.118 has no confirmation to delay.

**Tests:**

- `tests/worker/test_split_sources.py::test_a_window_is_not_covered_if_its_other_part_is_lost_in_a_crash`
- `tests/worker/test_split_sources.py::test_a_redundant_producer_that_crashes_again_after_its_restart_loses_no_window`
- `tests/worker/test_split_sources.py::test_a_crash_in_the_second_split_window_does_not_cover_the_other_part`
- `tests/worker/test_split_sources.py::test_a_sender_that_returns_from_a_crashed_producer_in_the_next_window_does_not_cover_it`
- `tests/worker/test_split_sources.py::test_a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window` (expected to fail)
- `tests/worker/test_unreported_parts.py::test_a_successor_s_watermark_does_not_cover_the_window_of_a_crash`
- `tests/worker/test_unreported_parts.py::test_a_successor_that_replays_the_window_of_a_crash_covers_it`
- `tests/worker/test_unreported_parts.py::test_a_successor_with_a_late_first_reading_covers_the_window_after_a_close`
- `tests/worker/test_unreported_parts.py::test_a_sender_that_moves_from_a_crashed_producer_does_not_cover_that_window`
- `tests/worker/test_unreported_parts.py::test_a_sender_that_moves_from_a_producer_that_crashes_with_its_leaf_does_not_cover_that_window` (expected to fail)

**Since sources have owners,** the mechanism and the tests above are [deleted](../deleted-reconciliation.md).
A crashed owner's successor covers only windows that it observed whole or replayed (`tests/worker/test_succession.py`).
The first case is still open: `tests/worker/test_replicas.py::test_a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window`
is expected to fail.

**Narrowed for a replica that misses a reading.** The replica can often tell: a regular series has an interval above 1.5 times its mean.
It cannot tell whether the device or only its own feed skipped that reading. Calling the copy incomplete would uncover every window with a
device's dropout. So such a copy waits until the report time, half of the slack, and another replica's whole copy counts first. A dropout
that every replica has delays its window's result to that time: 450 instead of 160 ms in the test.

What remains cannot be known when the result must leave: the whole copy lags beyond the report time, each copy lacks another reading, the
source is irregular, a watermark asserts that nothing is missing, or the only replica with the reading has crashed. Waiting until the release
would narrow the first, but leave no time for a failover or a slow operator.

**Narrowed for watermarks and first windows.** A sender's watermark says nothing about a request that only one replica missed. So the copies of Python producers and
of `?redundant=true` now wait despite a watermark. Any copy that could wait also does so if it is below its declared rate, which needs no history: the
replica of [W150](W150-reopened-replica-covers-a-part.md) would have waited. Kafka's and C37.118.2's adapters declare their own gaps, so their watermarks still count.

## What is promised

`redundant` is off by default, and asserts that each replica gets every reading. The design then counts the first sealed copy without a gap, so that a replica's loss
costs neither an epoch nor a wait. A covered window is one replica's whole copy. So it has every reading that *all* replicas accepted, as with Kafka's `acks=all`, and
a sender can tell which those are. In each remaining case one replica missed the reading or refused it as `late`.

**The first case below cannot be known; the other two are a trade-off.** Each case has a second run in which that reading does not exist and the assertion holds:

| Only replica 1 has the reading, and | In the second run | That run must be covered, since |
|---|---|---|
| crashes before it seals | the device skips the reading | one replica's crash costs nothing |
| lags beyond the report time | the same | a lagging replica delays no result beyond that time |
| replica 0 refuses it as `late` after its result | there is no further reading | a complete copy waits for nobody |

Until the result leaves, the leaf gets the same row in both runs. In the last two, the other copy arrives before the deadline, so a leaf that waited for every
replica could cover the window whole. But each result would then take as long as the slowest replica, and after a crash until its release, which leaves no time for a
failover or a slow operator. That wait was [deleted](../deleted-reconciliation.md) for these costs. Gateways without `?redundant=true` do that: a reading is acknowledged once every owner has it.

Nothing changed in the behavior. The four expected failures are now these pairs of runs, in `test_a_window_has_every_reading_that_all_replicas_have_accepted`.
