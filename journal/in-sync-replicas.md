# A state's in-sync replicas

## Problem

When both replicas of a state are cut off, successors start an empty provisional state, and a returning holder offers its log. An old log may
lack durable windows, so only the replicas of the last term counted. If the successors were lost too, that last term was theirs. A *lineage* in each
offer then proved that nobody else had received the state, but a crashed holder could not testify, and the state restarted (L36).

## Design

The fence moves only past a term that may have had a durable result. A new term is *provisional* unless one of its replicas has reported a final
state, and a worker marks every result of such a term. An ordinary failover promotes a standby that has reported, so it needs no further epoch.
After a resumption, the next epoch confirms the term, and the leader commits an `adjustment` within 2 s if none comes.

Two cases are confirmed at once, to save that epoch: no replica has ever reported a state, or every machine is up and the in-sync replicas have exited.
Confirming is always safe; it only gives up older logs.

| Option | Outcome |
|---|---|
| Confirm once *one* replica has the state (chosen) | Deletes `lineage.py`, the history of epochs on each worker, and `Epoch.first_terms` |
| Confirm once *both* have it | Would also delete the fence that a standby without a log hands on, but needs an epoch after every failover, and marks all results while the placers are down. Not built. |
| Delete the offers too | They are the only way for a removed worker to return a log. Assigning the state back to it would need the placers to know of its return first. Not built. |

## Results

`test_a_state_is_resumed_after_one_holder_and_both_successors_have_crashed` now passes. Without the worker's mark, a durable result is lost in
`test_a_resumed_state_has_no_durable_result_until_an_epoch_records_its_replicas`. The rule was not added to the Spin model, which has no offers.

In 60 simulated sequences of 2 to 6 cuts, crashes and heals of the current replicas, the lineage and this rule restarted the state in the same 22, and neither
lost a durable window without a restart. The rule took 554 epochs instead of 509, before the two shortcuts above. So it gains little at random; it is the smaller mechanism.

A provisional state that has run for 300 windows is still kept; the bug's file explains why no limit avoids that loss.
