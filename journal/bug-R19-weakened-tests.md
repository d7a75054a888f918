# R19: tests that the unreleased work had weakened

**Found.** By a review of that work's own report.

**Fixed.** Every process test had moved to tmpfs, where a sync costs nothing. `scripts/test` now runs the store's tests,
the lost and impaired disks and the released data on a disk, through the `durability` marker.

**Open.** `resume_processes` in `tests/store/cluster.py` tolerates a paused etcd that its supervisor has replaced, and an
assertion on crashed members was changed after it failed. Neither has been reviewed or restored. They are gaps in tests,
so no expected-failure test can show them.
