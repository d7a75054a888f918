# H85: a gateway drops every forwarded `CopyConflict`

**Found by:** An independent model tester of the core.

**Symptom:** With one link cut between a gateway and a leaf's worker, a source whose copies differed was `incomplete` in 9 of 9 windows.

**Cause:** A gateway's clients have a server's configuration. So they decoded an envelope by what a worker may send to a server,
and not by what a server may send to a client.

**Fix:** A node that acts as a producer or reader decodes a worker's envelopes as any client does. The tester's script passes.

**Test:** `tests/transport/test_keychain.py::test_a_gateway_decodes_a_worker_s_forwarded_messages_as_any_client_does`
