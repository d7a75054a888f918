# H65: Last placer restart

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After a change from three placers to one, that placer waited for the removed ones at its next start.

**Cause:** It took the members from its file, unless its replica named peers.

**Fix:** It takes them from the replica, if that knows every placer of the file. The first fix lacked this condition. The tester's second script showed that a placer which had grown to three and booted on an earlier disk then continued alone, and lost a deploy.

**Tests:**

- `tests/placer/test_storage.py::test_the_last_remaining_placer_ignores_the_removed_ones_in_its_file`
- `tests/placer/test_storage.py::test_a_single_placer_awaits_those_in_its_file_that_its_disk_may_precede`
