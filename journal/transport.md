# Transport, epoch encoding and authentication

## Problem

1,200 workers, and 12,000 at ten times the size, each need the current assignment within milliseconds of a commit. The
reference pipeline is 2.9 MB of JSON, and parsing it in every worker would cost more memory than the worker itself.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What a worker holds | The pipeline; a compact graph | A `Layout` of integer arrays without source names, with the source-to-leaf map run-length encoded. Names, values and rates are a separate `Catalog` that only clients fetch. The completeness check therefore runs in the producer, and coverage is weighted in the subscriber. |
| Deltas | A field-by-field diff; Zstandard with the previous epoch as its dictionary | Zstandard: no code per field. After the loss of a power domain the delta is 1.9 KB of a 42 KB epoch, and 19 KB of 427 KB at ten times the size (`python -m benchmarks.recovery_stages`). The diff was not built. |
| Who pushes | The leader; every placer | Every placer for updates up to 16 KB, so that a leader that dies after its commit delays nothing. Larger ones (a deploy) are left to the leader for 0.5 s per rank, or five placers would each send hundreds of megabytes at ten times the size. |
| Heartbeats | UDP; TCP | TCP. One TLS stack covers everything, and a closed connection detects a crash without a timeout: 8 to 15 ms, against 75 to 91 ms for a pause at 10 workers. |
| Roles | Client certificates; tokens | Tokens, of which servers hold only digests. They work the same on plaintext loopback and over HTTP. Each role has its own MessagePack decoder, so a forbidden message is never even decoded. |
| Admin requests | Forward to the leader; serve anywhere | Anywhere, because the compare-and-swap already arbitrates. Clients prefer a follower, which keeps parsing and solving off the leader. |

Plaintext is refused off loopback unless `allow_plaintext` is set. It saves a round trip and the handshake's CPU time on
each new link (see separate-machines.md), and exposes tokens and readings.

## Wrong guesses

- Passing a host to the event loop's `create_server` started four resolver threads in each worker: 4,800 idle threads
  on one machine. Binding the socket first avoids them.
- The reduction of a 131,000-reading batch took 14 to 17 ns per reading, and the arithmetic was not the cause: glibc
  returned numpy's temporaries to the kernel after each call. With `mallopt` it takes 1.6 to 1.9 ns.
- A reader's token could open a producer, whose batches were then refused by each worker and only logged. `Hello` now
  names the role that the client needs.

## Closing a producer

A producer that sent 16 MB and closed at once lost half of that window in 9 of 40 runs, through a proxy with 0 to 60 ms of delay.
`flush` waits only for the event loop's buffers. The worker's next acknowledgement then meets a closed socket, and the reset discards
the rest. A half-close is not available under asyncio's TLS, and an empty kernel send queue does not show that the worker has read
the bytes. So the producer pings each receiver and waits for the pongs: 0 of 40.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Epochs

An epoch is one immutable record for all pipelines: its number, its predecessor's digest, its cause, the digests of the
inventory and pipelines, live capacities, each operator's worker process (*incarnation*), the gateways, and each source's owners.

- A commit is one compare-and-swap in the store, after a check that shares no code with the solver. Any placer may
  commit, so safety needs no clock, lease or single leader.
- The leader only reacts to failures. It is the lowest-numbered placer that hears a majority, preferring one that shares no
  domain with the main output and does not stall. etcd's leadership follows it.
- Placers push epochs as deltas to relays and clients, and workers pass them on. Everyone refuses a lower number, or the same
  number with another digest.
- The store keeps 16 epochs and 5,000 history entries, in format version 1. Workers close the links that they no longer need.
