# R20: A young baseline missed six-sigma steps

**Found by.** The author of the per-source model.

**Symptom.** In the first scored window, one source found 0% of the steps and 15 sources 19%, with `warming_up` false.

**Cause.** Deviations from few samples were widened about fivefold, to keep slow wander from alerting.

**Fix.** An abrupt step is scored against the deviation without that widening, and a missed one is limited before it
enters the variance.

| Windows learned | 10 | 20 | 30 | 60 |
|---|---|---|---|---|
| One source, before | 0% | 58% | 86% | 95% |
| One source | 87% | 90% | 93% | 97% |
| 15 independent sources | 92% | 96% | 96% | 98% |

That left the 95% unmet, so `warming_up` now lasts until a baseline is [mature](../classifier.md#maturity-young-wander-and-coherent-rounding). Student's t test, which is the best one for an unknown variance, finds 91% after ten windows at the
permitted 0.31% of false alerts, and 94.5% after 20 at the same threshold. So 95% needs a longer default warm-up, which
is a promise too.

Two attempts failed. Removing the widening for gradual changes too gave 41 instead of 22 alerts in 10,000 young windows
of an autocorrelated source. Not learning young windows above a score of 3 raised a random walk's from 20 to 113.

**Test.** `tests/operators/test_classifier.py`, `test_steps_are_found_as_soon_as_the_warmup_ends`, and
`test_95_percent_of_the_steps_are_found_in_the_first_window_without_warming_up`.

**Cost.** One source's noise alerts in 0.22% of its first ten scored windows. The recorded frequency has 9.3 instead of
5.8 alerts in 10,000 windows.

## A calibrated t test (failed, not in the code)

**What is attainable.** For one source of white noise, Student's t test with 95% power has these false alerts:

| Windows learned | 10 | 11 | 12 | 13 | 15 | 20 |
|---|---|---|---|---|---|---|
| False alerts | 0.54% | 0.42% | 0.33% | 0.27% | 0.18% | 0.09% |

So 95% and the checker's 0.31% conflict in each of the first three scored windows. The mean of the first eight is 0.28%,
so only a nearly exact t test meets both on average.

**Attempt.** The jump score became a t test against the mean, with a critical value from the noncentral t distribution.
Von Neumann's ratio scaled down jumps that resembled a random walk, later windows had to confirm a jump, and a young
level deviation was widened further. The figures are from the tuning seed; no other was run.

| | 0.2.0 | Attempt |
|---|---|---|
| Steps found after 10 to 60 clean windows, 1 to 15 sources | 87 to 97% | 95 to 97% |
| One source's false alerts in its first eight scored windows | 0.26% | 0.36% |
| Three-window steps every 40 windows, also in the warm-up, found with 1 and 8 sources | 88%, 95% | 82%, 89% |
| Alerts below one deviation in those 400,000 windows | 50, 11 | 73, 35 |

It was withdrawn because of the last two rows, and because two existing tests failed: 0.3225% against 0.31% on young
noise, and 24 runs of alerts against 23 on cross-correlated sources.
