# L11: Flipped bit

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A flipped bit in the database went unnoticed in a cold start.

**Cause:** Neither etcd nor SQLite checks values. The epoch's digests omit the history and the versions.

**Fix:** Each SQLite row has a CRC-32, which is checked at the start and in every read. A damaged replica is set aside and refilled. A single placer deletes damaged keys that its latest epoch does not need, and otherwise refuses to start.

**Cost:** The table gains a column when it is first opened, so release 0.1 cannot write it afterwards.

**Tests:**

- `tests/placer/test_storage.py::test_a_damaged_value_is_neither_served_nor_copied`
