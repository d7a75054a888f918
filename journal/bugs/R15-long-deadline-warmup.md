# R15: A long deadline extended a classifier's warm-up

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With a deadline of 20 windows, 30 windows were `warming_up`. With over 30, the warm-up never ended.

**Cause.** A replica commits a window to the state at its release time. Every window was scored as if it followed a gap as long
as the deadline, and a gap of over 30 windows repeats the warm-up.

**Fix.** The classifier keeps the inputs that it has evaluated, and scores on a copy of its baseline that has learned them
(`Lookahead`). Its outputs then equal those with a deadline of one window. The replicated state and the protocol are unchanged.
Committing complete windows early was rejected: one silent source would undo it, and a new epoch could not evaluate them again.

**Test.** `tests/operators/test_lookahead.py` and `tests/simulation/test_classifier_warmup.py`.

**Cost.** With such a deadline, each window is learned twice, and up to four more windows per evaluation if inputs keep changing.
The process holds the open windows' means and up to four copies of the baseline. A new process on the same worker has not
evaluated the open windows, so with over 30 of them it warms up again, and says so.
