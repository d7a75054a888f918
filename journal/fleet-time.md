# Fleet time

## Problem

Each placer judged the workers against its own wall clock. With three placers' hosts 2 s ahead, every correct worker was removed and
every window was lost. Clients trusted their own clocks for sealing, deadlines and retention.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Remove the workers that are far from the median | Clients and placers still need the time, and a wrong clock would still cost capacity |
| Timestamps on heartbeats | A queued message looks like a slow clock. After a placer's pause, every sample is biased the same way. |
| The midpoint of a round trip | At a start, every request waits in the placer's queue, which biases the median too |
| Let placers and clients vote | Their hosts run a worker already, and one host can run any number of clients |
| **Bounds from round trips, applied in the driver** | Chosen. A delay only widens the bounds, so a correct clock is never adjusted, and no core changed. |

A placer updates the median only with the clocks of most members, and keeps the rank nearest to its previous value among those that the
unknown clocks permit. Otherwise a partition would change fleet time.

## Result

60 workers, 5 placers, three hosts 2 s ahead for 30 s, one run: 0 lost coverage-seconds and no epoch. The cost is one request per process
and placer every 20 s.

## Steps of fleet time itself

Fleet time steps when most members' clocks do. In the simulator that needs only one wrong clock on the last surviving worker. Of 97,040 schedules,
nine reported a covered source with a missing reading, all behind gateways.

| Cause | Change |
|---|---|
| A long step back replaced the sealer, and with it the accepted readings of windows that had not begun | After a step of over 5 s, no window is whole until the senders' observed lead has passed |
| A brief step forward refused a reading as expired, and its window then reopened | A window that has expired once stays closed |
| A gateway restarted just after a step back, and took an open window for a new one (2 of 1,108 schedules with forced steps) | Its file also records the latest time |
| A previous gateway process had refused the reading as unknown | None: only accepted readings are promised, so the simulator now records that refusal |

The first attempt remembered each source's last reading at every step. It missed the readings that were refused between two steps, and two of the nine
still failed. Always waiting one further window broke the immediate recovery of a producer without early readings.

An evacuation that began while fleet time was an hour ahead lasted for that hour. It now ends by the distance from its start, in either direction.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Fleet time

Windows and deadlines follow the median of the workers' wall clocks, which every process learns from the placers. A process
whose clock is over 20 ms outside the measured bounds extrapolates with its monotonic clock, also without placers. So a
wrong clock is only reported. A worker that is unreachable, or was removed in the last 60 s, counts as an unknown clock, so an
outage does not move the median.
