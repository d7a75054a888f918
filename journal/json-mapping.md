# Mapped JSON

## Problem

The gateway read one record shape. Real feeds have other and nested names, several metrics in a record, and other timestamps. A mapped
reading should cost at most 1.5 times a plain one, which yyjson parses in a kernel without any Python object.

## Design

As for plain JSON, a record decoder in Python defines the format, and a kernel handles the usual records. The kernel stops at any message
that it does not understand, the record decoder decides that one, and the kernel resumes. A seeded test compares the two on odd and corrupted records.

- The kernel gets a poll's messages in one buffer, with their ends. Joining them as lines, as the plain decoder does, would lose each
  message's key, and one invalid message would make every other be parsed twice.
- The mapped paths form a tree with an edge for every way of joining segments with dots. So `host.name` matches a nested object and
  a flattened key, and needs no escape syntax.
- A record's keys were first looked up in the hash table that resolves source names. Scanning the node's few edges by their first eight bytes,
  and a table for a fraction's digits, together cut nested records with ISO times from 152 to 131 ns.
- A float of seconds resolves 238 ns today, so it is rounded to microseconds. Otherwise `1800000000.02` would differ from its instant, and a
  reading at a window's start could fall into the previous one.

## Cost

`python -m benchmarks.ingestion.json_mapping`: CPU nanoseconds per reading for decoding alone, medians of 15 alternating runs on a busy,
shared machine. Compare within a row.

| Messages in a poll × records | Plain | Renamed fields | `$key`, float seconds | Nested, ISO 8601 | Four metrics, ISO 8601 |
|---|---|---|---|---|---|
| 1 × 10,000 | 79 | 79 | 60 | **131** | 43 |
| 5,000 × 1 | 185 | 197 | 260 | 245 | 94 |
| 400 × 1 | 285 | 341 | 395 | 378 | 114 |
| 20 × 1 | 1,036 | **1,599** | **1,862** | **1,656** | 455 |
| 1 × 1 | 10,443 | **26,970** | **31,075** | **27,159** | 6,960 |

The bold figures miss the target. The nested record has six keys instead of three. A call has a fixed cost of about 17 µs more, which
matters only where the gateway is nearly idle. A whole gateway takes about 450 ns per reading in large messages and 7 µs for each small
one, so decoding is the smaller part.

A whole gateway, with 40,000 sources named by aliases and posted over HTTP, shared two busy cores with its cluster. Its CPU time above idle, in
three alternating runs, with every reading accepted:

| Readings in a request | Plain | Nested, ISO 8601 | Ratio |
|---|---|---|---|
| 10,000 | 483, 446, 427 ns | 585, 599, 528 ns | 1.21, 1.34, 1.24 |
| 1 | 0.92, 1.27, 1.30 ms | 1.19, 1.25, 1.62 ms | 1.30, 0.98, 1.24 |

So the gateway meets the target, and the decoder alone does not.
