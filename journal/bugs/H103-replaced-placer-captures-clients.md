# H103: a replaced placer's restart captures the running clients

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After a restore at a new address, the old placer's host booted. The running producer and subscriber moved to its
one-worker fleet, and the restored fleet had no output until they restarted.

**Cause:** A restarted placer continues at Unix time, so its epochs passed the restored store's. A restore does not list the placers
that it replaces as removed, so clients kept dialing the address in their files.

**Fix:** A client drops every placer that an earlier epoch named and the current one does not. That also covers placers that joined
after the backup, and a rebuilt `site/` that reuses an index.

**Limit:** A client that starts with the old file, or whose file names the old placer differently, still reaches it.

**Test:** `tests/client/test_connection.py::test_a_client_stops_using_a_placer_that_a_restore_has_replaced`
