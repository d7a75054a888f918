# H17: unexplained losses

**Found by:** The project's own runs.

**Symptom:** Several repairs lost 0.5 to 12.4 coverage-seconds, and a sudden overload emptied up to four windows.

**Cause:** Not isolated. placer-tuning.md and gateway-redundancy.md have the evidence, which points to saturated test machines.

**Fix:** None was tried for the repairs, and no test reproduces them. The overload did not recur since producers reduce their
readings: in one run of `saturation --scales 25 40 60 --seed 302`, all 22 windows at each rate had an on-time result.
