# What a worker may hold

## Problem

Workers run users' code. On 2e1f414, one frame with the worker token undeployed every pipeline durably, and every worker
received the admin and placer tokens in ordinary use. Without any token, a 1 MB gzip body cost 3 CPU-seconds, and idle
connections used up a worker's descriptors.

## Epochs

| Option | Outcome |
|---|---|
| A MAC | Whoever verifies can forge |
| The placers' TLS keys | The rule must hold without TLS |
| A key in the store | Lost with the store, just when placers must verify the workers' epoch |
| A new secret in each placer's file | Breaks hand-written files, and needs its own rotation |
| **An Ed25519 key derived from the placer token** | Chosen: it rotates with that token and survives a restore |

The token is the HMAC's message, not its key. HMAC replaces a key of more than 64 bytes with its SHA-256 digest, and every
worker has that digest.

The signature is in the frame, not in the epoch, so stored epochs are unchanged and the cores and the simulator know nothing
of it. Signing takes 43 µs and verifying 134 µs. An epoch that arrives on a link opened to a placer needs no check, so
relays skip it, and any other process verifies each epoch once.

## Clients at workers

The first idea was a restricted bearer token from a placer. A worker could replay a producer's to every other worker, and so
falsify data that never passed through it. Instead a placer certifies the client's random key, and the client signs the
receiver's address. The same proof, over a payload, authenticates a forwarded frame. A certificate names the token's digest
and has no expiry: it ends when the workers stop accepting that digest, and no clock is involved.

All workers share one token, so a worker's incarnation is the hash of its key, and it cannot send partials as another.

## Cost without a token

One listener serves frames and HTTP. A plain limit would let one host lock out the rest, so the listener closes the oldest
unauthenticated connection of the host that has the most.

| | Before | After |
|---|---|---|
| CPU time of a refused 1 MB gzip body | 3 s | 0.011 s |
| A worker's descriptors, 70 s after 1,024 idle connections | At the limit | 24 or fewer |

## What remains

- The worker token can still register a process for a free slot, and report false health or a false epoch number.
- A worker's TLS certificate names its host, which a placer may share. Only the unit's `SocketBindDeny` keeps it off a
  stopped placer's ports. That and the wait for the clock passed `systemd-analyze verify`, but did not run under systemd.
- Connections that present a valid token are not limited.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Trust

Workers run users' code, so they receive no credential that works elsewhere. A client sends its token only to placers, which
certify its random key; it signs each worker's address with that key. A worker's incarnation is the hash of its key. Placers
sign epochs with a key derived from their token, and an unsigned relayed epoch is refused. Because a host may have missed a
rotation, a majority of the placers decides which tokens a worker accepts, and which placer keys are retired.
A producer's token can claim sources, and changes nothing else. Only the `gateway` role gets shards, or reaches another gateway's peer port.

A frame is one MessagePack message of at most 64 MiB, of a type that the sender's role permits. A sender drops and logs a larger one. Nothing is unpickled. An
unauthenticated connection is closed after 10 idle seconds, or once a port has 2,048 of them.
