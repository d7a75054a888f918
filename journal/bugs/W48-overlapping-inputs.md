# W48: A classifier's result lacked the alerts of an overlapping input

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** Most 50-sigma steps were missing from results at coverage 1.0.

**Cause.** One input covered every source, so the subscriber delivered the first partial.

**Fix.** If a source has several paths to an output that is not an aggregate, the subscriber waits until all inputs are
complete, or until the release time.

**Test.** `tests/client/subscriber/test_delivery.py`, `test_a_classifier_with_overlapping_inputs_waits_for_all_of_them`.

**Cost.** `min_coverage` below 1 no longer delivers such an output early. If one input is down or shed, the result still
has the other's coverage and none of the first one's alerts.
