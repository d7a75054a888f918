# W68: two PMUs with one station name are mixed

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** Two devices whose stations had one name and different IDCODEs sent 50 and 60 Hz. Every window had the mean
55 at coverage 1.0.

**Cause:** Any stations of different devices that mapped to one source were taken for copies, so the first frame for
each instant won.

**Fix:** Stations with different IDCODEs are copies only if the later entry maps its station by IDCODE. Otherwise it is
logged and omitted, once the earlier device has sent its configuration. A backup concentrator that renumbers its
stations now needs those keys. Stations that share both name and IDCODE cannot be told from copies.

**Tests:**

- `tests/gateway/test_receiver.py::test_stations_that_share_only_their_name_are_not_mixed`
