# H102: A source is uncovered after its sender moves between producers with watermarks

**Found by:** A lead of an independent model tester of the fixes.

**Symptom:** A sender moved to another producer within a window, and both producers kept advancing their watermarks. With no fault,
the source was `conflicting` for the next 10 s.

**Cause:** Both parts of that window were sealed, so the source counted as split, and needed two sealed copies in each later window.
A producer sent none for a window without readings, although its watermark had sealed it.

**Fix:** A producer reports a split source's window that it has observed whole, and sealed without a reading or a refusal. The leaf
counts that as a part, provided that every other producer of a recent part has reported too. So an empty part never stands for
a silent one.

**Cost:** `Batch` has a further field, which 0.2.2 ignores. A leaf that moves within those 10 s does not know the parts' producers,
and the source is then `conflicting` until they end, as documented for an absent part.

**Tests:** `tests/worker/test_empty_parts.py`
