# W78: A lagging part is omitted

**Found by:** A model developer, from an independent model tester's script and from the lead of a start-up window whose sum
matched no choice of copies.

**Symptom:** One part of a split source arrived 0.45 s late, and the first window had 9 of 10 readings at coverage 1.0. On a virtual
clock, a lag of 0.5 s truncated every window. In the lead's record, one producer of six split sources sealed after 0.85 s and the
result came after 0.51 s. Its count is consistent with W73 for the three sources with a `rate`, and with this bug for the others.

**Cause:** The leaf united the sealed copy with whatever the other producer had when it was asked, although that one got more.

**Fix:** A producer marks an unsealed copy as LAGGING until its sender, at its latest lag, has passed the window's end. A sender
that stops within the window lags for 70% of the deadline. The leaf covers no source while a LAGGING copy adds readings, and asks
for that producer's last row. A producer that has no reading of the window yet sends an empty LAGGING row, and then its first
readings, which show whether it is redundant. After a split into sealed parts, an unsealed copy does not count as a part.

**Cost:** A window that a sender left unsealed in one producer takes 70% of the deadline instead of 35%. Senders that move at random
among three producers had 231 of 342 windows covered, and 273 before; the last rule causes all but one of those losses. A
redundant producer that lags beyond the deadline causes raw readings of a quarter of the sources in each window.

**Fix for a part that begins and ends while the leaf is down:** No leaf has seen that producer's claim, so the first replayed copy
was delivered. After an epoch that replaces an upstream leaf's failed worker, a subscriber now holds its results for 35% of the deadline,
at most 1 s and never beyond 70% of a window's deadline. The leaf does not wait, so the replay keeps all of its time. W109 passes the correction on
at once. Cost: the results of that interval are up to that much later. A producer that gets the epoch later still counts as cut off (W71).

**Still open, and impossible to fix:** A part of which no producer has a reading when the result leaves. Take two runs in which producer
A gets the same readings. In one, those are all. In the other, further ones are on their way to B. Every process has the same state, and the
first run's window must be covered on time. That applies to:

- the first windows of a part that lags by more than a window, until the leaf has compared one, which takes up to four more if the source
  was redundant and the lag exceeds a window and 70% of the deadline;
- a part that stalls from before the window's start until after the result, in a source that has not recently had two sealed parts. Its
  twin run is a sender that has moved to A for good. W84 covers the other stalls;
- a new part that B gets, or claims, only after A has sealed the window, where at most B's state differs. A tester's random senders had 2 such results
  in 3,684, both just after a pause of every worker.

Waiting until the deadline for every source would narrow this, but leave no time for a failover or an operator. B cannot refuse the late
part either: a third run, in which B is the source's only producer and lags, looks the same to B.

**Tests:** `tests/worker/test_lagging_parts.py`

**Since sources have owners,** the mechanism and the tests above are [deleted](../deleted-reconciliation.md).
Only a recorded owner accepts a source's readings, so no unknown part can lag (`tests/worker/test_succession.py`).

**With owners, one case was fixable.** A producer accepts an unowned source before its grant. If it crashed while its claim waited for a batch,
the leader dropped the claim, and the successor found the source unowned and needed no replay. The leader now grants such a claim, so the
successor is fenced as after any crashed owner (`test_a_claimant_that_crashes_before_its_grant_fences_its_successor`).

**Still open: a Python producer that is cut off from every placer and worker, while the sender also uses another.** Take two runs in which A
is unreachable and B claims the source. In one, A has crashed, and B must take over. In the other, A runs and has accepted a reading. B, the
placers and the leaves have the same input in both. Only A could refuse, and it cannot tell this from a failure of all placers, during which
it must accept. A lease would decide that for the refusal, and stop all Python producers whenever the placers are down. Gateways have one.

For an unowned source, A could wait for the leader to acknowledge each claim. That costs a round trip for each call with a new source, 40 s
for 2,000 such calls at 20 ms, and only turns the case into the one above. It was not built; the exposure is the 2 s until the claim is overdue.

`tests/simulation/test_claims.py::test_a_covered_window_has_the_readings_that_a_cut_off_producer_has_accepted` is expected to fail for both.
It replaces two simulation seeds, which any change in the number of messages could make pass.

## A first grant while an owner is silent

**Found by:** `python -m benchmarks.faults.simulate --replay 1275` at 1d760cd.

**Cause:** The leader itself was isolated for 0.4 s, so three of four owners missed a fence request. One of them, a Python producer, had accepted readings
of unowned sources. After 0.2 s the leader granted those to the gateways, without a fence, since only a recorded owner's silence caused one. The
roles can be swapped: a gateway also accepts an unowned source before its grant, unless the input is a non-member's HTTP.

**Fix:** A round with only new sources waits 0.8 s for answers. If an owner is then still connected and silent, the windows that have begun are
fenced. Sources that a silent owner has just lost are exempt from both, because their successor must replay those windows in time.

**Cost:** While a connected owner is silent, a new source's first grant takes up to 0.8 s, and its windows before the grant are incomplete.

**What remains of the unowned case:** The silent owner misses the 0.8 s and accepts a reading of a window that begins after the grant, or the leader has no
connection to it. Fencing `max_lead_ms` and the 2 s until its claim is overdue would cost each new source 7 s whenever any owner stalls, and would still
miss a claim that begins later. The expected failure above has this case.

**Tests:** `test_a_first_grant_covers_no_window_with_a_reading_of_an_owner_that_is_cut_off_from_the_leader` and the two after it

## What is promised

A producer's first reading or watermark at a window's start asserts that it gets every later reading. So a sender that leaves a crashed or unreachable producer either
sends the open windows again or declares a gap. Release 0.2.3 says so, and the design counts a window that an owner has "observed whole, or replayed". A live
predecessor's fences make a false assertion harmless. Every remaining case has a false assertion *and* a silent predecessor.

**No system that counts replays can detect it.** In run 1, A loses power before it accepts a reading of the window, and B gets the whole window. In run 2, A is cut off
and accepts one further reading. Every process but A has the same input, so both results are equal, and run 1 must be covered. A could refuse only by waiting for a remote
answer before each `send` returns: between two answers it cannot tell run 2 from a run without a fault. The unowned case adds nothing: a wait for the grant moves
the cut to just after it.

**A system that counts no replay could,** with a lease like the gateways'. That is a trade-off, and it was not built:

- The successor of a crashed producer would lose the lease, the commit and `max_lead_ms`: 7 s by default, against none with a replay. Programs of 0.2.3 rely on that replay.
- Every producer would ping eight servers five times a second, and wait for an answer whenever its caller had blocked the event loop for a second.

A lease without that fence would only shorten the exposure, and leave the sender's duty as it is. Senders that cannot keep it should use HTTP, which has the lease and the fence.

The two expected failures asserted that run 2 is not covered, which contradicts `test_a_successor_replays_the_open_window_of_a_producer_that_has_lost_power_and_is_still_registered`.
Their schedules now run with each of the two remedies, and as the pair of runs above (`test_no_other_process_can_tell_whether_a_cut_off_producer_has_accepted_a_reading`).
