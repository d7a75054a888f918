# W55: An offset after a zone name was inverted or dropped

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** `EST-05:00` had the opposite sign, and `UTC +02:00` was UTC.

**Cause.** dateutil applies the POSIX rule after a name.

**Fix.** The name is removed before parsing. A POSIX form such as `CET-1` is refused as ambiguous.

**Test.** `tests/importers/test_outages.py`, `test_date_spelling_does_not_change_the_outage`.
