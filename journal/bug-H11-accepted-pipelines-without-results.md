# H11: accepted pipelines without results

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Long windows at a high rate, 3,000 outputs, and a rate above the source-window limit gave no result. Concurrent
deployments failed, and a saturated gateway fell to zero coverage.

**Cause:** Producers kept and sent every raw reading, the limit was not validated, and a subscriber tested each partial against
every subscription.

**Fix:** Producers reduce a window as it fills, validation refuses such rates, and subscriptions are indexed. See
reduced-batches.md, detours.md and admin-requests.md. Their benchmarks were not run again. **Still open:** a gateway at twice its
saturation rate delivers well below its capacity; gateway-overload.md has the attempts.

**Tests:**

- `tests/client/producer/test_sealer.py::test_a_long_window_is_reduced_as_it_fills_and_stays_accurate`
- `tests/model/documents/test_validation.py`
