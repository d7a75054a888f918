# A classifier that ignores coverage

## Problem

Substations differ in level by orders of magnitude, so an input's mean jumps whenever one goes missing. With 1% of them
silent and the set changing, that is every window. The target is 95% of six-sigma steps, with no alert from coverage.

## Options

| Option | Outcome |
|---|---|
| One baseline per input, reset when the covered set changes | Not built: it would never finish warming up. |
| One baseline per input, with the variance widened by the missing share | Not built: blind during an outage, when it is needed. |
| Per-source means travel up with the partials, and the baseline has a level per source | Chosen. It costs 16 bytes per source on the edges upstream of a classifier only. |

## Tuning

Share of six-sigma steps found in their first window, over 2,400 steps per cell, for inputs of 15 independent sources
after 20, 60 and 300 windows of warm-up (the model in `tests/operators/test_anomaly.py`, seeds 10 to 15):

| Version | 20 | 60 | 300 |
|---|---|---|---|
| Learn every window below the threshold (test seeds, 1,200 steps) | | 92.7% | |
| Skip windows above three quarters of the threshold; variance memory 256 instead of 64 | 93.5% | 95.4% | 97.5% |
| Also remove the young level's own error from the variance | 96.0% | 96.5% | 97.8% |

The first version failed because each missed step entered the variance and hid the next. The cost of the last is more
false alerts on a young baseline: 1 to 12 in 9,600 scores after 20 windows, against 1 after 300. A threshold of 5 would
remove nearly all of them, but finds only 84% of the steps even with a perfect baseline.

## Moving a classifier

Checkpoints were first ranked by their last window. A moved classifier that learned one window before its copy arrived
then discarded the copy and warmed up for ten. They are now ranked by the number of windows learned, and a classifier
without a baseline waits 15% of the deadline for one.

## Signals that are not white noise

The design above compared each source with a moving level. On a day of recorded frequency (1 s samples, from
`Grid_Info_DATA_2.csv` of the Grid Modernization Laboratory Consortium's `battery_interface` repository), it alerted in 95 of 10,000 windows.

The replacement keeps three residuals per source: the last change, a leaky sum of changes, and the distance from a
least-squares trend line. Scoring changes alone at a threshold of 5 was rejected by calculation: a six-sigma step in white
noise is 4.2 deviations of the change. One chain-linked series per input was rejected too: a source that deviates and then
goes silent would leave a permanent offset. The correlation of the covered set comes from each source's last 16 changes.

Each row adds to the one above (`python -m benchmarks.classifier`; tuned on seeds 1, 2, 77 and 78). Alerts are per 10,000 windows.

| Version | Random-walk ramps found | What was wrong |
|---|---|---|
| First version | 3% | Learning paused below the threshold, which widened the deviation in the middle of a ramp |
| Pause only on an alert; keep variances over a repeated warm-up | 30% | Missed ramps inflated their own variance. A bug reapplied a correlation ratio in each absent window: 121 alerts with outages |
| Sample the ramp variance only below about 2.4 deviations | 94% | 10 alerts on young, correlated signals; 758 on rounded frequency |
| Retention 0.87 instead of 0.85 | 92% | Ramps on smooth signals fell from 80% to 68%. Changed to 0.82 |
| Widen the level residual by its correlation time; let coarse sources take one step together | 92% | Those alerts fell to 0.5 and 10 |
| The same, on the recording | | **877 alerts**: its resolution changes tenfold at 60 Hz, and single steps were never learned |
| Let the resolution grow; always learn single steps | | 5.7 alerts on the recording, which is therefore not held out |
| Limit the ramp residual's correlation time to 10 windows | 93% | Ramps on smooth signals rose from 81% to 90%, with the same alerts |
| Ramp weight 0.9 instead of 0.87; a returning source gets the level residual's uncertainty | 94% | Smooth ramps 93%. Alerts with outages fell from 4.0 to 3.3 on one cycling source, and stayed near 9 on fifteen |
| Keep the old variances if a repeated warm-up is constant | 94% | Alerts on the recording with outages fell from 29.8 to 7.1 |

Synthetic signals did not predict the recording's failure. Three cases remain:

- A shift of less than one quantization step in a source that rarely changes cannot be told from rounding.
- A source that was constant during its warm-up alerts on its first two changes, if they exceed 1% of its value. Nothing
  distinguishes them from an event. That is about one alert per input, once, and explains the excess on quantized single sources.
- A slow cycle looks like a trend until it first turns, so a young baseline alerts there.

## "193 of 5171 steps were found"

By analysis, the injected steps were at fault. Each input stepped in 3 of 40 windows at its own phase, so with dozens of
inputs on the same sources, some step was always active. Overlapping inputs now step together.

## Alerts on the return from a step

The history checker found alerts on inputs that were within one deviation of their level. A step just below the
threshold had been learned, so its end was a large change; that window was then not learned, and the alert repeated.
Alerts below one deviation, in about 200,000 scores of white noise with three-window steps of 2 to 6 deviations:

| Version | 1 source | 15 sources | Alerts per 10,000 on the recording |
|---|---|---|---|
| Before | 201 | 20 | 6.0 |
| A change starts at most two deviations from the trend line; the trend's error grows with the age | 2 | 1 | |
| Also learn nothing until the score is below half the threshold | 0 | 0 | 20.6: a random walk does not return |
| The same for the level's score only, at 0.6, and with the level's uncertainty removed from returning sources again (chosen) | 1 | 0 | 6.0 |

A step in the last windows of a warm-up became the trend, and its end alerted until the input warmed up again.
So a trend from a young fit now counts as deviation: four windows of it, fading over 30 windows. With steps at any phase of
the warm-up, that cut the alerts below one deviation from 87 to 1. Under a fifth of the windows missing, 8 remain.

## Young baselines, gaps and many metrics

The fault campaign reported "12 of 20 steps were found". The check was right. Offline, with 500 white sources, 13 windows and a gap of 25,
the classifier found 31% of the next six-sigma steps. It estimated an input's correlation from a dozen samples and clamped the error only
upward, widened the deviation by the ratio of two such estimates, and learned each missed step. It also needed 1.5 s for a window of 16,000
sources and 64 metrics, because any change in coverage summed each source's last 16 changes again.

| Option | Outcome |
|---|---|
| Numba kernels | Not built: an operator's start would wait for the import, or for a compilation |
| **Each source's covariance with its input's sum, instead of its history** | Chosen. Their sum over any subset is an upper bound for positive correlations. 152 to 57 bytes per source and metric |
| **Single precision, rows last, blocks of about 24,000 series** | Chosen. With the row above, 1,504 to 94-126 ms; they were not measured apart. The profile is flat. One read and write of the state takes 2.6 ms, so a fused kernel could gain much more |
| **Independence and no trend, until either is refuted by three standard errors** | Chosen. Steps after the gap: 31% to 95% |
| **Scale a change across a gap to one window's variance, instead of widening the deviation** | Chosen, but not for white noise: there it cut first-window detection from 91% to 86%. The level also remembers the discarded part |
| Widen by the recent volatility | 8.8 instead of 23.7 alerts on the recording, but a ramp raises it too: 20% found |
| Learn a large sum only while it falls | No better than replacing it with one deviation |
| Resume learning only below 0.6 of the threshold, as before | Removed: 5.5 against 3.1 alerts on the recording |
| Fade a lasting alert by scaling its change | No effect on bursts, whose retained level was already at the threshold. Ramps in a quantized signal fell to 88% |
| **Warm up again after a few windows below 1.75 times the threshold** | Chosen. Alerts on 15 cross-correlated sources: 3.2 to 1.6 |
| Also double the level's variance then | It accumulated over repeated ramps: 75% found in a quantized signal. Seed 81 showed it; the shorter tuning runs had not |
| **Add the rounding to the ramp and level deviations in quadrature** | Chosen. Alerts on 15 quantized sources: 4.1 to 1.0. On the step deviation it cost 9% of the recording's steps |

Tuning used seeds 1 to 6, 11 and 81, and the recording. Seed 4242 was run once, afterwards (`--inputs 60`): at most 1.8 alerts in 10,000 windows on the load
generator's five signals, with or without outages, 97.5% of the steps and 94.9% of the ramps. The recording has 2.8 and 2.6, 92.6% and 95.3%. What remains:

- Fifteen sources on one slow cycle have 4.0 alerts with outages, and 89.9% of their ramps are found.
- In its first 130 windows, a single source finds 76 to 88% of three-window six-sigma steps, because its variance is still uncertain.
- A step during the warm-up lowers that share from 99% to 93-95% for larger inputs.
- A shift below the resolution is not found. The slowest window of a warm-up takes 0.5 to 0.7 s for a million series.

## One score for each window

At 100/250 ms a window was scored three times: for its result, on the lookahead branch, and at its commit. The table has the
CPU time of `evaluate_window` and `commit_window` for 13,900 sources in 16 inputs, committed two windows late, in three
alternating runs on a loaded machine.

| Change | ms per window |
|---|---|
| Before | 3.2 to 3.7 |
| Cache the rows' order while the keys are equal | 2.0 to 2.3 |
| That, and learning reuses the scored window | 1.6 to 2.1 |
| That order, and a commit adopts a checkpoint of the branch | 1.3 to 1.5 |
| **All three** | 0.8 to 1.3 |

What remains is one scoring pass, one learning pass and one copy of the state, in numpy. A commit cannot adopt the branch
itself, which is already further ahead, so the branch is copied before each window. That pays only with few open windows:
above four, or above a million series for the scored window, the earlier way costs less memory and stays. The outputs and the
encoded states were equal to the previous version's, bit for bit, in 150 random runs with revisions, omitted commits and restores.
A fused Numba kernel is still not built, for the reason above.

## Maturity, young wander and coherent rounding

[R20](bugs/R20-young-baseline.md) showed that ten windows cannot give both stated rates, and each attempt on [R26](bugs/R26-wander-alerts.md) was withdrawn for missing young steps.
Saying `warming_up` for longer removes that conflict. First-window detection of six-sigma steps in white noise, by the windows learned:

| Sources | 10 | 16 | 20 | 25 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| 1 | 87.0 | 88.9 | 89.0 | 91.8 | 93.0 | 95.1 | 95.5 | 96.2 |
| 2 | 89.2 | 92.3 | 93.6 | 95.0 | 95.4 | 95.9 | 96.8 | 97.0 |
| 4 | 91.7 | 94.2 | 95.5 | 95.6 | 96.4 | 96.4 | 97.4 | 97.3 |
| 100 | 93.1 | 94.8 | 95.8 | 95.3 | 96.8 | 96.3 | 97.3 | 97.5 |

So a baseline is mature with 25 windows and 54 independent samples. Scores still begin at 10, so a large event is reported as early as before.
A declared `warmup_windows` keeps its released meaning. In their first mature window, ten kinds of independent and correlated inputs found 95.4% or more.

The flag alone left 9.6 alerts in 10,000 mature windows on four cross-correlated sources. The rows are from their first 300 windows, 1,200 inputs, seed 3:

| Change | Alerting windows per input | Mature, per 10,000 | Cost |
|---|---|---|---|
| The flag only | 0.74 | 9.6 | |
| An immature baseline relearns after 4 windows below three thresholds | 0.47 | 9.6 | R21's promise holds only once mature |
| Also halve every young ramp and level score | 0.22 | 2.5 | Rejected: steps fell to 94.6%, and one white source's young ramps from 84 to 22% |
| Instead, discount them only for correlated inputs | 0.23 | 2.7 | R26's test still had 3.7. Large ramp samples are replaced by one deviation, so a low ramp variance stayed low for 300 windows. |
| **Widen those deviations, so that learning uses them too** | 0.23 | 2.3 | Ramps on 15 cross-correlated sources: 91% instead of 97% (seed 777). With 400 instead of 250 samples it was 85%. |

R26's test then has 2.2, against 7.4. Seeds 11 to 26 have 0.4 to 3.6, and two exceed 3 through alerts that were flagged `warming_up`; without those, all are below 1.7.
Seed 11 guided the last row, so it is not held out. Seed 778 was run once afterwards (`--inputs 30 --windows 2000`): at most 2.4 alerts in 10,000 windows on every signal of the benchmark.

[W89](bugs/W89-rounded-correlated-sources.md) needed a large allowance for sources at one level, and W91 none for sources at different levels. The level residual modulo
the resolution tells them apart: it is the same for all sources exactly when they round together.

| Allowance | Alerts per 10,000, six inputs at one level | Six-sigma steps at different levels | At one level |
|---|---|---|---|
| Before | 5 to 106 | 97 to 98% | 99% |
| In proportion to the phases' coherence | 0 to 5.5 | **81** to 98% | 40% |
| **By its square, and at most 1.14 quantization steps (chosen)** | 0.8 to 7.6 | 95 to 98% | **69%** |
| At most 1.05 steps | 1.3 to 12.3 | 96 to 99% | 85% |

The last column is a real loss. Six deviations of such a total are about 1.3 quantization steps, and its ordinary noise reaches one step in 1% of the windows.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### `anomaly`

Reports in `result.anomalies` the `input`, `metric`, `score` and `direction` of each input whose mean deviates from its
baseline. An anomaly leaf scores its own sources as one input.

| Parameter | Default | Meaning |
|---|---|---|
| `threshold` | 4 | Standard deviations above which an input is reported |
| `warmup_windows` | 10 | Windows that a source needs before it is scored. If you set it, `result.warming_up` ends then too. |

`result.warming_up` is true while over 2% of an input's covered sources are unscored; the others are still scored, unless they are a minority. By default it
stays true until every input's baseline is *mature*, which means that it finds 95% of six-sigma steps. Before that it reports anomalies, but finds 87 to 95% of those steps.

| An input is mature after | If it has |
|---|---|
| 10 windows | only constant sources |
| 25 | three or more independent sources |
| 28 to about 57 | fewer, or correlated ones |

- The baseline holds each source's trend, variances and covariances with its input. A window is
  compared only with the sources that it covers, so lost coverage is not an anomaly.
- The score is the largest of three: the last change (steps), the recent changes (ramps), and the distance from the trend
  line (small steps in noise). One quantization step of a source is not an anomaly, nor is one that correlated sources at one level take together.
  In such an input, that hides about a third of the six-sigma steps. In a correlated input's first 250 windows, a ramp must be up to 60% larger.
- The default threshold is the highest round value that finds 95% of six-sigma steps in their first window. Noise exceeds
  it about once in 10,000 windows per input, more often on a young baseline.
- A deviating window is not learned. After 30 in a row, the input warms up again at its new level;
  so does a source that was absent for 30 windows. A baseline that is not mature does so after 4, unless the score exceeds three times `threshold`.
- If `deadline_ms` exceeds `window_ms`, a window is scored on the state and on the earlier windows that are still open.
  After an update or a crash of the classifier's process, those count as a gap.
- The baseline is state, 57 bytes per source and metric. It survives failovers, and updates that add or
  reorder sources and metrics.
- `result.metrics` is empty if the inputs overlap partly, since their sum would count readings twice. A result of
  overlapping inputs waits for all of them or for the deadline, at any `min_coverage`.

### Classifiers

With default parameters, an `anomaly` operator alerts on at least 95% of the steps that move an input's total by six
standard deviations. A change in coverage raises no alert. It sets `warming_up` until its baseline meets that rate, which takes 25 to 57 windows.
A classifier that moves keeps its baseline, or else warms up again (`classifier_moves`). Steps of about one quantization step in correlated sources at one level are a
known issue.

The load generator adds standard normal noise to each source, and a 3-window step to each classifier input every 40
windows. The checker reports:

- a detection rate that a 95% detector would fall to with a probability below 0.0001;
- more alerts without a step than noise explains, by the same test: 0.1% of the scores, or 0.31% just after the warm-up;
- any alert on an input whose covered sources deviate by less than one standard deviation.

A step counts only if at least 90% of its input's sources are covered and have that metric.
