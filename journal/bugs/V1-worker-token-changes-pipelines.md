# V1: Worker token changes pipelines

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** A worker's token could undeploy every pipeline.

**Cause:** Placers adopted any epoch with a higher number.

**Fix:** Placers sign each epoch's number and digest, and links verify it.

**Tests:**

- `tests/transport/test_keychain.py::test_a_relayed_epoch_needs_the_signature_of_a_placer_for_its_number_and_digest`
