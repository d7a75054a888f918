# W28: Stale source order

**Found by:** An independent model tester.

**Symptom:** A new producer reported one source's readings as another's.

**Cause:** It numbered its sources by the first epoch to arrive, which was a cut-off placer's.

**Fix:** Opening waits for a majority of the placers or for the watched relays, and numbers the sources then. Cost: up
to 1 s without a majority, and an error if only a minority and no relay answers.

**Tests:**

- `tests/client/test_confirmation.py::test_the_source_order_is_that_of_the_confirmed_epoch`
- `tests/client/test_confirmation.py::test_relays_confirm_the_epoch_of_the_only_reachable_placer`
