# L40: Rename not synced

**Found by:** A model tester's reading of the code.

**Symptom:** A power loss just after `backup` could leave the previous file. This was not reproduced on a disk.

**Cause:** `replace_file` synced the file, but not its directory.

**Fix:** It syncs both.

**Tests:**

- `tests/model/test_files.py::test_the_rename_is_synced`
