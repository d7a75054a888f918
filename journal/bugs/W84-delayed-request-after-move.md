# W84: A delayed request after a move

**Found by:** An independent model tester of the clients.

**Symptom:** A sender's last request to its previous gateway arrived 0.5 s after the window's end. It was accepted, but the covered
result had 9 of 10 readings. After W78's fix, the same happened with a request that arrived 0.77 s after the end.

**Cause:** A producer reported an unsealed window to the leaf, and then accepted further readings of it without reporting again.

**Fix:** The leaf waits for a stalled sender until 70% of the deadline (W78). The copy that the producer then sends is final:
further readings up to that window's end are `late`, and make the producer's own copy incomplete. A source that is known to be
split is exempt, because its leaf needs each part's sealed copy. After any other report that is not LAGGING, including the absence
of a row, an accepted reading causes a new row. On real processes, 3 of 3 moves had exactly the accepted readings at both delays.

**Cost:** A producer that shares a source, and whose sender stalls for over 70% of the deadline, refuses that window's remaining readings.

**Still open:** A producer that has no reading of a window cannot know that another one has sealed it. If its first reading
arrives after the result, it is accepted; that is W78's open case.

**Tests:** `tests/client/producer/test_handover.py`
