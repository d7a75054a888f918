# Gateway: gaps in an input

A gateway that restarted within a 10 s window reported 12 of 20 readings at coverage 1.0. A redeployment and an out-of-range
Kafka offset (3 of 10) did the same. The producer took a reading or watermark at a window's start as proof that it had seen
the whole window. That holds for an application, which knows when it started, but a gateway's senders do not.

**Decision:** every input stream has a time since which it is complete, and declares it for each source that it carries
(`gateway/streams.py`). Starts, redeployments, added sources, reconnections, consumer errors and shedding all use that one call.

| Option | Outcome |
|---|---|
| One gap for all sources when the producer opens | Rejected: a producer opens at the first request, so that request's window would be lost, and Kafka can replay a window whole |
| Skip `max_lead_ms` after every start, for readings that a predecessor accepted early | Rejected: 5 windows lost at each restart, although senders are rarely early |
| Delay the reply to an early reading until its window begins | Rejected: one timestamp 4 s ahead would stall its sender for 4 s |
| Record the sources with an early reading in a mapped file | Chosen. It needs no `fsync`, because a reboot outlasts the lead |

None of the rejected options was built.

## C37.118.2

- Two concentrators with `TIME_BASE` 1,000,000 and 16,777,215 gave 48 of 30 readings. A timestamp within 1 ms and one tick of a
  reporting instant now becomes that instant.
- Treating every missing frame as a gap would cost 5% of coverage at 0.1% frame loss, by calculation. So only a reconnection, or a
  run of over a tenth of the window, is a gap.
- A second configuration change while STAT bit 10 is set has no signal. Polling the configuration would still decode frames
  wrongly until the next poll. Such frames now wait, and are used only between two equal configurations.
- Two gateways displaced each other 25 times a second on a single-connection device. A lease would put the placers on the data
  path, and heartbeats between gateways need configuration. The displaced gateway watches the results instead, which takes
  about three windows to notice a failure.
- A timeout of 2 s turned a 4 s stall into a reconnection, and never ended for a device with a longer period. A silent device
  now gets a command each second, which a restarted one answers with a reset, so the timeout could rise to 5 s.

## Held values

Skipping expired lines, or seeking past a backlog, could skip a report-by-exception change and leave the old value held. The filter
now keeps those sources' lines, and a seek declares a gap.

## Simulation

The first simulated senders found nothing, even with the restart safeguards removed: a truncated window needs a stale watermark or
a retried first reading to reach the new process. With those, removing either safeguard fails within six schedules.

## Kafka

- A client runs one call at a time. With one of three brokers paused, a metadata query stopped the healthy partitions for 2 s and
  cost a whole window. Queries now have their own client.
- A seek by message time skips part of an open window if the sender's clock is behind by more than `max_lead_ms`. The difference
  between message and reading times now extends the gap.
- One open transaction stopped all results for 69 s. `read_uncommitted` avoids that but counts aborted readings, which is a wrong
  answer, so the default stays. librdkafka's statistics expose the last stable offset, and two equal samples below the high
  watermark are reported.
- A restarted gateway receives the open windows' results again. Dropping results from before its start would lose some, so the
  sink reads the end of its topic first. The same step makes it safe to resend after a fatal producer error.
- The client's mock cluster cannot find offsets by time, so the tests now start real brokers.

## Health

"No recent result" cannot tell a cut-off gateway from an idle one, and "no placer" would fail a gateway that still delivers.
The gateway pings two relays a second, and the majority of the last nine decides.
