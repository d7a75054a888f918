# W99: The first copy of a delayed sender wins

**Found by:** An independent model tester of the core.

**Symptom:** With a sender's delay of over a window and 25% of the deadline, 23 of 24 results lacked a reading that only the second
of two healthy producers had.

**Cause:** That producer's empty LAGGING row counted as its report, and a redundant source did not wait for a lagging producer.

**Fix:** Every source waits for the last row of a lagging producer; see W101. The wait starts with the first sealed copy, also after
80% of the deadline.

**Tests:**

- `tests/worker/test_sender_patterns.py::test_the_first_sealed_copy_of_a_delayed_sender_waits_for_the_second`
- `tests/worker/test_sender_patterns.py::test_random_senders_get_no_result_without_an_accepted_reading`
