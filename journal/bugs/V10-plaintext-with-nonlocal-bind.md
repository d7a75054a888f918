# V10: plaintext to a remote Kafka broker on a host with `ip_nonlocal_bind`

**Found by:** A lead of an independent model reviewer of V9's fix, reproduced on real processes by the gateway's developer.

**Symptom:** With `net.ipv4.ip_nonlocal_bind = 1`, the gateway sent results unencrypted to a broker that advertised an address in
another network namespace.

**Cause:** V9's check took every address that can be bound for a local one.

**Fix:** Every address of the advertised name must be a loopback address or belong to a local interface.

**Tests:**

- `tests/gateway/kafka/test_clients.py::test_a_remote_broker_is_refused_although_its_address_can_be_bound`
