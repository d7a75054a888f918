# What the fixes of 0.2.0 cost the main job

`ride_through domain --seeds 611` ran three times each on 2e1f414 and 54cf774, alternately, on 32 otherwise idle cores.
Neither lost coverage or broke a promise. Median latency rose 1.8 times, recovery time 1.2 to 1.5 times, and the CPU time of a
whole run 1.45 times; docs/benchmarks.md has the ranges. At 641c20b, on another machine, the latency was 92 to 96 ms, so
both the earlier and the later fixes seem to contribute. The cost was not divided among single fixes.

## 0.2.1

The main job has not been measured. A worker's work on split sources is now bounded per step of its event loop, and no longer
in total. A model reviewer noted that two tests in `test_copies.py` lost their bound on the total with that change.
