# W22: One metric truncated

**Found by:** An independent model tester.

**Symptom:** After a restart between two metrics' requests, one metric had 5 of 10 readings at coverage 1.0.

**Cause:** Observation was kept by source.

**Fix:** It is kept by source and metric. Non-finite readings count, and so do an adapter's recent late ones. Cost: a
first window needs a watermark or a reading of every metric.

**Tests:**

- `tests/client/producer/test_sealing.py::test_a_reading_of_one_metric_is_no_observation_of_another`
- `tests/client/producer/test_sealing.py::test_a_refused_reading_is_an_observation_unless_it_is_very_old`
