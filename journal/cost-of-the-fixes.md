# What the fixes of 0.2.0 cost the main job

`ride_through domain --seeds 611` ran three times each on 2e1f414 and 54cf774, alternately, on 32 otherwise idle cores.
Neither lost coverage or broke a promise. Median latency rose 1.8 times, recovery time 1.2 to 1.5 times, and the CPU time of a
whole run 1.45 times; docs/benchmarks.md has the ranges. At 641c20b, on another machine, the latency was 92 to 96 ms, so
both the earlier and the later fixes seem to contribute. The cost was not divided among single fixes.

## 0.2.1

The main job has not been measured. A worker's work on split sources is now bounded per step of its event loop, and no longer
in total. A model reviewer noted that two tests in `test_copies.py` lost their bound on the total with that change.

## 0.2.3

Three runs each of the main job on 62745e0 and cb79db2, alternately, all had LCS 0. Recovery from a crash rose from 0.47 to 0.69 s, and the
highest latency from 416 to 518 ms to 647 to 803 ms. The likely cause is the wait for another producer after a leaf's worker fails (W71, W78).
Median latency and CPU time stayed within the earlier commit's range. docs/benchmarks.md compares a later commit with 2e1f414.

Redundant gateways at the full rate lose more coverage: see [H111](bugs/H111-redundant-gateways-stay-overloaded.md).
