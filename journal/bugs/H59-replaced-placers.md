# H59: Replaced placers

**Found by:** An independent model tester.

**Symptom:** After its placers were replaced, a gateway could not open a new pipeline.

**Cause:** Each new follower started from the configuration's placers.

**Fix:** A client passes the latest members to new followers and to its admin client.

**Tests:**

- `tests/client/test_connection.py::test_a_new_subscription_starts_from_the_placers_that_the_client_has_learned`
