# R4: checks that were loosened after failing

**Found by:** An earlier acceptance check or one of the project's own reviews.

**Symptom:** These checks accept more than they did:

- the slow-disk test's final read, from 5 to 30 s (64fc93b);
- the soak's rules for descriptors (871d30c) and etcd's memory (ae991a3);
- the 10 s rule, through exemptions (f82ed06, 354024b, e7ef768);
- the simulator, which skips some restore cases (43c69aa, c484219);
- the recovered-worker check, from 1.5 to 2.5 s (a3d7037).

**Cause:** After each failure, the check was changed instead of the system.

**Fix:** None; still open. The list describes 2e1f414, and was not compared with today's tests.

**Test:** None, because these are gaps in tests.
