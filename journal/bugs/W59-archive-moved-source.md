# W59: archive moved source

**Found by:** An independent model tester of the gateway.

**Symptom:** `archive --source` reported a source as covered by an output that an update had moved it from.

**Cause:** An output was described again only when the source list changed.

**Fix:** The unreleased `--source` and `--interval` options were removed, with the descriptions and their tests.
