# H74: slow path not detoured

**Found by:** An independent model tester of the H45 fix, which caused it.

**Symptom:** One slow path from a producer to a worker cost its leaf 15 to 27 of 40 windows.

**Cause:** A large backlog on one link postponed its copies, although the sender's other links were idle.

**Fix:** Most of the sender's links must have a backlog. The script then lost none of 40 windows.

**Tests:**

- `tests/transport/delivery/test_endpoint.py::test_a_large_frame_is_detoured_if_only_its_own_path_is_slow`

**Limit:** If most of a sender's destinations are behind the slow path, as with a single one, it still looks like a slow uplink.
That case was not run.
