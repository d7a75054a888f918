# W145: A window lacks a reading after gateways return during a one-way cut (open)

**Found by:** `python -m benchmarks.faults.simulate --replay 90223`.

**Symptom:** A covered window has 11 of 12 acknowledged readings.

**Trigger:** One placer and three member gateways. During a one-way cut, a cut between domains, a pause and shifted clocks, all three are removed. They rejoin in one epoch
at 4.7 s, the one-way cut ends at 5.6 s, and the window that begins then is wrong.

**Cause:** Not isolated, and no fix was tried. One gateway may still act on an earlier epoch with a lease from its relays, as in [W142](W142-relays-renew-a-replaced-gateway-s-lease.md).

**Test:** A strict expected failure in `tests/simulation/test_schedules.py`. It depends on the seed, so a change of message counts can hide the bug.
