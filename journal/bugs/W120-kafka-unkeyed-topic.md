# W120: a stalled partition truncates the window of a source that is split over partitions

**Found by:** An acceptance check with a topic without keys and a broker that paused for 0.6 s.

**Symptom:** A window had about 40 of 50 readings at coverage 1.0.

**Cause:** The first reading past a window's end sealed it, whichever partition it came from. The manual asked for one partition for each source, and nothing checked that.

**Fix:** Sources are bound to partitions, and what could seal a window waits for the others. [kafka-binding.md](../kafka-binding.md) has the design and its limits.

**Second symptom:** A source without a `rate` was still truncated when it used a stalled or new partition for the first time.

**Second fix:** A source waits for all partitions, unless its messages have a constant key or its window has the declared count.

**Tests:**

- `tests/gateway/connectors/kafka/test_binding.py`
- `tests/gateway/connectors/kafka/test_brokers.py::test_a_split_source_waits_for_a_paused_broker_but_not_for_an_idle_partition`
