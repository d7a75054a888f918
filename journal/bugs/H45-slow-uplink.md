# H45: slow uplink

**Found by:** An independent model tester.

**Symptom:** One drain, with a producer's uplink 57% utilized, started false evictions and lost most windows.

**Cause:** Originally, pings queued behind the replay. Reduced batches then removed the script's trigger, so it was ported to
user-defined leaves, which still get raw readings, with the same limits. The port showed a second cause: frames timed out while
their link was moving bytes, their copies saturated the uplink, and two producers' reports evacuated a healthy cluster.

**Fix:** Before a timeout, the sender reads the link's progress from `TCP_INFO`. It postpones the timeout if the backlog is large,
not urgent or shared by most links, and a client does not report that time as delay.

**Tests:**

- `tests/transport/delivery/test_endpoint.py::test_a_client_on_a_slow_uplink_neither_copies_its_frames_nor_reports_their_receiver`
- `tests/transport/delivery/test_endpoint.py::test_small_frames_to_many_workers_are_not_copied_while_they_share_a_slow_uplink`

**Attempts:** With two producers and a 10 s deadline, the port lost 14.5 of 35 windows before and 0.6 of 28 after. With a 1 s
deadline, judging each link alone lost 10.0 of 35, adding the shared backlog 5.2 of 35, and remembering the saturation for 3 s 1.3
of 28. These are single runs. The remainder comes from copies that are sent before the saturation is evident.

**Cost:** Behind a saturated uplink, a cut link is detoured after 2 s. Only Linux reports the progress.

**After H74:** A large or non-urgent backlog alone no longer postpones a timeout. One producer then lost 0 of 60 windows with a
10 s deadline, and 0.2 of 28 with 1 s. **Two producers on one uplink still lost 3.8 of 28 and 5.2 of 60**, above the port's limit
of 2, although no worker was evacuated. The last section fixes that.

**Later attempts, all reverted:** One run each, with two producers and a 10 s deadline.

| Change | Lost of 60 windows |
|---|---|
| None | 2.0 |
| After a planned move, replay one window at a time, waiting at most 1 s for its acknowledgement | 1.5 |
| A client copies no large backlog with a distant deadline for 2 s | 3.2 |
| Both | 2.0 |

The drain and the rebalance after it each replay ten windows, which together take longer than the deadline on that uplink. So a
fix must omit replays, not only delay them.

**Fix of the replay:** If the previous worker is up and has acknowledged a window, its raw readings are replayed only while the new
workers have acknowledged everything else, with no timeout. New windows therefore wait behind at most one replay, and a window that
expires first is never replayed. A failure, or a source with other producers, still replays everything at once, so that the parts of a
split source arrive together. With two producers and a 10 s deadline, two runs lost 0 of 60 windows; one run without the fix lost 2.4.
With a 1 s deadline, the set-up already lost windows before the drain, on shared cores, so that case was not measured.

`tests/client/producer/test_replay.py` shows it.

**The port on 2e1f414:** That release sends user-defined leaves 16 bytes per reading instead of about 8, which saturated the uplink
before the drain. The port now gives it twice the uplink, for the same 57%. It then lost 44.5 of 60 windows, with 8 evictions.

## It returned with the array data plane

With raw readings, a deadline of 10 s and an uplink that is 57% utilized, one drain lost 37 and 40 of 60 windows in two runs; the control lost none. After the rebalance the uplink stayed
saturated, and in the traced run no later window arrived. The uplink had 11.3 Mbit/s instead of 6, because raw frames are no longer packed on loopback.

A trace of the producer's frames showed no copies, and two causes in the replay.

- **An optional replay waited only for its own worker.** The drain spread the leaves over ten workers. Each link that had won the uplink replayed old
  windows, while the other links' new windows waited for up to 4 s.
- **A window with any unacknowledged frame was replayed at once,** even if that frame was itself an optional replay, or was about to reach a running worker.
  So the rebalance sent seven windows again, into an uplink that was already full.

An optional frame now also waits until under 256 KiB are in flight to all workers, and a window is replayed at once only if its worker has failed or its
link has an outage. The port lost 25 of 60 windows before, and none after; the slowest result took 3.2 s. The two changes were not measured separately.
