# W92: A closed producer's leading reading is lost in a move

**Found by:** A model developer, from a lead of an independent model tester of the core.

**Symptom:** A producer accepted a reading that led by 4 s, and closed. The leaf was drained before that window, and the successor's
copy was covered with 10 of 11 readings. Without the drain, it had 11.

**Cause:** As W77, only the previous worker had that reading. It told the successor only about windows that both had reported.

**Fix:** When a producer claims or sends a source, the leaf lists the later windows of which closed producers had readings of it.
The producer passes that list on with its rows, however long after the move.

**Cost:** Those windows stay uncovered after a move, because no producer can replay the closed one's part.

**Still open:** A leaf that moves before any other producer has claimed the source. No remaining process then knows of the reading,
unless workers handed their windows over, which a crashed one cannot. A closing producer could stay until its last window's
deadline, but that takes up to `max_lead_ms` longer.

**Tests:** The tests of a leading reading in `tests/client/producer/test_handover.py`. The open case is an expected failure.
