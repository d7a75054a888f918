# W85: a window mixes two stations when a name moves between them

**Found by:** An independent model tester of the clients.

**Symptom:** Two devices had different stations of one name. When the first renamed its own, that window was covered with readings of both.

**Cause:** W68's fix declared a gap only for the sources that a later device lost.

**Fix:** A gap is declared for each series that a later device gains or loses, and for one that moves between two stations of one device.

**Tests:**

- `tests/gateway/test_receiver.py::test_a_source_that_moves_to_another_station_has_a_gap`
