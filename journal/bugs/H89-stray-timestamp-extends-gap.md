# H89: A stray timestamp extends a readmitted source's gap

**Found by:** An independent model tester of the core, as complete copies that were `incomplete` without a fault.

**Symptom:** In the tester's record, one gateway was overloaded and the other answered no request. The five sources that the first
had shed were rightly incomplete in the window of their readmission. One stayed so for five further windows. The request that
was first admitted had a timestamp in 2099 for that source.

**Cause:** A readmitted source's gap ends at its next reading. A timestamp beyond `max_lead_ms` was clamped to that limit.

**Fix:** Such a timestamp ends no gap. The source's next request does. The existing test asserted the clamped time, and now asserts
the gap's end at the next valid reading.

**Test:** `tests/gateway/test_overload.py::test_the_gap_of_a_readmitted_source_reaches_its_next_reading_although_its_clock_is_ahead`
