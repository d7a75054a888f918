# W64: held value during an outage

**Found by:** An independent model tester of the gateway.

**Symptom:** A source with `hold_ms` stayed covered, with a superseded value, while its PMU or Kafka partition was down.

**Cause:** The clock sealed such a source regardless of how far its input had been read.

**Fix:** The unreleased `hold_ms` key was removed, so no test remains.
