# H115: a crash with many pipelines loses windows

**Found by:** An independent model tester.

**Symptom:** With the reference load divided among 500 pipelines on 10 cores, one crash cost the average pipeline 0.1 to 9.9
coverage-seconds. On the array data plane, the case at first lost 16 to 31% of each window before the crash, and about 2 more at it.

**Cause:** Each pipeline of a client follows the epochs on its own links, and so does each pipeline of each placer's dashboard. These 3,500
followers decoded every epoch separately, and each redialed the crashed placer six times in a second. The 500 first claims caused a stream of
epochs. A client's clock took a median over all of its links for each reply.

**Fix:** A process decodes and verifies an epoch once. The placer spaces ownership epochs by 1.5 ms per pipeline. A pipeline's follower
redials after 20 ms and then 400 ms, and the median covers 64 links. The case passed only with the dashboard's sharing and the slower
redialing, which were not measured apart.

**Result:** One run on an idle machine lost 1 to 2% of each window before the crash, and 0.36 of the first window after it. The case's limit
is 0.5. **The aim of 0 is missed.** A client would have to share its connections among its pipelines, which needs subscriptions to
several pipelines under one incarnation.

**Test:** `tests/transport/test_feed.py::test_feeds_that_share_their_records_decode_an_epoch_once_and_still_apply_deltas`
