# W125: New operator code started at a drain

**Symptom.** After a new version of a user's package was installed, `deploy` said "No change". A later drain switched the code mid-stream.

**Cause.** A worker ran whatever was installed when it first imported the kind.

**Fix.** The compiled graph records each kind's code version; see [operator-code-versions.md](../operator-code-versions.md).

**Test.** `test_new_code_starts_at_a_deploy_with_the_state_and_never_at_a_drain`. The finder's script passes.
