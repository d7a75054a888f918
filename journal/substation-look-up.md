# Answering "what happened to this substation?"

With 4,108 substations missing, the dashboard listed 100, and several of its statements were false after a placer's
restart, a partition or the loss of the majority. Times are from a 32-core VM that other work shared.

## Where the answer comes from

| Option | Verdict |
|---|---|
| `explain` subscribes and waits for a result | Not built. It takes up to a window plus the deadline, hangs without results, and cannot say since when |
| Send the whole missing list to the browser | Not built. 5,000 rows are about 650 kB each second, and covered sources could not be found |
| The monitor keeps a table for each output (chosen) | One bitmap XOR per window finds the changed sources. Reasons are classified only on request |

At 40,000 sources with 5,000 missing (`python -m benchmarks.dashboard --scale 1 --duration 15`, 10 cores), the medians
were 7 ms for a look-up, 10 ms for a new search and 35 ms for the export. On 2 cores, which also ran 60 workers, they were
25, 28 and 80 ms. The table is immutable so that these run in a thread: a stall of the monitor would appear as lost
coverage.

"Since" tracks covered against missing, not the reason. Tracking reasons would classify every window of every output
(17 ms at 400,000 sources). A run is not claimed across unobserved windows, so a gap resets it to a lower bound.

## One placer's view is not the truth

A restarted placer showed 0 lost coverage-seconds, and a partitioned one 0% coverage. Both are gaps in one observer, so
one mechanism serves both: the page asks for the other placers' windows whenever its own placer lacks one, and keeps the
best. The monitor makes those calls. Calls from the browser would need CORS, and fail wherever it has not accepted each
host's certificate. Heartbeats could carry the latest coverage, but not the past windows.

The first fix for "Back loses all links" kept the placers in `sessionStorage`. The TLS test refuted it: Chromium did
not restore the page and returned `ERR_CONNECTION_REFUSED`. Links now open a new tab.

## Monitored outputs

Monitoring every output was rejected: a pipeline may have 3,000, and each costs its worker one subscriber per placer.
Only outputs that are not aggregates can raise alerts, so those are added to the first 16, with 120 windows each.

## Moves in the history

A power domain's failure moved 1,043 of 3,000 operators: 59 kB as JSON, and a placer caches 5,000 entries. They are
stored as compressed arrays (6 kB, 0.6 ms on the repair path) and expanded on request. At 30,000 operators the limit of
5,000 names gives 34 kB and 9 ms.

Naming the largest domains first reported `power-a, site-north, site-south` for two failed sites. The smallest cover is
found by branch and bound instead: 0.01 ms for one domain of 60 clusters, and 0.5 ms with all 600 down.

## Updating the page

Replacing a panel's children lost the keyboard focus, and could lose a click between press and release. Restoring the
focus afterwards fixes only the first, so panels are patched in place. That takes 12 to 15 ms for the whole page.

## Names in spreadsheets

Names cannot start with a formula character, but `007`, `1E5` and `1-2` would be converted. `="007"` is itself a formula,
and quoting every name would break joins in scripts, so only the convertible names get an apostrophe.
