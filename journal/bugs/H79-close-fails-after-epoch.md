# H79: Close fails after epoch

**Found by:** The script of H30, on 0.2.0.

**Symptom:** After an epoch that moved nothing, closing a producer with a 90 s deadline raised for 5,050 acknowledged
source-windows.

**Cause:** Every epoch marked all retained windows as not routed. The paced replay reached some only after their
deadline.

**Fix:** An epoch replays only windows with a source whose workers have changed. The script passes.

**Tests:**

- `tests/client/producer/test_router.py::test_an_epoch_that_moves_no_leaf_leaves_old_windows_acknowledged`
