# Running 1,200 workers on one machine

All figures are from a 32-core VM that other jobs kept at a load average of 100 to 400, so times are upper bounds and
single runs are only indicative. `benchmarks/testbed_startup.py` reproduces the start-up figures.

## Starting

| Option | CPU time per worker | Memory per worker |
|---|---|---|
| A new interpreter | 580 ms | 27 MiB unique, after the imports |
| A fork after the imports and `gc.freeze` (chosen) | 3.6 ms in the parent | 6 to 7 MiB proportional, running |

A bare interpreter forks in 0.26 ms, so the cost is in the mappings of numpy and the other imports. The supervisor
therefore imports neither Numba nor aiohttp; placers import them after the fork. The serial floor is 4.4 s for 1,200
workers, and the measured time was 11 to 19 s. Several fork servers would divide it. They were not built, because one
parent is what makes signalling and cleanup simple.

## Scheduling

The first version gave each node a process group inside the supervisor's session. With `sched_autogroup_enabled`, Linux
shares CPU time among sessions first, so the whole cluster had the weight of one unrelated shell, and placers changed
leader about once a second.

| Option | Ready | Whole benchmark | Spread of a crash of 241 processes |
|---|---|---|---|
| One session (1 run) | 19 s | 103 s | 53 ms |
| A session per node (1 run) | 17 s | 31 s | 9 ms |
| That, and workers at niceness 10 (3 runs, at a third of the outside load) | 12 to 20 s | 24 and 36 s (2 runs timed) | 3 to 8 ms |

The gain of the niceness was not isolated. It applies only above 200 workers on a host, so that small test clusters do
not yield to other tests. Between sessions it needs `/proc/self/autogroup`, which the kernel rate-limits for
unprivileged users; there, most workers keep an equal share.

A crash sends SIGSTOP to every target before any SIGKILL, so that the teardown of one process cannot delay the signal to
the next. SIGKILL alone was not measured.

## Cleanup

Process ID files were rejected: after the supervisor dies, an ID may be recycled. Instead every child has
`PR_SET_PDEATHSIG` with SIGKILL, which also ends paused processes; `down` gets the supervisor's ID from `SO_PEERCRED`;
and every child inherits a file lock, whose release shows that all have exited.

## Readiness

"Every cluster has all workers up" was wrong. A resumed store starts from an epoch that names the previous run's
workers, so `up` returned before any new worker had joined; the resume test found it. The cluster is now ready when the
epoch contains the incarnation of every running worker.

## A single placer

Hosted in the first cluster, the only placer died with that cluster's domain and nothing was repaired: 15 of 20 windows
were lost. In a scenario, a single placer now runs outside every domain. `placer:0` still faults it.

## TLS

Frames are plaintext on loopback by default, which hides a cost that a deployment pays. With the reference workload on
120 workers and two alternating pairs of runs, the time from the commit to a full result was 490 to 900 ms with `--tls`.
Without it, it was 67 to 101 ms in five faults of six, and 450 ms in the other. This was the first version of the
runtime; measure with `--tls` before quoting a figure for a deployment.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Phases

With `--trace`, the report gains `phases`. Its tables give when half, 90% and all of the nodes had finished each phase: for a window, as
medians over the windows before the first fault, and for each repair. The limit beside each counts the phase's one-way trips at the measured
round trip, and the CPU time of a bare array implementation. The report also has the hosts with the last leaves, the time that
each kind of process computes and waits for a core, and its memory.

A trace observes direct links only, and adds a few microseconds to each frame. On several hosts, each measures its clock against the last
host's, on the UDP port `--base-port`. Times are then on the producers' clock, which ends a window.
