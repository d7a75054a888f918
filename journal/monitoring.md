# Observing results without stalling the placer

The dashboard and the coverage metrics need results, which a placer otherwise never sees. Its event loop is on the
recovery path, with a probe timeout from 50 ms. Times below are thread CPU time with 30,000 operators, 400,000 sources
and 600 clusters, on a heavily loaded 32-core VM.

| Work | Time |
|---|---|
| Decode the catalog, after each deployment | 76 ms |
| Find an output's sources, likewise | 38 ms |
| Name 80,000 missing sources with reasons | 102 ms |
| Rank only the top 100, with totals by reason (chosen) | 17 ms |
| The whole what-if table while operators are shed | 72 s |
| Its top 20 rows (chosen) | 2.9 s |
| Encode the cluster metrics | 34 ms |
| Build and encode the overview | 1.2 ms |

## Where the work runs

Only the last option was built.

| Option | Verdict |
|---|---|
| The event loop | Several items exceed the probe timeout |
| A thread | Decoding and building a dictionary are single C calls that hold the GIL |
| A gateway | Gateways are optional, and any placer must serve the dashboard |
| A spawned process | Loads the solver again, and does not inherit the testbed's link type, so it would ignore partitions |
| Processes forked before the placer's first thread (chosen) | They share the loaded solver. A forked supervisor restarts them, because the placer cannot fork safely later |

The what-if table has its own process: an incomplete result is delivered 100 ms before the deadline, so a longer stall of
the monitor would be reported as a late window. That can still happen once after a very large deployment, which is one
reason why alerts take the best view of all placers. The what-if process is forked on demand ([memory](memory.md)).

The placer's loop keeps only the overview, at most four times a second whatever the number of viewers. The cluster metrics
stay in the placer, in a thread, so that they survive a failed monitor. Encoding them at every scrape gave a median
scrape time of 150 to 180 ms; encoding them only after a change gives 20 to 35 ms.

## Fan-out

A normal subscription watches every placer and decodes its own catalog: five placers with six outputs would add 30
watchers to each placer, all served when an epoch is published. Instead, a pipeline's subscriptions share one follower,
which starts from the local placer.

## Workers

Worker metrics are off by default. Importing aiohttp and prometheus_client adds 12 MiB and 0.26 s of CPU time to a worker,
and the placers already export each cluster's load and worker count.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### How coverage is observed

Each placer forks a `monitor` process, which subscribes to the outputs, and on demand `what-if` and `compiler`, which
parses pipelines. They restart after a failure, and repairs never depend on them.

- **Monitored outputs:** every pipeline's first, then every second and so on up to 16, and every output that is not an
  `aggregate`.
- **Each placer has its own view.** The dashboard fills a placer's gaps in coverage, values, alerts and alarms from the others;
  its metrics do not.
- **An intermittent loss is averaged.** After two separate dips within 10 windows or 2 s, coverage is at most that period's mean.
- **The monitor keeps 3,600 windows in memory,** or 120 beyond those 16 outputs, and 16 MiB of each output's missing
  sources. Its own stall is a gap, not a loss.
  A restart or a gap resets "since", which is then marked `≤` or "or earlier". For longer records, use the
  archive.
