# H13: installation crashes

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Workers crashed on msgspec 0.19.0, and `plan` crashed on a read-only installation without a writable home.

**Cause:** The declared lower bound was too low, and Numba raises if it has no cache directory.

**Fix:** msgspec must be at least 0.20, and the cache falls back to a private temporary directory.

**Tests:**

- `scripts/demo-lowest-versions`
- `tests/solver/test_kernel_cache.py::test_a_read_only_installation_without_a_home_uses_a_temporary_directory_only_if_it_is_private`
