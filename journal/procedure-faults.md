# Do the restore and replacement procedures survive a fault at each step?

Three placers with supervised etcd and three workers ran at commit cc05f46, from `configure`'s files, with 12 sources at
10 readings a second. A script acted as systemd. Each case ran once. A power loss paused and then killed every server; it
dropped no unsynced write, and the clients kept running.

Each case required the expected pipelines, rising numbers of acknowledged epochs, no falling epoch in the results, exact
counts and sums, and full coverage afterwards.

| Fault | Restore (8 steps) | Replace a placer (5) | Replace a worker (3) |
|---|---|---|---|
| Power loss after the step | 8 of 8 | 5 of 5 | 3 of 3 |
| A placer goes down before it | 8 of 8 | 5 of 5 | 3 of 3 |
| A placer that was down returns after it | 8 of 8 | 5 of 5 | 3 of 3 |
| A worker goes down before it | 8 of 8 | 5 of 5 | 3 of 3 |
| A worker that was down returns after it | 8 of 8 | 5 of 5 | 3 of 3 |
| A process that should stop keeps running | 3 of 3 | 1 of 1 | 1 of 1 |

No acknowledged change was lost. In three cases, a placer that returned during the restore already held a store at its turn, and
refused `--bootstrap`; the script continued, and the backup was restored. The steps installed whole hosts, without `--only-placer`.

An earlier run, at d46e064, failed one case. The power failed after two placers' directories had been moved. Their units started
again and refilled from the third, and the store continued without the restore. The procedure now disables the unit, which
`install.sh` enables again.
