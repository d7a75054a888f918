# W46: An impossible update was accepted during an outage

**Found by.** An independent model tester of placement, the classifier and monitoring.

**Symptom.** A shed leaf could get a demand of 5,000 on a fleet of 300. Running leaves could be moved under a shed
aggregator, which stopped the output.

**Cause.** Any operator that was shed before the change was exempt from placement, by name.

**Fix.** `planning/requirements.py` compares the sources that reach each output before and after, and requires the
operators between an output and any source that it would lose. A change of pipelines or inventory that leaves operators
shed must also have a placement of all of them with every machine up. That also stops a new deployment from taking
capacity that a shed pipeline needs after the heal.

**Test.** `tests/placer/planning/test_shedding.py`, its first three tests.

**Cost.** Such a change decodes the sources of both versions and packs the whole fleet once. A store that already holds
an impossible pipeline accepts other deployments only once that one is corrected or undeployed.
