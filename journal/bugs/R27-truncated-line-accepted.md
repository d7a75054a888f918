# R27: a truncated JSON line gets status 200

**Found by:** A lead of an independent model tester of the gateway, reproduced on real processes by the gateway's
developer.

**Symptom:** A body over 8 KiB with a truncated, expired line got 200, and a smaller one 400. A fresh reading that
continued such a line was dropped with it.

**Cause:** The filter for expired and shed lines skipped them unparsed, and looked only for text after a closing brace.

**Fix:** It skips lines only if each has one opening brace and ends with its only closing brace. Other errors within a
skipped line stay unreported; that line is refused anyway. The cost, one more comparison per 64 bytes, was not measured.

**Tests:**

- `tests/gateway/test_decoding.py::test_a_truncated_line_is_invalid_although_the_filter_would_skip_it`
