# W42: PMU ambiguous station

**Found by:** An independent model tester of the gateway.

**Symptom:** A station name that equalled another station's IDCODE swapped their sources.

**Cause:** A key of `sources` matched IDCODEs first.

**Fix:** An ambiguous key maps no station and is logged. `id:` and `name:` prefixes resolve it.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_key_that_is_both_a_name_and_an_idcode_maps_no_station`
