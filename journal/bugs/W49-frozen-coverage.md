# W49: A clock excursion froze a placer's coverage

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** After its clock was an hour ahead for 2 s, a placer exported 1.0 through an outage.

**Cause.** The monitor excluded every window up to the wrong time.

**Fix.** The monitor reads fleet time only, resumes at the present after a step back, and exports no coverage once its
latest window is 5 s overdue.

**Test.** `tests/placer/dashboard/test_monitor.py`, its last two tests.
