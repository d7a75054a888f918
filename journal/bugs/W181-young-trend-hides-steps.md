# W181: A trending input misses steps just after its warm-up

**Status.** Open.

**Found by.** Measuring the cost of [W180](W180-young-trend-extrapolated-across-a-gap.md)'s fix. The code before that fix has it too.

**Symptom.** An input with a steep trend misses six-sigma steps from its 25th to at most its 40th window, although `warming_up` is false.

**Cause.** A young trend may be a step that ends, so a share of it counts as deviation for 40 windows. Maturity does not consider that allowance.

**Tried.** Ending the warm-up only once the allowance is below the level's deviation. The table has the six-sigma steps that were found in the first window
without `warming_up`, for 4,000 inputs of four white sources.

| Trend, in sigma per window | 0 | 0.1 | 0.2 | 0.3 | 0.4 | 0.6 | 1 | 3 |
|---|---|---|---|---|---|---|---|---|
| Now | 96.0% | 94.5% | 91.8% | 74.7% | 27.7% | 0% | 0% | 0% |
| With that change | 96.0% | 94.5% | 91.9% | 92.8% | 93.7% | 93.4% | 93.8% | 94.9% |

It was not kept. It still misses 95%, and it prolongs W180's cost: with a trend of 0.3, 27 learned windows and a gap of 15, it found 15% instead of 85% of the steps against the trend.

**Test.** `tests/operators/test_classifier.py`: `test_a_trending_input_is_warming_up_until_95_percent_of_its_steps_are_found`, which is expected to fail.
