# H44: blocked name lookups

**Found by:** An independent model tester.

**Symptom:** Lookups that timed out, or a backlog in the application's thread pool, blocked every new link.

**Cause:** `getaddrinfo` cannot be cancelled, and each retry queued another call in a shared pool. Numeric addresses used that
pool too.

**Fix:** `process/resolver.py` gives each name one shared lookup in its own thread, and needs none for a numeric address. Links,
PMUs, the admin client, the etcd client and the dashboard's peer client use it.

**Tests:**

- `tests/process/test_resolver.py`

**Cost:** One thread for each distinct name whose lookup is pending.
