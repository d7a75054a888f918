# W3: Leading timestamp

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One timestamp 4 s ahead sealed the open window at 2 of 10 readings.

**Cause:** Every timestamp advanced the event time.

**Fix:** Since 641c20b, one ahead of fleet time counts only once the clock passes it. A single one after an unusual
interval now never counts, which matters between two batches. Still open: a wrong timestamp that is behind fleet time,
from a lagging sender, looks like the end of a pause. Requiring a second reading would make slow sources late; that was
not tried.

**Tests:**

- `tests/client/producer/test_sealer.py::test_one_future_timestamp_affects_no_other_reading`
- `tests/client/producer/test_sealer.py::test_one_future_timestamp_seals_nothing_between_two_batches`
- `tests/client/producer/test_sealer.py::test_one_leading_timestamp_of_a_lagging_sender_truncates_no_window`
