# W131: the checker judged a metric by sources that lack it

The wide workload's run on separate machines gave both reported symptoms: 85% of the steps found, and an alert on a deviation of 0.81 sigma.

The cause was in the history checker. For each metric it used all covered sources of an input, also those whose `metrics` omit it. The load model spreads a step of six
standard deviations over all of the input's sources, so a metric that a ninth of them have steps by only two. The noise that was to explain an alert came from the wrong sources too.

The checker now uses each metric's own sources. The same recorded history then has no violation: 2,119 of 2,119 steps were found, with 36 alerts in 448,112 ordinary scores.
A metric that under 90% of an input's sources have is no longer tested for missed steps, as under a partial coverage.

The first report had no script, so its run could not be repeated. If its sources all had the same metrics, it had another cause.
