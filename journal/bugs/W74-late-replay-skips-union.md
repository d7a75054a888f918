# W74: Late replay skips the union

**Found by:** An independent model tester of the core.

**Symptom:** After one worker's crash or pause, a source with two healthy producers had 9, and once 2, of 10 readings at
coverage 1.0.

**Cause:** Only the failed worker knew that the source had two producers. Its successor delivered the first replay alone.

**Fix:** A leaf tells each producer who else has its sources, whenever that changes. After a move or an update of the sources, the
producer repeats that list with its rows, up to the next window. The new worker waits for those producers, for 35% of the deadline
or half of the remaining time.
The tester's script then had no wrong result in 256, with crashes and with pauses.

**Cost:** `Batch` and `CopyConflict` have optional fields more, which 0.2.1 ignores. A failover waits for the slower producer, and
for that whole timeout if a redundant producer has failed too. A producer that replays even later is treated as crashed (W71).

**Tests:**

- `tests/worker/test_peers.py::test_a_late_replay_waits_for_the_producer_that_gets_the_epoch_later`
- `tests/worker/test_peers.py::test_a_late_replay_counts_without_a_redundant_producer_that_has_crashed`
- `tests/worker/test_peers.py::test_unchanged_peers_are_reported_once`

The mutation in `tests/simulation/test_gateways.py` that disables waiting now disables these lists too, since they alone
prevented its expected violation.
