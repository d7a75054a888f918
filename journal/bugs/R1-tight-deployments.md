# R1: Feasible deployments above 99% utilization were refused

**Found by.** An earlier acceptance check.

**Symptom.** Ten of 60 were refused.

**Cause.** The packing search gave up too early.

**Fix.** `finish_placement` tries configurations, an ejection search and two integer programs. The reported case is now
placed. Bin packing stays a bounded search, so `no valid placement was found` remains possible.

**Test.** `tests/solver/packing/`.

**Cost.** A refusal can take about 15 s.
