# V13: plaintext requests to a remote Kafka broker that the gateway refuses

**Found by:** A lead from reading the code, reproduced on real processes by the gateway's developer.

**Symptom:** A loopback broker advertised an address in another network namespace. The gateway refused to read or write, but
in 10 s sent 188 unencrypted requests there, 63 of them with a topic's name.

**Cause:** Each librdkafka client sends requests of its own to the brokers that it learns of, and all were created before the check.

**Failed attempt:** A check with one short-lived librdkafka client still sent 69 requests.

**Fix:** Before it creates a client, the gateway sends one Metadata request over a plain socket to the configured broker. The
same run then sent nothing to the other address.

Running clients also followed a leader that was advertised later, for good. The topic's monitor now restarts them, and so the check.

**Limit:** The monitor asks twice a second, so a client can reach such a leader first.

**Tests:**

- `tests/gateway/connectors/kafka/test_log_faults.py::test_no_client_is_created_while_a_broker_advertises_a_remote_host`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_running_clients_stop_when_a_leader_advertises_an_unchecked_host`

**Why the limit remains:** Only librdkafka's `connect_cb` or `resolve_cb` could refuse a connection before its first byte. The Python
client 2.16 sets neither, and the library has no property for a bind address or a list of hosts. A plugin could set them, but needs a compiled
shared object. Writing the callback into a running client through ctypes would depend on the layout of private structures. Neither was built.
