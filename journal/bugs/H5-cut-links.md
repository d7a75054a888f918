# H5: cut links

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A cut between a client and a worker, or between two domains, lost windows until it healed.

**Cause:** Each message had one route.

**Fix:** Unacknowledged frames are sent again through workers in other domains. See detours.md.

**Tests:**

- `tests/simulation/test_broken_links.py::test_a_partial_partition_costs_no_coverage_and_no_epoch`
