# Rankings, limits, quantiles, changes and differences

Each kind follows [the expansion](analytics-expansion.md). These were the decisions.

## Quantiles need no sketch library

A scan holds all of its values, so only a merge of partitions needs a summary. For 65,536 values:

| Option | Time | Rank error | Two evaluations |
|---|---|---|---|
| `datasketches` 5.2 KLL, k = 400 | 2.45 ms | 0.007, with a probability | 20 runs gave 20 medians |
| Its t-digest, k = 200 | 5.12 ms | Not measured; it interpolates between values | Not measured |
| **`numpy.sort`; for a merge, 501 order statistics** | 0.31 ms for the sort | 0 in one partition, and always below 0.002 in several | Equal |

A sketch pays for merging to any depth, and there is only one level here. `OperatorHarness` also requires equal evaluations.

## An output may cover less than its input

`rate_of_change` covers the sources of both windows. `NarrowedOutput` names the others, and the host removes them and marks them `incomplete`. The moments cannot
be recomputed from means, so such a result has none. A subscriber delivers no result that covers nothing, so the first span has no result.

The state at a window's evaluation ends `deadline_ms` earlier, so `validate` refuses a shorter span. A cache of evaluated windows would allow one, but a
standby would then answer differently. The state has undivided means, so that changing an attribute causes no false step.

I first took `difference` to be trivial. With `[leaf, root]`, the root's input alone covers everything, so a subscriber would at once deliver a null, or a mean that lacks a
covered source. So it excludes the shared sources while the two inputs disagree on them.

## CPU time

`analytics_overhead`: the fast workload's aggregates on 60 workers, on a machine with a load average of 36 to 117 from other work. The limit is half of the aggregates' cores.

| Run | Workers' cores | Added |
|---|---|---|
| 8 s each: none | 0.87 | |
| `top_k`, `bottom_k`, `count_outside`, `quantiles`, `difference` | 1.06, 0.98, 1.07, 1.14, 0.83 | 22, 13, 23, 31, -5% |
| `rate_of_change` | 1.33 | **53%** |
| All seven | 1.52 | 75% |
| 16 s each, alternating: none | 0.87, 0.81, 0.80 | |
| `rate_of_change` | 1.13, 1.03, 0.88 | 30, 27, 10% |
| All seven | 1.12 | 40% |

The 53% did not recur, and all seven together had just taken only 0.19 more, so I take it for noise. No idle machine has confirmed that. `rate_of_change` lacked 2 to 5 windows in runs of
either length. That fits a load that starts less than a span before the first counted window; I did not list the windows. `analytics_costs`, which waits 5 s first, lacked none.

The kinds' own code takes 0.5 to 1 ms for 40,000 sources, with decoding, and 3.6 ms for k = 1,000. The rest moves the means.

## Several analytics, and the root's cluster

The first scan makes the tree forward the means, unless a classifier already does. From the table, that and one scan are 0.1 to 0.3 cores, and each of the other five scans 0.05 to 0.1.

On 70 VMs [the root's cluster is the bottleneck](main-job-phases.md). This is counted, not measured there: a scan beside the root reads the 12 areas, so each one on a worker of its own adds 12
frames and 640 kB per window before compression, and 4 to 9 ms of CPU time. A stateful one sends as much again to its standby's cluster. Six such scans are 3.8 MB per window, or 300 Mbit/s, and about 0.45
of that cluster's 4 cores. Each of them reads all metrics' means, so the wide workload has 1.4 MB for each. `difference` adds two small frames.
One scan for all analytics of a tree would pay once, but they would be shed and fail together. It is not built; nor is forwarding only the metrics that are read.

## `oscillation`

It must cover 40,000 sources once a second, within 15%, and an evaluation has a few tens of milliseconds.

| Option | Result |
|---|---|
| Transform every source in each evaluation | Not built: 97 ms for a span of 100 windows, several times per window |
| A sliding DFT | Not built: its state has two numbers for each bin, and each window updates all of them. That is more work than one transform in ten windows. |
| Analyze every source that is overdue, in a commit | The end of the warm-up, and each gap, blocked the process for 97 to 246 ms |
| **Each commit analyzes a tenth of the sources, and an evaluation ranks the stored peaks** | 10 ms per commit and 0.9 ms per evaluation. The peaks are state, so a standby answers equally. |

A Hann window, twofold padding and a parabola are within 3% on a complete span. Requiring a complete span would have blanked the output for `span_ms` after any
lost window, so a fifth may be missing. Normalizing by the remaining weights was then wrong by up to 33%, because the trend and the negative frequency leak
into the peak. A least-squares fit at the peak's frequency, for the rows with gaps, brought that within 15%.

That fit then failed in two of five runs of the cluster test: beside the Nyquist frequency the sine vanishes, and noise of deviation 58 became an amplitude of 524.
My property test had only signals, and only inside the stated band. Peaks now stay a cycle below that frequency, and the largest of 400,000 such amplitudes was 108.
The same runs showed that the checker demanded 15% of entries that were pure noise, which no two estimators agree on. It now also allows ten standard errors.

## CPU time with a standby epoch

Two passes of `analytics_overhead`, in opposite orders, are in [the expansion's entry](analytics-expansion.md#operators-and-demands). The aggregates took 1.88 and 1.96 cores at the start of the passes, when the
other benchmarks beside them were busiest, and 1.71 and 1.62 at the end. Each pass's first kind has its highest figure, `top_k` 2.37 and `estimate` 2.51: 26 and 28% above the run before it.
Against the lowest baseline, those are 46 and 55%. In the other pass they took 1.93 and 1.98. Every other run is at most 42% above the lowest baseline, and that one is `oscillation`.
