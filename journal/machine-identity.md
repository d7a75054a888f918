# Machine identity

## Problem

A worker's index was its position in the hosts file, and also its slot in the epoch. Retiring the third of 20 machines renumbered 17
workers, restarted them, and moved a drain to another host.

## Options

| Option | Renumbered | Verdict |
|---|---|---|
| `configure` moves the last machine into the gap | 1 | Built first. That machine's drain is still lost |
| An inventory key lists the retired indices | 0 | Not built: the released procedure, which only lowers `machines`, would still move the drain |
| Keep a slot for each retired index | 0 | Not built: every capacity and count would have to tell retired slots from failed ones |
| **The epoch maps slots to indices** | 0 | Chosen. The field is absent until a cluster has a gap |

The inventory says how many machines a cluster has, but not which. So a shrinking cluster drops machines that are down, then drained
ones, then the highest indices. That guess may be wrong, and corrects itself: once the retired worker stops, the dropped one takes its
slot under its own name, and its drain applies again.

The price is that a retired worker that keeps running can take the slot of a machine that is down.
