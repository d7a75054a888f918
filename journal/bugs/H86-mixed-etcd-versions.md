# H86: one placer with a much newer etcd crashes the others'

**Found by:** An independent model tester of the operator's tools.

**Symptom:** Three placers ran etcd 3.4, and one's replacement had 3.6 or 3.7. Both 3.4 members panicked in every generation.
Admin changes failed, and a crash went unrepaired for over 65 s.

**Cause:** The placers exchanged no etcd version. The newer member wrote a Raft entry that 3.4 cannot apply.

**Fix:** Each report names the minor version. A placer joins only live members within one minor version of its own, and
otherwise stays stopped and logs why. Without a quorum, the two adjacent versions that most placers have found the generation.
On real processes with 3.6, the others then kept committing, with no panic and no lost window.

**Limit:** A placer of release 0.2.1 reports no version, and is taken for compatible.

**Tests:** `tests/store/test_versions.py`
