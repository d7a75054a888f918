# H98: old windows wait for the work of replaced epochs

**Found by:** A lead of the project's own rerun of H7's case: after nine epochs, a subscriber with a deadline of one hour received
nothing more. In-memory cores confirmed the cause. That run was not repeated.

**Symptom:** With 600 open windows and eight quick epochs, the last epoch had recomputed none of the old ones after 2.5 s. A batch that
arrived 15 s before its deadline waited 33 s in the queue and was dropped.

**Cause:** `WindowPacer` ran 300 tasks a second in their order of arrival. Each epoch queued every open window again, and the tasks of
replaced epochs used up the rate although they did nothing.

**Fix:** An epoch's task replaces the queued one for the same window, and the earliest deadline runs first.

**Tests:**

- `tests/worker/test_long_deadlines.py::test_the_recomputations_of_replaced_epochs_do_not_delay_those_of_the_last`
- `tests/worker/test_long_deadlines.py::test_a_window_near_its_deadline_is_recomputed_in_time`
