# W141: A restarted gateway's fence omits its earlier process

**Found by:** `python -m benchmarks.faults.simulate --monitors --replay 3066` at 1d760cd.

**Symptom:** A gateway that is no member acknowledged a reading 1 s ahead of the clock, and restarted while its release could not reach
the leader. A Python producer then claimed the source, and covered that window without the reading.

**Cause:** The new process has the same owner ID, so it answered the fence request, but only with what it had accepted itself. It applied
the record of early readings to its own windows alone. Had it stayed down, the placers would have fenced the silent owner's `max_lead_ms`.

**Fix:** A process that inherits a group of non-redundant HTTP readings adds a fence to its answers and its release, which ends `max_lead_ms`
after its start. The record of early readings would be tighter, but a request can arrive before the gateway has read it.

**Cost:** If such a gateway loses or releases a source within `max_lead_ms` of its restart, the successor covers no window before that time.

**Test:** `tests/simulation/test_claims.py::test_a_restarted_http_gateway_fences_the_readings_that_its_earlier_process_may_have_acknowledged`
