# H84: one sender's lead extends the gaps of other senders' sources

**Found by:** A lead of an independent model tester of the clients, reproduced on real processes by the gateway's developer.

**Symptom:** While one source led the clock by 4 s, an added source that was on time lost three more windows.

**Cause:** The gap of an added or readmitted source lasted until the newest timestamp of the whole pipeline.

**Fix:** An added source's gap lasts until the newest reading that was refused as unknown. A readmitted source's lasts until the
newest timestamp of its own client or partition, or of the C37.118 devices. Shed lines are not decoded, so nothing narrower is
known of them.

**Tests:**

- `tests/gateway/test_ingest.py::test_a_gap_extends_only_by_the_lead_of_the_source_s_own_sender`
