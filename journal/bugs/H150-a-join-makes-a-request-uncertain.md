# H150: A healthy gateway answers 504 while it joins

**Found by:** An intermittent failure of `test_a_result_holds_exactly_the_accepted_readings_although_the_request_is_retried`.

**Symptom:** A request with one reading that was a minute old got 504, about 50 ms after its gateway had started.

**Cause:** The gateway was not alone, and forwarded to the cluster's other member. The epoch that admitted it closed all of its links to peers,
in case they were backing off, so the request in progress was forwarded again. Any `late` outcome of a repeated forward counted as uncertain.
With four concurrent senders, 2 of 4 starts gave a 504; after the fix, 0 of 4.

**Fix:** A join replaces only a silent link. A repeated forward's `late` is certain if the reading was due before the first attempt, or if the
primary's log has all of its window.

**The same kind of refusal elsewhere:** A gateway took its own stall for a partition. After 0.7 s it refused requests because its peers had not
answered, and after 1.5 s, or at its start, because it had no lease. Both now count only the time in which it ran.

**Tests:** `tests/gateway/connectors/http/test_forwarding.py::test_a_join_repeats_no_request_that_the_gateway_has_in_progress` and the three after it;
`tests/gateway/test_membership.py::test_a_stall_that_outlasts_the_lease_causes_no_refusal_but_unanswered_pings_do`
