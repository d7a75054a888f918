# H60: PMU endless standby

**Found by:** An independent model tester of the gateway.

**Symptom:** A lone gateway never reconnected to a concentrator if another device carried one of its stations.

**Cause:** Any covered source was taken as proof that another gateway served the device.

**Fix:** Sources that another device carries, or that hold values, are no proof. With any source missing, a standby also
ends after 60 s, which doubles up to an hour. Such an attempt can cost a window when a station is merely absent. The
fault was never released.

**Tests:**

- `tests/gateway/test_concentrators.py::test_one_covered_source_does_not_keep_a_gateway_from_its_device`
