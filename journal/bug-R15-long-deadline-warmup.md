# R15: A long deadline extends a classifier's warm-up (open)

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With a deadline of 20 windows, 30 windows are `warming_up`.

**Cause.** A replica commits a window to the state at its release time, even if it was complete long before.

**Fix.** None was tried. Committing early changes which state every replica and epoch must use for a window.

**Test.** `tests/simulation/test_classifier_warmup.py`, an expected failure.
