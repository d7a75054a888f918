# H82: a worker whose file names a minority of the placers never joins

**Found by:** The reproduction of L51, in two of two runs.

**Symptom:** After one placer had grown to three, the workers restarted with their old files. None rejoined within 55 s, and two
placers stayed unready. The manual requires only one current placer in a file.

**Cause:** A worker learns the placers from an epoch, which it got only as a member or from its cluster's relay. It becomes a
member only when a majority hears it. So a cluster without a relay stayed down.

**Fix:** A placer sends its epoch to a worker that it has heard for 2 to 4 s while no majority has.

**Test:** `tests/simulation/test_seed_addresses.py`
