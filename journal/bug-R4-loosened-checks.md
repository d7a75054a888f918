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

## The slow-disk test's final read

That read has its limit of 5 s again, and failed in one of four runs, on etcd 3.6. The test continued as soon as one member
had extended its timeout. By etcd's logs, the other two kept running for one to two seconds more, and a new generation
followed. A call ends when the generation changes, by design, and its error wrongly claimed a timeout of 5 s.

The error now names the change. The test additionally requires every member to return to one quorum, before the same
commits and the same read with the same limit.

It then passed 36 of 36 runs, 12 at a time, on etcd 3.5 to 3.7. A model reviewer found no hidden product bug, but objected
that the added wait gave recovery more time. It now shares the commits' 60 s. The test still does not require that the
extended timeout lasts.
