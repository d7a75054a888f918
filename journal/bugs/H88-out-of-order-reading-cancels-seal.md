# H88: An out-of-order reading cancels a seal

**Found by:** An independent model reviewer of the W3 fix, from the code.

**Symptom:** A correct timestamp after a long interval was followed by one delayed reading. The window then stayed unsealed until
the source's next reading, which for a slow source is past the deadline.

**Cause:** Any earlier timestamp refuted a pending jump for good.

**Fix:** A reading within the allowed lateness of the jump refutes nothing. After one call with earlier readings, the jump still
seals their window at 80% of the deadline, if a sender with that lag would have finished it by then. A second such call shows a
sender that continues, and cancels the jump.

**Tests:**

- `tests/client/producer/test_sealer.py::test_a_reading_out_of_order_does_not_cancel_a_correct_jump`
- `tests/client/producer/test_sealer.py::test_a_refuted_jump_seals_nothing_while_its_sender_continues_or_on_close`
