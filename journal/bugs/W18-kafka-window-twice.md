# W18: Kafka window twice

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A restart wrote a window twice to the results topic.

**Cause:** A new subscription delivers the open windows again.

**Fix:** The sink reads the end of its topic first, and omits those windows.

**Second symptom:** An independent model tester once saw 6 of 803 results twice after kills during cuts of the broker's link.

**Second cause:** A Produce request of the killed process became visible after its successor had read the topic. In single runs
on real processes, with a fault of 15 s and a kill after its first second:

| Fault | Where the request waited | Duplicates before | After |
|---|---|---|---|
| Packets to the broker are dropped | In an orphaned socket, which the kernel keeps retransmitting | 3 of 191 | 0 of 193 |
| An in-sync follower is paused | In the leader's log, above the high watermark | 2 of 194 | 0 of 194 |

**Second fix:** Once the leaders answer, a new producer waits for this host's orphaned sockets to them, then for silent followers to
leave the in-sync replicas, and then 2 s for queues, before it reads the topic. An error of one partition's offset query is no longer
taken for an empty partition.

**Cost:** The first write after a start comes 2 s later. After a restart during a cut, it waits for the kernel's next
retransmission, which can take as long as the cut did: 15 s instead of 1.9 s above. Results stay queued meanwhile.

**Still open:** A request that is held elsewhere for over 2 s after the successor reaches the leader, as by a proxy or by the
predecessor's former host.

**Failed attempt: fencing.** A writer with a `transactional.id`, one transaction per write and a timeout of 3 s ran as a separate
process against a real broker, and was killed. Its successor took the id, read the topic and wrote the absent windows. Single runs:

| Fault | The successor reads | `read_committed` consumer | `read_uncommitted` consumer |
|---|---|---|---|
| A proxy holds a request until after the successor's write | Committed messages | Each window once | The held window once, the transaction's earlier one twice |
| A kill between the write and its commit | Committed messages | Each window once | **That window twice** |
| The same kill | All messages | **That window is lost** | Each window once |

So the fence works, but no recovery is right for both kinds of consumer, and both are defaults: librdkafka's and Java's. The trigger
would become a plain kill during a transaction, which took 19 ms, where it now takes a kill and a holding proxy. A writer that died in a
transaction also hid a second gateway's result from `read_committed` consumers for 5.8, 9.1 and 9.0 s, because a broker looks for
expired transactions every 10 s. That breaks the promise that a redundant gateway needs no failover. So it is not the default.

**Third fix, behind `kafka.transactional_id`:** that fence, for users whose consumers are all `read_committed`. The successor also waits until the
last stable offset has passed the high watermark, because another gateway's open transaction would hide its predecessor's committed results.

Fencing without transactions is not available: librdkafka refused a write outside a transaction (`_STATE`) once it had the id, and
has no setting to adopt a predecessor's producer id. Waiting until the broker has closed the old connection was not tried: it would delay
all results by `connections.max.idle.ms`, 10 minutes by default.

**Failed attempt: continuing the predecessor's sequence.** A broker appends a batch only at its producer's next sequence number, which is a
compare-and-append that needs no transaction. `python -m experiments.kafka_sequence_fence` sends hand-encoded requests to Kafka 4.4.0. The
predecessor's request for window 1 arrives after the successor has read the topic:

| The successor's producer | It arrives after the successor's write | Before that write |
|---|---|---|
| A new id, as now | Twice | Twice |
| The same id and the next epoch, as with a transactional id but without its marker | Once; `INVALID_PRODUCER_EPOCH` | **Twice** |
| The same id and epoch, and the next sequence number | Once | Once |

So the broker can do it, for every kind of consumer. The client cannot: librdkafka 2.16 takes a new producer id only from a broker's response
(`rd_kafka_idemp_pid_update`), and neither a property, an interceptor nor a plugin can set it or a sequence number. The sink would need its own Kafka
client, with every TLS and SASL option of `kafka.properties`. It would also have to repeat the predecessor's batch boundaries, because a broker
acknowledges a batch with known sequence numbers without comparing its content. That was not built.

**Tests:**

- `tests/gateway/connectors/kafka/test_brokers.py::test_a_restarted_gateway_writes_no_window_twice`
- `tests/gateway/connectors/kafka/test_earlier_writes.py`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_new_sink_omits_a_result_that_its_predecessor_wrote_above_the_high_watermark`
- `tests/gateway/connectors/kafka/test_log_faults.py::test_a_request_that_arrives_after_the_successor_s_write_repeats_no_window` (expected to fail)
- `tests/gateway/connectors/kafka/test_log_faults.py`, the two tests of a transactional sink
