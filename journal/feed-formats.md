# Aliases, CFG-3, and the registry's real replies

Times are the least thread CPU time of 5 or 20 calls on a busy machine, with every result checked.

## Aliases

The importer converts `Old Town 2` to a valid name, and every sender then had to convert it too. Converting names in the gateway was rejected: it
costs a transliteration for each reading, and a homophone's suffix depends on the whole table. Instead the catalog lists aliases. They follow the names in
the gateway's hash table, and one `take` maps them to sources. A pipeline without aliases keeps its catalog's digest, and skips that step.

| Readings in a body, of 40,000 sources | Names | Aliases, 4 bytes longer | Names in a JSON array |
|---|---|---|---|
| 1 | 7.4 µs | 7.4 µs | 58 µs |
| 100 | 219 ns | 231 ns | 667 ns |
| 10,000 | 98 ns | 139 ns | 151 ns |

An array builds a plan for each body, which a `mapping` avoids. Files with decomposed accents or no-break spaces gave aliases that looked right and
matched nothing, so the catalog adds their Unicode normal forms.

## CFG-3

The standard's text was not available. The layout was compared with three implementations: Wireshark's dissector, the Grid Solutions Framework
(GSF) and CISA's ICSNPP parser. They disagree:

| Question | Wireshark | GSF | ICSNPP | Here |
|---|---|---|---|---|
| Names for each digital word | 16 | 16 | 1 | 16 |
| The angle offset | Subtracted | Added, in a display value | Not applied | Subtracted |
| Scales of floats | Not applied | Applied to that value | Not applied | Applied |
| Fragments | Not read | CONT_IDX from 1, and 65535 last | Not joined | As GSF |

`tshark` 4.0.17 decodes the tests' frames to the same values for both integer phasor formats. No real device was tried. A configuration of 2,500 stations
in 8 frames takes 58 ms to decode, and one of a single station 0.04 ms.

Requesting CFG-3 first would have changed the names and the analog scales of devices that work today. So `auto` asks for it only after two
unanswered requests for CFG-2, and ignores an unrequested type.

## The schema registry

No real registry was run. The stand-in was compared with the registry's source at b77c383. It now omits what the registry
omits, needs `format=serialized`, and returns descriptors with relative, partly untyped field types. The gateway read all of those. It lacked three of
the registry's built-in imports, `google/type/decimal`, `interval` and `phone_number`, so every message of such a schema was dropped. A message with one
reading converts in 5.6 µs from Avro and 12.7 µs from Protobuf.

## Each input through a whole gateway

`python -m benchmarks.ingestion.ingest CASE --rate RATE --senders 1 --clusters 2 --duration 6`, on three cores of a machine with a load average of 80 to 170.
The figures are the gateway's CPU time for each reading, including its idle time of about 0.05 cores. Each is one run, with LCS 0.

| Input | Readings in a message | Readings/s | µs |
|---|---|---|---|
| Kafka, plain JSON | Up to 10,000 | 500,000 | 0.52, 0.45 |
| Kafka, mapped: nested, ISO 8601; alternating with the row above | Up to 8,000 | 500,000 | 0.49, 0.52 |
| Kafka, plain JSON | 1 | 2,500; 10,000 | 27, 32; 11 |
| Kafka, mapped; alternating | 1 | 2,500 | 36, 31 |
| Kafka, Arrow | Up to 25,000 | 500,000 | 0.32 |
| Kafka, Avro | Up to 1,000; 1 | 50,000; 10,000 | 4.5; 23 |
| Kafka, Protobuf | 1 | 10,000 | 24 |
| C37.118.2, TCP | 500; 1 | 500,000; 10,000 | 0.14; 5.7 |
| C37.118.2, UDP | 500; 1 | 500,000; 10,000 | 0.14; 5.5 |

A Protobuf message is one record, so it has no large form here. Mapped messages with one reading lost half or all windows at 10,000/s, while the gateway
took 0.11 cores. The one sender probably could not encode them in time; that was not isolated.

**Found by this benchmark.** With UDP concentrators, one covered window had 49 of 50 frames for some stations in 3 of 4 runs. The kernel counted
`RcvbufErrors`: its default buffer of 208 KiB holds about 0.25 s of frames of 11 KB. The gateway now asks for 4 MiB, and four further runs dropped nothing.
`net.core.rmem_max` caps that, and a longer stall still loses frames, which count as missing.

**Files as people save them.** 63 variants of the table of substations, 54 of the outages, 62 of the devices and 138 of JSON messages caused no crash and no
silent misreading.
