# H109: A close in a mixed fleet loses a window

**Found by:** An independent model tester of the coverage fixes.

**Symptom:** An upgraded redundant producer closed, and its leaf moved from an upgraded worker to one of 0.2.2. That window had no result.

**Cause:** The first worker made the closed producer's rows required, and 0.2.2 ignores their replay.

**Fix:** None in the code: the old worker lacks those readings, so covering the window would be W94, a wrong result. The upgrade steps now
put the workers before producers and gateways, which avoids the trigger. No test has workers of both versions and redundant producers.

**Since sources have owners,** the mechanism and the tests above are [deleted](../deleted-reconciliation.md).
A closing producer hands nothing over, and no fleet mixes protocol versions.
