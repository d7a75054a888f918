# V13: plaintext requests to a remote Kafka broker that the gateway refuses

**Found by:** A lead from reading the code, reproduced on real processes by the gateway's developer.

**Symptom:** A loopback broker advertised an address in another network namespace. The gateway refused to read or write, but
in 10 s sent 188 unencrypted requests there, 63 of them with a topic's name.

**Cause:** Each librdkafka client sends requests of its own to the brokers that it learns of, and all were created before the check.

**Failed attempt:** A check with one short-lived librdkafka client still sent 69 requests.

**First fix, since deleted:** One Metadata request over a plain socket before any client was created, and a monitor that restarted the
clients when a leader had a new host. The monitor asked twice a second, so a running client could reach such a leader first.

**Fix:** Only librdkafka's `connect_cb` or `resolve_cb` can refuse a connection before its first byte (`rd_kafka_transport_connect`).
The Python package 2.16 sets neither. `connectors/kafka/local_plugin.py` sets `connect_cb` from a plugin, which every client loads
through `plugin.library.paths` while plaintext is only a default. It is built in 12 ms, once per process.

| Choice | Alternative | Reason |
|---|---|---|
| An ELF file in memory, whose one absolute symbol is a ctypes function | A C extension | The package installs without a compiler |
| The same | `rd_kafka_conf()` of a running client | Its handle is in a private structure of the Python package, and the configuration is `const` |
| A callback in LLVM IR | A Python callback | librdkafka holds the broker's lock during the call, and Python threads take that lock while they hold the GIL |
| Bind the socket to the destination's address | A list of the local addresses | The kernel's answer is current, and the callback needs no shared state |

A real broker was restarted with an address in another network namespace, while a reader and a sink ran. That address got 4 connections
and 240 bytes before this fix, and none after it, in one run each.

If the plugin cannot be loaded, no client is created, and the error says to set `security.protocol`.

**Tests:**

- `tests/gateway/connectors/kafka/test_local_plugin.py`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_broker_that_advertises_a_remote_host_blocks_inputs_and_outputs_with_the_remedy`
