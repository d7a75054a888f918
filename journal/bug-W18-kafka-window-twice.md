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
predecessor's former host. Only a transactional id can fence it. That was rejected by reasoning, without a trial: a gateway that
dies in a transaction blocks `read_committed` consumers from the redundant gateway's results until the transaction times out, and
`read_uncommitted` consumers, Java's default, get the aborted results twice. It also needs further permissions and a coordinator.

**Tests:**

- `tests/gateway/kafka/test_brokers.py::test_a_restarted_gateway_writes_no_window_twice`
- `tests/gateway/kafka/test_earlier_writes.py`
- `tests/gateway/kafka/test_log_faults.py::test_a_new_sink_omits_a_result_that_its_predecessor_wrote_above_the_high_watermark`
- `tests/gateway/kafka/test_log_faults.py::test_a_request_that_arrives_after_the_successor_s_write_repeats_no_window` (expected to fail)
