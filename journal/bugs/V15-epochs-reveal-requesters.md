# V15: Epochs reveal the requesters of admin changes

**Symptom:** Every worker and client received the token names and addresses of the administrators behind the last 16 epochs.

**Cause:** An epoch carries its latest history entries, for a store that has lost them. They were only compressed.

**Fix:** The requesters are padded and encrypted with AES-SIV. The key is derived from the placers' token, because a key in the
store could be lost together with the entries. After a rotation, a recovered entry shows `unknown` until a replica supplies it.
The first epoch after an upgrade removes the requesters of plaintext entries. The stored epoch itself cannot change, because
its digest is signed, so it is distributed as it is until then.

**Test:** `tests/placer/epochs/test_recent_history.py`
