# R33: restarts of a Kafka input exhaust the thread-local keys

**Found by:** One run of the project's tests.

**Symptom:** `test_an_unreachable_broker_blocks_no_output_of_another_partition` failed with "Failed to initialize thread local
storage".

**Cause:** Each confluent-kafka client holds one of the process's 1,024 pthread keys until it is deallocated, even after `close`.
Each restart of a reader left three in a reference cycle. In that run, an unrelated bug restarted the readers twice a second for
minutes, and pytest's captured tracebacks kept their clients from being collected. A gateway would have depended on a full garbage
collection.

**Fix:** Closing a reader drops its references to the clients. With the collector disabled, four restarts took 13 keys before, and
only the first run's one afterwards.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_restarted_reader_holds_no_thread_local_key_until_a_garbage_collection`
