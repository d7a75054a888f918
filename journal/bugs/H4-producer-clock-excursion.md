# H4: Producer clock excursion

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A producer whose clock was briefly an hour ahead refused everything afterwards.

**Cause:** It had sealed up to that time.

**Fix:** Fixed in 641c20b: producers follow fleet time, and replace the sealer after a long step back.

**Tests:**

- `tests/client/producer/test_router.py::test_a_producer_recovers_after_its_time_was_an_hour_ahead`
