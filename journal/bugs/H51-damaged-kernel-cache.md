# H51: damaged kernel cache

**Found by:** An independent model tester of the operator's tools.

**Symptom:** One empty cache file stopped a placer at every start.

**Cause:** Numba does not sync its cache, and raises when it reads a truncated file.

**Fix:** An unreadable entry is a cache miss, and is replaced.

**Tests:**

- `tests/solver/test_kernel_cache.py::test_a_truncated_cache_is_replaced`
