# H49: tolerated clock offset

**Found by:** An independent model tester.

**Symptom:** A worker's clock that was 0.3 s ahead stopped a pipeline with a 300 ms deadline.

**Cause:** The worker dropped batches by its own clock, and the offset was too small for a repair.

**Fix:** A process that is over 20 ms from fleet time uses fleet time. See fleet-time.md.

**Tests:**

- `tests/simulation/test_fleet_time.py::test_every_process_follows_a_step_of_most_workers_clocks`
