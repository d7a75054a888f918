# W3: Leading timestamp

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One timestamp 4 s ahead sealed the open window at 2 of 10 readings.

**Cause:** Every timestamp advanced the event time.

**Fix:** A timestamp ahead of fleet time counts only once the clock passes it, and a single one after an unusual
interval never does. A lagging sender's wrong timestamp differs from the end of a pause in that less time has passed
than it claims. Such a jump counts once a later timestamp follows, the producer closes, or no earlier one has followed
within its lead and half of the time until the deadline.

Cost: an irregular batch whose last reading alone seals a window delays it by that time. A wrong timestamp within twice
the usual interval, or one that nothing follows within that time, looks like a skipped reading and still seals; the
readings after it are refused as `late`.

**Tests:**

- `tests/client/producer/test_sealer.py::test_one_future_timestamp_affects_no_other_reading`
- `tests/client/producer/test_sealer.py::test_one_future_timestamp_seals_nothing_between_two_batches`
- `tests/client/producer/test_sealer.py::test_one_leading_timestamp_of_a_lagging_sender_truncates_no_window`
- `tests/client/producer/test_sealer.py::test_a_jump_that_nothing_refutes_seals_before_the_deadline_or_on_close`
