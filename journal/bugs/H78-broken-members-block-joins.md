# H78: members with broken data paths block every join

**Found by:** An independent model tester, from the code. It was reproduced in the simulator, not on real processes.

**Symptom:** While the only member's data path was cut, none of twelve restarted workers could join.

**Cause:** Only members sent path probes, so each failed.

**Fix:** After two failures, the waiting workers probe each other, if they outnumber the members and either operators are shed or a
client reaches none of its workers. Without those conditions, a domain that is cut off would readmit itself.

**Test:** `tests/simulation/test_evacuation.py::test_workers_rejoin_if_the_only_member_has_a_broken_data_path`

**Limit:** Workers that do not outnumber the members still need a member's probe.
