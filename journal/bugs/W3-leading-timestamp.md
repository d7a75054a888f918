# W3: Leading timestamp

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** One timestamp 4 s ahead sealed the open window at 2 of 10 readings.

**Cause:** Every timestamp advanced the event time.

**Fix:** A timestamp ahead of fleet time counts only once the clock passes it, and a single one after an unusual
interval never does. A lagging sender's wrong timestamp differs from the end of a pause in that less time has passed
than it claims. Such a jump counts once a later timestamp follows, the producer closes, or no earlier one has followed
within its lead and half of the time until the deadline.

The first fix needed over twice the usual interval. Now any interval that differs from the previous one makes a jump, if the
timestamp is the only one past the window's end and the sender's lag falls by more than the allowed lateness. It waits until
the sender, at its previous lag, would have passed that end, for up to 80% of the deadline. A jump across two window ends seals
each at its own time. In 2,500 random senders with one wrong timestamp, 20 windows were truncated before and 1 after, which
had irregular readings in batches.

Cost: an irregular batch whose last reading alone seals a window delays it. Without wrong timestamps, those senders' covered
windows fell from 11,159 to 11,154.

A stalled sender can also resume with a wrong timestamp that arrives exactly when a correct one would have. That looks like the
end of a source's pause, but in either case the sender is active again, so its next reading tells them apart. A jump over
expected readings of the open window therefore waits for that reading, for two of the earlier intervals plus the allowed lateness.

Cost: after such a pause, the window is sealed one reading later. That wait ends at 80% of the deadline, or after half of the
remaining time. Irregular sources jump in many windows, so theirs ends at 35%, and leaves time for slow operators and a failover.
Of 1,500 random senders with pauses, losses or irregular readings, the same number sealed in time (1,398), on average 16 ms later.

**What the waits left open.** No fix is possible if the next reading comes after the result is due. Take readings at 0, 100 and 200 ms, and one of
1,200 ms that arrives at 1,200 ms, with the result due at 1,900 ms. In one run the source paused and sends nothing more, and its window
must be covered with 3 readings. In the other, the sender stalled, the fourth timestamp is wrong, and seven more readings of the window
arrive at 1,950 ms. Every process has the same input in both runs until after the result.

Two cases could be narrowed only by delaying correct senders, so they remain too. One is a next reading that comes after the waits
above. The other is a wrong timestamp that continues the previous interval exactly, as the sealing reading of every regular source
does. In all three, the omitted readings are refused as `late`, so the sender learns of them.

**Final fix:** The proof above assumed that the paused source must be covered. It no longer is: a jump of a regular source seals
nothing, and the window counts only if the backlog or a watermark arrives. That replaced all of the waits; see
[the design decision](../deleted-reconciliation.md) for its costs. A wrong timestamp of an irregular source, or one that continues the
usual interval, still seals, and the omitted readings are refused as `late`.

**Narrowed:** One rule now judges regular and irregular sources, from the spread of their intervals, and the start of an observation is
no longer taken for a pause. So a first window is protected after 8 intervals, or at once by a declared `rate`. A timestamp 2 s ahead
truncated 100% of the windows of a Poisson source with 25 readings/s, and now 1% ([figures](../array-producer.md#jumps)).

**Still open, and impossible to fix by event time:** a wrong timestamp at a distance that the source's correct ones also have. Take a
source whose intervals range up to 800 ms, with readings at 0, 700 and 1,200 ms. In one run these are right and the window must be sealed.
In the other, 1,200 is wrong and two more readings follow. The producer's input is equal until it seals. A wait only moves the moment,
and delays every correct sender. The omitted readings are refused as `late`, so none was acknowledged. Watermarks with a long
`allowed_lateness_ms` avoid it.

**Tests:** `tests/client/producer/test_jumps.py`, and the tests of future timestamps in `tests/client/producer/test_sealing.py`.

## What is promised

A covered window has every *acknowledged* reading. The remaining case acknowledges none of those that it omits, and its input is not merely similar to a correct one, but
equal: a timestamp of 1,200 ms that arrives at 1,210 ms, followed by readings of 750 and 990 ms, is also a correct source whose two readings are 450 and 210 ms out of order.
`allowed_lateness_ms` defines that they are `late`, as in every system that seals by event time. Uncovering the window afterwards is impossible once its row has left,
and sealing later is the same as a greater `allowed_lateness_ms`, which the user can set. So the rule for jumps is a protection beyond the promise, and has no
guarantee of its own.

The expected failure's input now runs with three values of `allowed_lateness_ms`, in `test_an_irregular_source_s_window_lacks_only_readings_beyond_the_allowed_lateness`.
