# H90: an installation's first overload stalls every input

**Found by:** The gateway's developer, from H39's script, whose set-up failed only in fresh checkouts.

**Symptom:** When shedding began, the request of an on-time client took 1.05 s, which exceeds its deadline.

**Cause:** The start did not load the two kernels that skip shed JSON lines, so Numba compiled them on the event loop.

**Fix:** The start loads them, and the one for split C37.118 frames.

**Tests:**

- `tests/gateway/test_kernels.py`
