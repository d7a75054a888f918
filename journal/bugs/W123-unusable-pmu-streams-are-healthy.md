# W123: a gateway is healthy while its PMU streams can give no result

**Found by:** An acceptance check with an angle channel whose metric was not in `angle_metrics`.

**Symptom:** `/healthz` answered 200 and every `pmu_up` was 1, but no result appeared.

**Cause:** The refused channel was logged once at the start, and refused readings were only counted.

**Fix:** `/healthz` answers 503 with the cause while a channel that the pipeline needs is refused, while all channels of a device are, or
while most readings of the pipeline's devices are. The channels are checked again after each update of the pipeline.

**Test:** `tests/gateway/connectors/c37118/test_health.py`
