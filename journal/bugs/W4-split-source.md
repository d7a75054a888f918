# W4: Split source

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A source that was split between two gateways had 5 of 10 readings at coverage 1.0.

**Cause:** The first copy won, and a leaf did not know who else held readings.

**Fix:** A copy without exactly its rate waits for the source's recent producers. A producer claims a new source within
20 ms, and again when its leaf moves. It reports every unsealed window as an UNSEALED row, and sends the current raw
readings on request. 0.2.0 ignored such copies above 128 sources per worker. `CopyTable` now unites them in bounded
steps, and a source is incomplete until then. A draining leaf does not time out a producer, which reports to the new
one. Rows carry the number of parts.

Cost: redundant results wait for the slower copy, up to 35% of the deadline, or 10% after a late one. `CopyConflict` has
three optional fields more. With all of 40,000 sources at 50 readings/s split on three workers, every window was exact,
after 440 to 755 ms; that run, on shared cores, had two unexplained epochs. Moving senders had no short window in 69 (6
before), but a window that no producer observes from its start to its end stays uncovered. See W71 for crashes.

**Tests:**

- `tests/worker/test_copies.py::test_every_source_of_a_large_split_is_united_in_bounded_steps`
- `tests/worker/test_copies.py::test_a_source_that_is_not_united_by_the_deadline_is_not_covered`
- `tests/worker/test_split_sources.py::test_a_sender_that_moves_at_random_truncates_no_window`
- `tests/worker/test_split_sources.py::test_two_of_three_parts_are_not_covered_after_the_leaf_moves`
- `tests/worker/test_split_sources.py::test_the_first_split_window_is_not_truncated_when_its_leaf_moves`

## Since sources have owners

The mechanism above is [deleted](../deleted-reconciliation.md), and members forward to a source's owner. That brought the bug back for gateways that are no
members: the others refused their parts as `not_owner`. They now [forward through a worker](../gateway-tunnels.md).

**Tests:** `tests/gateway/test_ownership.py::test_gateways_with_released_files_cover_every_window_behind_a_load_balancer`,
`test_gateways_that_are_no_members_cover_no_part_of_a_balanced_source`, and the simulator's `standalone_gateways`.
