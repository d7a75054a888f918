# W21: `fleet merge` times a commit by its first sighting (open)

**Found by.** An earlier acceptance check.

**Symptom.** A repair that an unrecorded fault kept from the subscriber is reported as late.

**Cause.** The checker does not know faults that were applied from outside.

**Fix.** None was tried. Trusting the placer's own times would also excuse late deliveries that the checker must report.

**Test.** `tests/testbed/history/test_unrecorded_faults.py`, an expected failure.
