# W73: Part at the declared rate

**Found by:** An independent model tester of the core, from the code.

**Symptom:** A source that sends twice its declared `rate`, split between two producers, is covered with 5 of 10 readings.

**Cause:** A declared rate is no upper limit, but a copy with exactly that rate waited for no other producer, PARTIAL copies
added nothing to it, and it won over smaller copies until their raw readings came.

**Fix:** It is treated like any other copy. Only if a redundant source's copies are not united in time, as when they have
been reduced or a worker is overloaded, does its largest copy count for having exactly the rate. See W71 for why redundancy is trusted there.

**Cost:** A redundant source with a `rate` now has the latency of one without: it waits for its slower producer, and for 35% of
the deadline in the two windows after a producer fails. A restarted or lagging producer causes raw readings. A single producer's
copy does not wait. The test that asserted 10 ms for two equal copies at their rate now asserts the second copy's 60 ms.

With 40,000 sources at 50 readings/s on three workers, the window of a redundant producer's restart took about 850 ms, against 200 ms
on 0.2.1. Without a `rate`, 0.2.1 took as long. That leaves little margin: on shared cores, that window lost coverage in most runs,
with or without a `rate`, and so did later ones while the machine was overloaded. No count was wrong.

**Tests:**

- `tests/worker/test_copies.py::test_a_split_source_that_exceeds_its_declared_rate_is_whole`
- `tests/worker/test_copies.py::test_without_raw_readings_only_a_redundant_source_uses_its_copy_at_the_declared_rate`
