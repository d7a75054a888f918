# H54: An operator stayed shed after a complete heal

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** With `allowed` lists at 92% utilization, an operator stayed shed with every cluster up.

**Cause.** A repair packs with less effort than a deployment, and did not find a full placement again.

**Fix.** An epoch that sheds stores `complete_clusters`, a placement of every operator. A repair that would shed uses it
if it fits the live capacities. A repair also runs a bounded ejection search when the totals fit, which helps `plan
--previous`: 0 of 700 random planted problems then stayed shed.

**Test.** `tests/placer/planning/test_shedding.py`, `test_nothing_stays_shed_after_a_complete_heal`.

**Cost.** 4 bytes per operator in epochs that shed. An epoch of the first release has no such placement, so only the
search applies until the next update.
