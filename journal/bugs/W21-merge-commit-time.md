# W21: `fleet merge` times a commit by its first sighting

**Found by:** An earlier acceptance check.

**Symptom:** With the recording host cut off by a firewall for 15 s, a prompt repair was reported as 14.6 s late.

**Cause:** The checker knew only the faults that the testbed had applied.

**Fix:** In a run on several hosts, while most placers do not answer the recorder's polls, an epoch is timed by its creation. The same history now has
no violation. Silence excuses no repair that was created late or never, because the placers may have hung.

**Limit:** There, a commit that hangs after its epoch's creation, with most placers silent, looks the same and passes.

**Test:** `tests/testbed/history/test_unrecorded_faults.py`. It replaces an expected failure whose history had no polls.
