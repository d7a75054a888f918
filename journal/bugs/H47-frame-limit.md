# H47: frame limit

**Found by:** An independent model tester.

**Symptom:** 70 MB of `parameters`, or 72 payloads of 1 MB on a worker, stopped other pipelines or all repairs.

**Cause:** An epoch's layouts, and all partials for one worker, were one frame each, and only receivers checked the limit.

**Fix:** `deploy` refuses layouts, catalogs and classifier inputs above 60 MiB. Partials are grouped into messages of about 1 MiB,
and a sender drops and logs an oversized frame. States were already sent in fragments.

**Tests:**

- `tests/placer/epochs/test_size_limits.py`
- `tests/worker/test_large_payloads.py`
- `tests/transport/test_compression.py::test_the_sender_drops_an_oversized_message_and_keeps_the_link`
- `tests/transport/test_feed.py::test_a_watcher_that_skipped_an_epoch_receives_no_layout_again`
- `tests/placer/liveness/test_detector.py::test_a_large_layout_postpones_the_probe_timeout_for_a_limited_time`
- `tests/placer/liveness/test_detector.py::test_a_worker_that_stalls_in_every_window_fails_once_and_delays_no_other_detection`

**False failures:** Both scripts then passed, but the first had 44 epochs. Probes queued behind the update, each readmission sent
every layout again, and each epoch hashed all parameters. With those three fixed it had 15 epochs and no failure. A consumer of 72
MB stalls in every window, so a worker that answers just too late now gets a longer timeout. It was removed once instead of three
to five times.

**Cost:** A silent failure is detected up to 5 s later during a deployment of 20 MB or more, and after up to 0.7 s on a worker
that was recently detected falsely.
