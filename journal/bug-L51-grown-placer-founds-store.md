# L51: a placer that got peers founds a second store

**Found by:** A lead of an independent model tester of the operator's tools, reproduced on real processes in one run.

**Symptom:** One placer grew to three, and kept its one-placer file. After a power loss it started with an empty disk, before
the other two. It acknowledged a deployment as epoch 3, which was lost when they returned.

**Cause:** With that file, an empty disk and no process that holds an epoch, the start is identical to a first start on SQLite.

**Fix:** None; still open. In one attempt, `placers apply` refused peers until the single placer ran with its new file. The
loss did not recur. But that restart left the store without a quorum for about 7 s, and the documented procedure, which
restarts nothing, would fail. The attempt was withdrawn, because its effect on coverage was not measured. Requiring
`--bootstrap` would break the documented first start.

That run showed another fault, once. The restarted workers' files named only placer 0, they did not rejoin within 55 s, and
placers 1 and 2 stayed unready. By the code, a placer sends its epoch only to members, and a worker becomes one only when a
majority hears it. A `roll_out` after `placers apply` removes both triggers.

**Test:** `tests/placer/test_storage.py::test_a_single_placer_gets_no_peer_while_its_file_names_only_itself` (expected to fail)
