# L56: a substitute replica delays results past their deadline

**Found by:** An independent model tester of the fix for L36, which caused it (9cbc257).

**Symptom:** Half of the workers crashed, with both replicas of a stateful operator. Two 2 s windows after the repair had no
complete result on time, in two of two runs. d46e064 lost none in three.

**Cause (by reading):** `Resumption.record_input` delays evaluation by up to 4 s, and ignores the window's release time.

**Fix:** None was tried. The fix for L36 stays, because a lost state is worse than two windows. It has no test yet.
