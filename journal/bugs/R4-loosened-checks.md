# R4: checks that were loosened after failing

**Found by:** An earlier acceptance check or one of the project's own reviews.

**Symptom:** These checks accepted more than they did:

- the slow-disk test's final read, from 5 to 30 s (64fc93b);
- the soak's rules for descriptors (871d30c) and etcd's memory (ae991a3);
- the 10 s rule, through exemptions (f82ed06, 354024b, e7ef768);
- the simulator, which skips some restore cases (43c69aa, c484219);
- the recovered-worker check, from 1.5 to 2.5 s (a3d7037).

**Cause:** After each failure, the check was changed instead of the system.

**Fix:**

| Check | Today |
|---|---|
| The slow-disk test's read | 5 s again; see below |
| The soak's descriptors | The limit applies to each worker's total again, and also without its required links |
| etcd's memory | The sampled peaks fail the soak again, as do the exact peak and the median |
| The 10 s rule | f82ed06 and 354024b stay. They omit only time without a possible leader, and time after an epoch's creation in which no client could see it. The test of e7ef768 allows 2.5 s from the quorum, and the 10 s rule applies to it too. |
| Skipped restores | None is skipped, and no epoch number may repeat. Where no worker holds the latest epoch, the simulator follows the restore procedure. Random schedules rarely reach that, so a directed test does. |
| The late write of c484219 | It is still dropped: a restore has a new generation or `key_prefix`, which such a write cannot reach |
| The recovered worker | The quarantine that it tested is gone. A simulation requires that no evacuation follows 1.5 s after a recovery. |

An independent model reviewer accepted the restores and the recovered worker, and rejected a first replacement for etcd's memory.
The 10 s rule's exemptions and the late write were judged justified. The test of e7ef768 was not reviewed.

**Tests:** `tests/simulation/test_schedules.py::test_a_restore_reuses_no_number_of_an_epoch_that_only_the_store_held`,
`tests/simulation/test_evacuation.py::test_a_worker_is_not_evacuated_1_5_seconds_after_it_has_recovered`, `tests/benchmarks/test_soak.py`

## The slow-disk test's final read

That read has its limit of 5 s again, and failed in one of four runs, on etcd 3.6. The test continued as soon as one member
had extended its timeout. By etcd's logs, the other two kept running for one to two seconds more, and a new generation
followed. A call ends when the generation changes, by design, and its error wrongly claimed a timeout of 5 s.

The error now names the change. The test additionally requires every member to return to one quorum, before the same
commits and the same read with the same limit.

It then passed 36 of 36 runs, 12 at a time, on etcd 3.5 to 3.7. A model reviewer found no hidden product bug, but objected
that the added wait gave recovery more time. It now shares the commits' 60 s. The test still does not require that the
extended timeout lasts.
