# R39: a crashed worker's address is redialed forever

**Found by:** The simulator's leak check, in seed 9017, one of 494 schedules with a stateful operator. 0.2.1 fails it too.

**Symptom:** A producer connected to a crashed worker's old address once a second, for as long as it ran.

**Cause:** A destination that ends before the next update of the links is kept while it is in use. Each reconnection sent a probe,
which counted as use.

**Fix:** A failed direct route to an address does not count as use. Pending frames and detours still do.

**Test:** `tests/transport/delivery/test_endpoint.py::test_an_undeclared_destination_that_refuses_connections_is_not_redialed_forever`
