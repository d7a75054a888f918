# H99: new placers with a much newer etcd stop the only placer's store

**Found by:** An independent model tester of the operator's tools, as a gap in [H86](H86-mixed-etcd-versions.md)'s fix.

**Symptom:** One placer with etcd 3.4 grew to three, whose new hosts had 3.6. Nothing was committed until the edit was undone, and a
worker's crash lost all 20 measured windows.

**Cause:** The two empty placers outvoted the old one's version and founded a generation. The old one stayed stopped, and never copied
its replica there. `placers apply` also added any placer that answered.

**Fix:** A placer whose version keeps its etcd stopped still uses the live generation as a client. The others so learn that they are
not members yet, and the old placer continues alone. A placer is added only once it has reported an etcd that can join; `placers apply`
names the conflict. The same run now loses one window to the crash.

**Limit:** A new placer without any etcd exits. As with any that does not start, a single placer that already has its new files
waits for a majority, because its disk may precede their join.

**Tests:**

- `tests/store/test_versions.py::test_the_only_replica_fills_a_generation_that_its_etcd_cannot_join`
- `tests/placer/test_storage.py::test_a_placer_is_added_only_if_its_etcd_can_join`
