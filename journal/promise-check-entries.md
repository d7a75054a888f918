# The promise check's unexplained entries

Three runs with faults on c35791f, at a load average of up to 90, left these entries. Each was traced in its record of requests and
results. The records have no workers' logs.

| Seed, time | Entry | Explanation |
|---|---|---|
| 101, -6.5 s | A split source with 19 of 20 readings | **W78**, in the source's first window. Both gateways held their first requests for 1.4 s while they started. One sealed 0.50 s after the window's end. The other got its first reading of the source 0.55 to 0.64 s after it, when requests took 100 to 200 ms, and the result left at 0.90 s. |
| 101, +11 s; 103, +34 and +36 s | A closed producer's reading is omitted | **W92**, fixed: the reading led by 4 s, and the producer closed while the pipeline was undeployed. |
| 101, +31.5 s | 39 of 40 readings | **W92**, fixed: a producer closed 10 ms into the window, and the leaf's worker was removed before the successor sealed it. |
| 103, -4 s and +68 to +75 s; all of 102 | A closed producer's reading is omitted | **The checker's mistake.** The results had the union. If the closed producer had only one of two metrics, the checker labelled that union as truncated. With this corrected, these entries disappear from the same records. |
| 103, +55 s | A sum that matches no choice of copies | **W108**, new and fixed. The sum matches exactly without the 27 readings that the resumed producer accepted before it got an update of the metrics. |
| 103, +47.5 s | E20: two workers without a fault were removed | **As documented:** their cluster's third worker timed out while their probe replies were late, so the cluster was [evacuated](evacuation.md#evacuation). The checker knows only the faults that it injects, not the machine's load. |
| 101, +66.5 s | D9: six sealed sources were not in the result | **Lost to a wait, no wrong result.** All six were split, and one of their producers had closed just before the window. Leaves waited for it until 70% of the deadline, while the machine took 250 to 340 ms for a request. That wait repeats on a virtual clock, and now ends at 35% (H94). |

The other entries for split sources coincide with a gateway's crash, pause, partition or delay, as in W71.

After the fixes, seed 101 ran again at a load average of about 70. It had no unexplained wrong result. A producer closed while no worker was up,
and its successor covered that window without its reading (W71). The entries for split sources that were traced were requests of unknown outcome to a
delayed gateway, over 4 s after their window. Three sources whose copies differed were `conflicting` in the window of an update; that is not explained.
