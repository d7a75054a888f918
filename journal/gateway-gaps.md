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

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### IEEE C37.118.2

The gateway reads every data format of the 2005 and 2011 editions. The protocol has no authentication or encryption, so keep it
on a protected network. An entry pins a device to this gateway; a connector lets the placers choose.

A phasor or analog value is selected by its `name`, by its `position` from 1, or by both, which must then agree. `stations` replaces the
selection or the `scale` for single stations, and has the keys of `sources`.

With `auto`, the gateway requests CFG-2, and after 2 s without an answer CFG-3 too. It then keeps the type that answered. CFG-3 has names of up to
255 bytes, may span frames up to 8 MiB, and declares scales and offsets, which are applied to integers and floats alike. With CFG-2, an analog
value is unscaled. So set `configuration` for a device that sends both and has analog channels.

The quantities are `frequency` (Hz), `rocof` (Hz/s), a phasor's `magnitude` (V or A) and `angle` (radians, only for
`angle_metrics`), and `analog`. A station or channel that cannot be mapped is logged and
omitted. So is a station whose key in `sources` could be either a name or an IDCODE: write `"id:12"` or `"name:12"`. Stations of several
devices that supply one source and metric are copies if they have one IDCODE. Otherwise the earliest `[[pmus]]` entry, or else the first connector
by name, that has connected supplies it, and a later one only if its `sources` maps that station by IDCODE. A window in which a source moves to
another station is not covered. Refused readings are counted:

| Outcome | Cause |
|---|---|
| `invalid` | STAT reports an error or test mode, or the value is absent |
| `time_quality` | The time error exceeds `max_time_error_s`; the data is sorted by arrival; or synchronization is lost, for an angle or without the station's own error estimate. A concentrator's own clock quality is ignored |
| `duplicate` | Another stream delivered this instant, under any `TIME_BASE` |

- A stream advances its own watermark. A window is not covered if a reconnection cost it a frame, or if consecutive frames
  for over a tenth of it are missing or refused.
- Streams that carry one station fill each other's missing frames, if their delays differ by under `allowed_lateness_ms`.
  The fastest one ends the windows. When it disconnects or is about 1 s behind, a slower one takes over, and the open windows are not covered.
- `/healthz` answers 503 while a channel that the pipeline needs is refused, or every channel of a device, or the streams are unusable.
- A silent device is asked again each second. One that streams but does not send its configuration is stopped first.
- After invalid bytes, as at the start of a serial line, reading resumes at the next valid frame. After an error, the gateway reconnects within 2 s.
- When the frame size or STAT bit 10 changes, and while that bit is set, frames wait for a fresh configuration. So do a
  connection's first frames, for at most half a second.
- A gateway that loses a device to another client twice in a row stands by until a window is due without its sources. A
  takeover costs about three windows. If only some are missing, it tries after a minute, and then at doubling intervals up to an hour.

### Unusable inputs

An input is *unusable* once it has dropped or refused most of its data in two intervals of 2 s in a row. `shed` readings do not count.
The log, `status`, the metric `input_unusable` and the alert `InputUnusable` then report it with the most frequent cause. The log and `status`
add a sample, such as a message's first 100 bytes, an unknown name or a STAT word. `/healthz` adds it only for a reader's token.

| Input | `/healthz` |
|---|---|
| A Kafka topic | 503 |
| All of a pipeline's C37.118.2 streams together, or most of its devices if none of their stations is mapped | 503 |
| A single device | 200, with `warnings` |
| A pipeline's HTTP requests | 200, with `warnings`: the sender has the refusals, and a load balancer would remove every gateway for one faulty sender |
