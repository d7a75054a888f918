# Send reports that seemed inconsistent

An independent model tester's checker flagged 18 of 11,607 send reports. In its record, the counts of every report add up to the
call's size, and `refused` has the right length. Each of the 18 has `removed` readings, and one fewer `non_finite` reading than the
call had NaN values. A producer checks a reading's source first, so a removed source's NaN counts as `removed`. The checker expected
`non_finite`. The reports are right, and [the manual](../docs/client.md#producer) now states that order.
