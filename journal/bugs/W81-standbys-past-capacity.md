# W81: Classifiers' standbys ran past their cluster's capacity

**Found by.** An independent model tester's promise check, which saw 693 units on a cluster of 645.

**Cause.** 0.1.0 counted every standby. It kept a classifier's baseline as a stored copy in another domain, which ran nothing.
0.2.0 replaced that copy with a standby that learns every window, counted it as 0 units, and narrowed promise 4 to match.

**Fix.** A standby that runs (is *warm*) counts its whole demand, in the planner, the check before the commit, `status` and the
testbed's checker. It is placed where that fits, and repairs and rebalances leave it the room unless they would have to shed.
Without room it is *cold*: the stored copy of 0.1.0, with no process. `status` lists it in `cold_standbys`. Dropping such copies
was rejected, because a full fleet and every shed operator would lose state that all releases have kept.

Without the reserved room, a rebalance filled the standby's cluster, and a domain's loss and return took over six epochs.

**Test.** `tests/placer/planning/test_standby_capacity.py`.

**Cost.** On six seeds of the reference tree, the expected loss after a domain's loss and return changed by -0.2 to +2.5% of itself.
A cold standby starts its process when it is promoted. A repair may solve twice if the reserved room makes it shed.

**Limits.** Workers do not check warm standbys, because they must accept the stored epochs of 0.2.x. A learner, which loads an
operator before a planned move, still counts no units.
