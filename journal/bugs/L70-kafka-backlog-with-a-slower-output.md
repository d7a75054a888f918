# L70: the record of a Kafka backlog omits a slower output's first results

**Found by:** An independent model tester of L67's fix.

**Symptom:** Two outputs shared an unreachable, empty topic. After a kill, 6 of 19 results of the one with the longer deadline were never written.

**Cause:** The record had one start for all outputs, from the first queued result. The slower output's windows came later but began earlier.

**Fix:** It has a start for each output, and is rewritten when one is added. The tester's script passes.

**Test:** `tests/gateway/connectors/kafka/test_backlog.py::test_the_record_has_the_first_queued_window_of_each_output_across_restarts`
