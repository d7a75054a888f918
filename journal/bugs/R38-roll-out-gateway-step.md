# R38: the gateway step of `roll_out` assumes IPv4 and short windows

**Found by:** An independent model tester of the operator's tools.

**Symptom:** `roll_out` stopped at a gateway with an IPv6 address. With windows of 10 s, three of five roll-outs lost one.

**Cause:** The URL lacked brackets, and the pause between gateways was 5 s.

**Fix:** The URL has brackets, and `wait --windows 2` derives the pause from the deployed pipelines.

**Tests:** `tests/deployment/test_guide.py`

**Cost:** Each gateway adds two of the longest windows to a roll-out.
