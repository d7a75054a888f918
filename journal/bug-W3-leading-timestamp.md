# W3: Leading timestamp

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One timestamp 4 s ahead sealed the open window at 2 of 10 readings.

**Cause:** Every timestamp advanced the event time.

**Fix:** A timestamp ahead of fleet time counts only once the clock passes it, and a single one after an unusual
interval never does. A lagging sender's wrong timestamp differs from the end of a pause in that less time has passed
than it claims. Such a jump counts once a later timestamp follows, the producer closes, or no earlier one has followed
within its lead and half of the time until the deadline.

The first fix needed over twice the usual interval. Now any interval that differs from the previous one makes a jump, if the
timestamp is the only one past the window's end and the sender's lag falls by more than the allowed lateness. It waits until
the sender, at its previous lag, would have passed that end, for up to 80% of the deadline. A jump across two window ends seals
each at its own time. In 2,500 random senders with one wrong timestamp, 20 windows were truncated before and 1 after, which
had irregular readings in batches.

Cost: an irregular batch whose last reading alone seals a window delays it. Without wrong timestamps, those senders' covered
windows fell from 11,159 to 11,154.

Still open: a wrong timestamp that arrives when a correct one could have. Take readings at 0 and 100 ms, and one of 1,200 ms that
arrives at 1,200 ms. They come from a source that paused, or from a stalled sender whose third timestamp is wrong. The producer's
input is the same until the next reading, which the paused source may never send. So sealing truncates one sender's window, and
waiting loses the other's. The same holds for a wrong timestamp that continues the previous interval exactly, and for one whose
next reading is later than that wait. Those readings are refused as `late`.

**Tests:**

- `tests/client/producer/test_sealer.py::test_one_future_timestamp_affects_no_other_reading`
- `tests/client/producer/test_sealer.py::test_one_future_timestamp_seals_nothing_between_two_batches`
- `tests/client/producer/test_sealer.py::test_one_leading_timestamp_of_a_lagging_sender_truncates_no_window`
- `tests/client/producer/test_sealer.py::test_a_jump_that_nothing_refutes_seals_before_the_deadline_or_on_close`
- `tests/client/producer/test_sealer.py::test_a_timestamp_that_leads_by_one_interval_truncates_no_window`
- `tests/client/producer/test_sealer.py::test_a_leading_timestamp_at_any_position_truncates_no_window`
- `tests/client/producer/test_sealer.py::test_a_leading_timestamp_that_arrives_as_late_as_it_leads_truncates_no_window` (expected to fail)
