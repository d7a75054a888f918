# H83: a rolling upgrade stops both redundant gateways

**Found by:** An independent model tester of the operator's tools.

**Symptom:** The guide's upgrade lost 23 and 24 windows, and every command exited 0.

**Cause:** It was a procedure of its own, without the guards of `roll_out`. The first gateway was still compiling when the
second one stopped.

**Fix:** An upgrade now changes `executable`, compiles, and uses `roll_out`. The tester's script, with those steps, passes
from a wheel of 0.2.0.

**Test:** `tests/deployment/test_guide.py::test_an_upgrade_restarts_every_service_and_waits_for_each_gateway`
