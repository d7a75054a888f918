# H11: accepted pipelines without results

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Long windows at a high rate, 3,000 outputs, and a rate above the source-window limit gave no result. Concurrent
deployments failed, and a saturated gateway fell to zero coverage.

**Cause:** Producers kept and sent every raw reading, the limit was not validated, and a subscriber tested each partial against
every subscription.

**Fix:** Producers reduce a window as it fills, validation refuses such rates, and subscriptions are indexed. See
reduced-batches.md, detours.md and admin-requests.md. Their benchmarks were not run again.

**The gateway's cause:** Its selection assumed that a shed reading costs about 0.2 of a used one, although gateway-overload.md had
measured 0.55 for JSON. So it kept reading too many streams, spent its time on shed readings, and oscillated.

**The gateway's fix:** The estimates are now 0.55 for JSON and Arrow, and 0.7 for concentrators, the only other values tried. Single
runs of `python -m benchmarks.ingest CASE --competitors 3 --warm-up 3 --duration 25 --no-archive`, on a shared machine, with no wrong result:

| Case | Mean coverage before | After | Delivered readings/s before | After |
|---|---|---|---|---|
| `c37118-concentrators --rate 4500000` | 0.22 | 0.41 | 381,000 | 1,154,000 |
| `kafka-json --rate 2000000 --sources 20000 --senders 8` | 0.21, with 3 empty windows | 0.37, with none | 113,000 | 460,000 |
| `http-arrow --rate 3500000 --sources 20000 --senders 4` | 0.15, the first window empty | 0.23, likewise | 184,000 | 510,000 |

**Still open:** That gateway carries 2,000,000 readings/s of concentrators whole, so it still delivers below its capacity. A lone HTTP
client (`http-json --lone-client --rate 1200000 --sources 20000`) had no coverage: with all but its best sources shed, receiving its requests
took the whole CPU share, and its lag kept growing. It sends in order and retries refusals, so no selection can skip that work.

**Failed attempt: shedding whole windows.** A prototype answered three windows' requests in four after reading only their first
timestamp. In single runs on a quarter of a core, which 450,000 readings/s already saturated, mean coverage rose from 0 to 0.08 at
800,000 readings/s, and stayed 0 at 1,200,000. There, discarding every body still took 0.11 of the 0.25 cores. It was not kept: an unread body may
hold readings of an admitted window, which would then be covered without them.

**Tests:**

- `tests/client/producer/test_sealing.py::test_a_long_window_is_reduced_as_it_fills_and_stays_accurate`
- `tests/model/documents/test_validation.py`
- `tests/placer/api/test_changes.py::test_concurrent_deployments_share_epochs_and_fail_separately`
- `tests/gateway/test_overload.py::test_twice_the_capacity_sheds_whole_streams_instead_of_most_readings_of_each`
- `tests/gateway/test_overload.py::test_a_lone_client_at_twice_the_capacity_can_be_kept_on_time` (expected to fail)
