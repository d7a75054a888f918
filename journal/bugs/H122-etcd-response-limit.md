# H122: A backup exceeds etcd's response limit

**Symptom:** With etcd 3.4.16, `backup` failed once 500 consecutive history entries exceeded 4 MiB.

**Cause:** That version's JSON gateway returns at most 4 MiB, and ranged reads were bounded only by a key count, or not at all.

**Fix:** After that error, `EtcdStore` repeats any ranged read in pages at one revision, and halves the page until it fits.

**Test:** `tests/store/test_large_responses.py`
