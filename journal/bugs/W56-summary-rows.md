# W56: Total rows, `#N/A` and headers became substations

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With a `North Total` row, complete data had coverage 0.5.

**Cause.** Only five exact names counted as totals, and a repeated header had to match byte for byte.

**Fix.** `importers/summary_rows.py` refuses placeholders, and names with a word such as `total` if the rest of the name
or the value confirms it. Byte-order marks and letter case no longer hide a header, and a `Source:` label loses to the
real one.

**Test.** `tests/importers/test_substations.py`, its last two tests.
