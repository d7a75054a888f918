# L21: Exception drops windows

**Found by:** An independent model tester.

**Symptom:** An exception, a cancellation or SIGTERM dropped sealed windows.

**Cause:** Only a normal exit of the block waited.

**Fix:** Every exit waits. A failure does not mask the block's exception, and makes a stopping gateway exit with an
error; that exit has no test. Cost: leaving can take up to the deadline.

**Tests:**

- `tests/client/producer/test_api.py::test_an_exception_in_the_block_loses_no_sealed_window`
- `tests/client/producer/test_api.py::test_a_failed_delivery_does_not_mask_the_blocks_exception`
