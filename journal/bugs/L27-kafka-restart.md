# L27: Kafka restart

**Found by:** An independent model tester of the gateway.

**Symptom:** A restarted gateway read the open window from Kafka and discarded it.

**Cause:** The expired readings before that window were no observation, and the decoders dropped their sources.

**Fix:** The producer counts a recent late reading as an observation. The replay starts at least one window before the
open ones, and its first 2 million readings are decoded in full. A source whose earlier readings all come after that
count still loses the oldest open window.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_an_expired_reading_shows_that_a_replayed_window_is_whole`
