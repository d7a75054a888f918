# W128: The latest coverage hides an alternating loss

**Symptom:** With 72% in every other window, 27 of 30 scrapes read 100%.

**Cause:** An incomplete result leaves at its deadline, and the next complete one replaces it 100 ms later.

**Fix:** After two separate dips within 10 windows or 2 s, coverage is at most that period's mean. A plain mean came first, but
it delayed the recovery from every outage. Showing each window for one window's length would alias with the scrape interval.

**Tests:**

- `tests/placer/dashboard/test_monitor.py::test_a_loss_in_every_other_window_is_not_shown_as_full_coverage`
