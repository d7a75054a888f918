# L10: Epoch numbers reused

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** After a restore or old disks, numbers were reused, and running clients ignored the cluster for good.

**Cause:** The next number came from the stored epoch and the workers that answered. A first fix added 1,000 or 1,000,000, which repeats when one disk or backup is used twice, and it omitted SQLite.

**Fix:** A restore, a new generation and a single placer's restart continue at Unix time in milliseconds, and at least 1,000 above the highest known epoch. The history checker links epochs by digest, so that a gap skips no check.

A client that reports a higher number makes a store skip once. At first its report also ran down the 3 s in which a worker's epoch may load, and the scenario `old_disks_without_workers` lost a drain in one of two runs. That time now starts when the epoch arrives.

**Cost:** Numbers have 13 digits. Passing an epoch that no reachable placer or worker holds relies on the clock being later than at the previous skip.

The reproduction starts the restored placer without `--bootstrap`, which the procedure of 0.1.0 already required and which is
now enforced. Its port adds that step and nothing else. A model that wrote neither the fix nor the port reviewed it: it fails on
2e1f414, passes there with its control, and passes on 0.2.2.

**Tests:**

- `tests/simulation/test_restores.py::test_a_clients_higher_number_does_not_shorten_the_time_to_load_the_workers_epoch`
- `tests/simulation/test_restores.py::test_clients_follow_a_store_that_returns_to_one_epoch_twice_without_any_worker_of_the_last`
- `tests/testbed/history/test_epochs.py::test_an_epoch_that_skips_numbers_must_descend_from_the_acknowledged_one`
