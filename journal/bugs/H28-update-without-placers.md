# H28: Update without placers

**Found by:** An independent model tester.

**Symptom:** An update silently stopped a client that was cut off from the placers only.

**Cause:** Only placers served catalogs.

**Fix:** After a timeout, the client asks its relays, which fetch the catalog from a placer.

**Tests:**

- `tests/client/test_catalog_requests.py::test_a_client_without_a_placer_gets_the_catalog_through_a_relay`
