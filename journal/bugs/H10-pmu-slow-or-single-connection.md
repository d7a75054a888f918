# H10: PMU slow or single connection

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A PMU with 1 frame/s gave no result, nor did two gateways on a device with one connection.

**Cause:** Only a later reading sealed a window, and both gateways reconnected at once.

**Fix:** A stream advances its own watermark, and a displaced gateway stands by.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_stream_of_one_frame_per_second_seals_each_window_with_its_frame`
- `tests/gateway/test_running_cluster.py::test_one_gateway_keeps_a_single_connection_device_and_the_other_takes_over`
