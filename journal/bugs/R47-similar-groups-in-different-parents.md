# R47: `build-pipeline` refused similar group names under different parents

**Symptom.** San Jose in one region and San José in another were refused as two spellings of one district.

**Cause.** The spellings were compared across the whole column, although an operator is named by its path.

**Fix.** They are compared within one parent.

**Test.** `tests/importers/test_substations.py`, `test_similar_group_names_conflict_only_within_one_parent`.
