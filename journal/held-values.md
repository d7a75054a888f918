# Held values

A SCADA point that reports every 4 s was missing from three 1 s windows in four. The first `hold_ms` was removed because its clock sealed a source
whose input was down ([W64](bugs/W64-held-value-during-outage.md)), and sealed future windows ([H64](bugs/H64-held-values-after-clock-step.md)).

## Where the last reading is kept

| Option | Result |
|---|---|
| A last value in each cell | Not built. A cell fills its two cache lines, so every source would pay. It also never sees a late reading. |
| Keep the values of such sources, as for a user-defined leaf | Not built. The same blindness, and an incomplete first window yields no values. |
| In the leaves, which would repeat a source's last row | Not built. That is state in a stateless tier, and a leaf does not know its input's gaps. |
| **A table beside the reducer, fed with each call's readings and outcomes** | Chosen. It turns SILENT reports into rows. A pipeline without `hold_ms` pays one test of a length for each call, and no producer kernel's loop changed. |

The outcomes matter: a late reading is not counted, but it supersedes the held one. Ignoring it would hold a wrong value for all of `hold_ms`.
The gateway's decoders skipped expired rows without resolving their sources, which is the same mistake, so they no longer do for such a pipeline.
An HTTP shard's backup gets only accepted readings, so it gets a gap for the others.

## Who may seal by the clock

| Input | Rule |
|---|---|
| Python, HTTP | The owner is the endpoint, so silence means that nothing was sent. It seals at the report time. After a stall it first waits for the queued readings. |
| Kafka | The clock's watermark enters the binding like one from another gateway, so it waits until every partition's high watermark has been reached. |
| C37.118 | Never. Silence is an outage, and the decoder's watermarks pass over frames that are flagged invalid. |

Sealing after `allowed_lateness_ms` would give results 350 ms sooner at 1 s. It was rejected because a sender's 100 ms delay would then publish a superseded
value, whereas an ordinary source would merely be late. A watermark still seals at once.

"Observed without a gap" needed no new mechanism: the reducer already has each series' first observation and each source's gap end, and ownership,
fences, shedding and clock steps all move those. The price is that a new owner holds nothing until the next reading.

`rate` still judges a window that has readings. Waiving it would have made a lagging fast source's truncated window count as whole.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Held values

A source with `hold_ms` needs no watermark. In a window without a reading of a metric, its last reading stands in. The source is then covered, whatever
its `rate`, and is named in `result.held`. The value counts in `total`, in analytics and for a classifier, but not in `count`, `sum` or the other statistics.

| A reading is held if | So the hold ends, until the next reading, with |
|---|---|
| it is at most `hold_ms` old at the window's end | |
| it is the last one, even if it was `late` | a later reading whose value was refused, such as NaN. Send that to invalidate a value. |
| its owner has observed the source since, without a gap | `declare_gap()`, shedding, a step of fleet time, a change of `metrics` or `window_ms`, or a new owner |

- Without a watermark, the owner's clock seals a window at about half of `deadline_ms`, or after `allowed_lateness_ms` if that is longer. A reading that arrives
  later is `late`, so that window has the previous value. A sender that is down looks like a constant source, until `hold_ms` has passed.
- A window with readings follows the usual rules, so declare no `rate` that the source does not keep. A source's first window is incomplete.
- Over Kafka, the clock seals a window only once every partition of the topic has been read up to then. While a broker is down, nothing is held.
- Nothing is held for a C37.118 device, or for a leaf of a user-defined kind, which finds such a source `incomplete`.
- A gateway decodes every expired reading of a pipeline that has `hold_ms`, so it clears a backlog more slowly.
