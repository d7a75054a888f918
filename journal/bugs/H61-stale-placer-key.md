# H61: stale placer key

**Found by:** An independent model tester.

**Symptom:** After a placer with a retired token had briefly run, restarted workers refused the running clients.

**Cause:** A client kept the certificate of the last grant, and trusted the keys of any one placer.

**Fix:** It uses the certificate whose key most placers list. A key that a majority omits is not trusted, nor are its placer's
epochs.

**Tests:**

- `tests/transport/test_keychain.py::test_a_placer_that_missed_a_rotation_supplies_no_certificate_key_or_epoch`
