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
