# H42: stream without placer

**Found by:** An independent model tester of the gateway.

**Symptom:** With every placer down, a new stream got 200 and no results.

**Cause:** The first reader opened the subscription, which needs a placer's grant and source list.

**Fix:** The output process follows each deployed pipeline in advance, which costs it the source lists' memory. Without
one it answers 503.

**Tests:**

- `tests/gateway/test_running_cluster.py::test_a_first_reader_gets_results_while_no_placer_answers`
