# W132: A redeployment covered a window without an early reading

**Symptom.** Member gateways acknowledged a reading 4 s ahead of the clock. The pipeline was undeployed and deployed again, and that window was
covered with one reading of two. A test that had been narrowed to gateways that are no members found it, once it ran with members again.

**Cause.** A gateway's record of early readings protects only its own sources. The new deployment's shards started at 0, and gave the source
another primary.

**Fix.** An epoch keeps the name of an undeployed pipeline with forwarded HTTP sources for the lease and `max_lead_ms`, and new shards of that name start then. So such
a redeployment refuses HTTP readings as `late` for up to 6 s. Keeping the old primaries would cost nothing, but the new catalog may differ.

**A first attempt** did so for every pipeline with shards, and a Kafka input then lost its open window after a redeployment. A primary closes a shard's
windows in the sealer that all of its inputs share.

**A second attempt** recorded only pipelines with forwarded sources. That still made their other inputs late for those 6 s, as it could after
both owners of a shard failed. And an undeployment before the first HTTP claim was granted recorded nothing.

**Final fix.** A shard's start time is a *deferred fence* in the claim table. It closes a source's windows only once that source is claimed or
recorded for forwarded readings. So every pipeline with shards is recorded again, and the test no longer waits for the grant. A primary
that took over without a log passes its bound on to its backup as a gap, which after a second failover can still cost another input's windows.

**Test.** `tests/gateway/test_running_cluster.py::test_members_cover_no_window_that_lacks_an_early_reading_from_before_a_redeployment`. It replaces a
case of the test above it, which expected those readings to be accepted and the very next window to be covered.
`tests/simulation/test_claims.py::test_a_shard_s_start_time_binds_only_forwarded_readings` checks the other inputs.
