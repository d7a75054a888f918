# V9: plaintext to a remote Kafka broker by default

**Found by:** A lead of an independent model tester, reproduced on real processes by the gateway's developer.

**Symptom:** A loopback broker advertised an address in another network namespace, and the gateway sent results there unencrypted.

**Cause:** The default protocol depended only on the configured brokers.

**Fix:** While plaintext is only the default, an input or output starts only if every advertised host is an address of this
machine. Otherwise the log names the host and `security.protocol`. librdkafka may still request metadata or a producer id there,
and a running client follows a leader that later moves to a remote broker.

**Tests:**

- `tests/gateway/kafka/test_clients.py`
