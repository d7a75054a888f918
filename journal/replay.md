# Replay

`replay` must give the cluster's results without a cluster, at 10 million readings/s.

## What it reuses

| Option | Result |
|---|---|
| Group with Arrow or numpy, and call the operators | Not built. It would be a second implementation of duplicates, completeness, angles and held values. |
| The producer's and the worker's whole cores, on a virtual clock | Not built. Claims, acknowledgements, retention and flush timers do nothing here, and a worker's memory limits would refuse a large window. |
| **The reducer, the routing table, one worker's table and `Executor`, called directly** | Chosen. Only the order of the hosted operators and the commits' lag are written again. |

A state gets a window at its release time, as in a cluster. Committing at once would look more natural, but an alarm or a user's operator would then differ from the
live result whenever the deadline exceeds the window.

## Any order

A recording is often sorted by source. Streaming it through the reducer would refuse most of it as late, and raising the lateness would keep every cell in
linked lists that are walked for each reading. Reading the timestamps first gives exact watermarks, but parses JSON twice and still holds a source-sorted file whole.
So one pass sorts runs of about a million readings by window, in memory or in a temporary file, and the windows are then merged from the runs. An invalid file
also fails before any result that way. The price is that the first result waits for the whole file.

## Where the time goes

For 36 million readings of 40,000 sources, the first version ran at 8.6 million/s. Under the profiler, reading took 0.85 s, reducing 0.73 s and the tables 0.14 s, but starting took over 2 s.
Three changes, which were not measured apart, shortened that: not importing the gateway's HTTP stack, loading the kernels without Numba's compiler, and freezing the collector.
[Speed](#speed) has the present rates.

Three cases miss or only touch the target. With 3,000 readings in a window, the calls for each window dominate; feeding the reducer several windows at once might save a quarter of them.
A file that is sorted by source or shuffled pays for the sort, and the shuffled one also for the reducer's cache misses and insertions. Decoding Parquet in a second thread is not built.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Speed

`python -m benchmarks.operators.replay` runs aggregates on 60 million readings, at 30 for each source and window, and checks every result. The rates are of three runs on
4 cores of an AMD EPYC machine, from the command's start to its exit, which includes about 1.5 s of start-up.

| Format | Sources | Order | Million readings/s |
|---|---|---|---|
| Parquet | 40,000 | by time | 14.1 to 15.4 |
| Parquet | 2,000 | by time | 12.7 to 13.8 |
| Parquet | 100 | by time | 6.7 to 7.1, because each window takes about 0.25 ms |
| Parquet | 40,000 | by source | 9.5 to 10.5 |
| Parquet | 40,000 | shuffled | 5.3 to 5.7 |
| Arrow | 40,000 | by time | 14.8 to 15.7 |
| JSON lines (12 million) | 40,000 | by time | 2.4 to 2.5 |
