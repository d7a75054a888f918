# L51: a placer that got peers founds a second store

**Found by:** A lead of an independent model tester of the operator's tools, reproduced on real processes.

**Symptom:** One placer grew to three, and kept its one-placer file. After a power loss it started with an empty disk, before
the other two. It acknowledged a deployment as epoch 3, which was lost when they returned.

**Cause:** With that file, an empty disk and no process that holds an epoch, the start is identical to a first start on SQLite.
So either the first start or the growth has to change. Requiring `--bootstrap` would break every documented first start.

**Fix:** `placers apply` gives a placer no peer while its file names only itself, and says to install its new files. That also
stops it from continuing alone after a rollback of its disk. In the same run, the empty placer now waits, and the deployment
is refused.

**Cost:** The procedure restarts the single placer once. One run took 13 s from that restart to three ready placers, and repairs
pause for part of that. Another, under load, lost none of 33 windows. A placer that got peers in 0.2.1 needs a `roll_out`.

**Not covered:** A placer that was removed keeps its old file. Stop it, as the procedure says.

**Tests:**

- `tests/placer/test_storage.py::test_a_single_placer_gets_no_peer_while_its_file_names_only_itself`
- `tests/deployment/test_placer_changes.py::test_single_placer_moves_and_gets_peers`
