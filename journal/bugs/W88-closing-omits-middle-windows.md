# W88: Closing omits the middle windows

**Found by:** An independent model tester of the clients.

**Symptom:** A producer closed with three open windows. Its successor covered the middle one with 1 of 10 readings.

**Cause:** A closing producer sent only each source's oldest and newest open window.

**Fix:** It sends every open window, from one copy of its buffer.

**Tests:**

- `tests/worker/test_copies.py::test_a_closing_producer_sends_every_open_window`
- `tests/client/producer/test_handover.py::test_a_successor_gets_the_readings_of_every_window_that_was_open_at_closing`
