# Source ownership: claims and fences

Without owners, a leaf guessed who else held a source's readings. With active and standby gateways, 11 of 15 crashes of a
power domain gave a window with 5 to 40 of its 50 readings, at coverage 1.0. Now the epoch names each source's owners, and a leaf
counts only their rows. Every hard case that remains is a change of owner within a window.

## The protocol

1. A producer registers with every placer, and claims a source with its first reading.
2. The leader batches claims. It asks the pipeline's other owners what they have sealed and accepted of those sources. An owner that
   answers accepts none of them until the pipeline's next *generation*.
3. One epoch records the grants, and the answers as *fences*: sealed windows are late, and begun ones are incomplete.
4. If a predecessor is silent, the claimant asks the leaves which windows they have counted.

| Question | Chosen | Rejected, without measurement |
|---|---|---|
| The first reading of an unowned source | Accept it, and hold its rows until the grant | Wait for the grant: a program that sends one source per call would need an epoch for each. That is what a live predecessor costs below. |
| A silent predecessor | Ask the leaves | Wait until nothing that it could have sealed is open: `max_lead_ms` plus a window, 6 s by default, for each restart |
| How a predecessor learns that a round failed | It stays suspended until another generation, and claims its own sources to get one | A timeout: a slow commit could outlast it. Superseding it on the request: a claimant that dies would stop a healthy producer. |
| Two producers that keep claiming from each other | Only a claim of the current generation takes a source, and a superseded producer never claims again | |
| Where claims wait | At the leader; claimants repeat them every 0.2 s | At every placer: a follower's old claim would be granted after an election |
| Ownership epochs and planned changes | Such an epoch repeats its predecessor's placement. A solve that began earlier is committed on top of it. | A second log for owners: workers would need both to agree on a catalog |

## The model

`experiments/models/source_fencing.pml` has one source and window, two exclusive owners, two leaders that may both act at any time,
two leaves with one move, and three epochs. Owners skip epochs, and copies are delayed. The property: no leaf counts one owner's copy
while the other has acknowledged a reading of that window. `check_source_fencing.sh` searches it exhaustively: 40,281,620 states and
no error. With the 14 variants below, it takes 10 minutes of CPU time and 6 GB. Each variant violates the property.

| Variant | Removes |
|---|---|
| `NO_CLOSED_FENCE`, `NO_START_FENCE` | the claimant's use of each time in a fence |
| `NO_RELEASE_FENCE` | the fences of a closing owner |
| `NO_SUSPENSION` | that an owner stops accepting when it answers |
| `NO_SUSPENSION_GAP` | that it then gives up its open windows |
| `NO_REGISTRATION` | the wait for the leader's acknowledgement, before an unowned source is accepted |
| `NO_NEWCOMER_REQUEST` | the request to an owner that registers during a round |
| `NO_COMPARE_AND_SWAP` | that a round commits only on the generation that it asked about |
| `NO_HELD_ROWS` | that a producer sends only rows of the sources that it owns in its epoch |
| `NO_OWNER_CHECK` | the same check at the leaf |
| `NO_LEAF_FENCE`, `NO_LEAF_EPOCH` | the request to the leaves, and their wait for the claimant's epoch |
| `NO_MOVE_FENCE` | that windows which began before the last placement are closed after a silent predecessor |
| `NO_LEAF_FENCE_CHECK` | that a leaf applies the fences to a batch of an earlier epoch |

The first design failed the model twice:

- A predecessor answered "accepted, not sealed", and then a watermark sealed that window. Its row reached the leaf before the epoch did,
  so the successor's acknowledged readings were missing. `NO_SUSPENSION_GAP` reproduces it.
- An owner lost a source and regained it. Its delayed batch from before the loss passed the owner check. `NO_LEAF_FENCE_CHECK`
  reproduces it.

The model has no shards, and the simulator found an error there (`--ownership --replay 14`). A backup answered a fence request before
it was promoted, and the round then committed without the crashed primary's readings. A change of shards now starts a generation, and
a promoted backup replays its log before it answers.

## Cost

`python -m benchmarks.ingestion.claims`: 2,000 sources, one run on four cores of a machine with a load average of 29.

| The sources have | One call | One call for each source |
|---|---|---|
| this owner | 8 ms, no epoch | 0.17 ms a call, no epoch |
| no owner | 4 to 30 ms, 1 epoch | 1.1 ms a call, 12 epochs |
| a crashed owner | 219 ms, 1 epoch | 0.9 ms a call, 10 epochs |
| a live Python producer | 51 ms, 1 epoch | 43 ms and one epoch a call |

## Limits

- **A silent owner's acknowledgements are not protected.** If a Python producer or a stream misses a fence request by 0.2 s (a
  predecessor with another input: 1 s), the successor may cover a window without what the silent one accepted. The model excuses these
  readings. For an unowned source, a cut-off producer stops accepting after 2 s. HTTP gateways have a lease instead, and their successors
  wait for it (bugs/W145). bugs/W78 has the sender's duty, and why no protocol that counts replays can do without it.
- While a connected owner is silent, a new source loses the windows that began before its grant (bugs/W78).
- An owner that has registered with a deposed leader, but not yet with the new one, counts as silent.
- The model assumes that no window is sealed before it starts. After a silent predecessor and a move of the leaf, a window that the
  predecessor had sealed that early may count from the former leaf, although the successor accepts readings of it.
- Two running producers with one `id` are one owner until a placer has both registrations (bugs/W143).
- After a silent predecessor, a placement that changed within the window makes that window `late`, even if its leaf did not move.
- If the placers fail between a fence request and its commit, the predecessor refuses those sources until they return.
- Taking sources one call at a time from a live producer costs an epoch each. So does each new source of a gateway that is no member,
  which never accepts before the grant.
- A restore from a backup with another catalog drops that pipeline's owners and fences. Running producers claim again.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Owners

Each source has one input: a Python producer, HTTP, a Kafka topic or C37.118.2. Its **owners** each get all of its readings, so a leaf
takes the first complete copy and waits for nobody.

    sender ──▶ any gateway ──▶ the shard's primary ──▶ leaf
                                      │ before the answer
                                      ▼
                               the shard's backup

- A producer or gateway **claims** a source with its first reading. The leader grants many claims in one epoch, which moves no operator.
- Before that, it asks the pipeline's other owners which windows they have sealed or have readings of. The epoch records these
  **fences**, and the new owner covers no such window. For an owner that does not answer, the claimant asks the leaves.
- Gateways that read one topic or station, and `redundant` senders' producers and gateways, are replicas.
- The placers divide HTTP sources into shards. A primary neither answers a request nor sends a sealed window
  before its backup has logged the readings, so a replaced primary can do neither. Without a backup, a lease and `max_lead_ms` separate it
  from its successor, which is the one place where exact coverage depends on the rates of clocks.

`experiments/models/` has Spin models of the fences and of the forwarding.

### Several producers for one source

Only a source's **owner**, which the placers record, counts its readings. A producer claims each source with its first reading.

| The source has | `send` |
|---|---|
| no owner | accepts at once. Its windows are delivered once an epoch has granted the claim. |
| `redundant` producers, and this one is `redundant` too | accepts at once. Each must get every reading, and the first complete copy of a window counts. A source without one delays its result until two have reported it, or until shortly before the deadline. |
| another Python producer | waits for the grant, and supersedes that producer. Its next `send` of the source raises `RidethroughError`. |
| a gateway's input | refuses with `not_owner` while that input has readings of the source in an open window, and otherwise waits for the grant. |

A window that the previous owner has sealed is `late`. One of which it has only accepted readings is incomplete.

An owner that does not answer the placers within 0.2 s (a gateway: 1 s) counts as crashed. The first claim of one of its sources
then takes all of them from it, and the readings that it has not sealed are lost unless you send them again. A window that had begun
then counts only if its first reading is within one mean interval of its start (a single reading: in its first half).

Any connected owner may have accepted readings of a source without an owner. If one does not answer within 0.8 s, as when its event loop
is blocked, the windows of such a source that began before the grant are incomplete.

A new claim needs the placers. If it is not granted within 2 s, `send` stops waiting, and refuses the readings of every source
without a grant as `not_owner`. Granted sources need no placer.
