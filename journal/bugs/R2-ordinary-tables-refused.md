# R2: ordinary tables were refused

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** The importer refused a `rated_mva` column, distinct kanji names, `'` quotes and a `#` separator.

**Cause:** Inferred from the symptoms: its checks for similar headers and names were too broad, and it knew neither CSV dialect.

**Fix:** Fixed in 641c20b.

**Tests:** These cover all but the kanji names.

- `tests/importers/test_substations.py::test_column_whose_first_word_is_another_word_is_ignored`
- `tests/importers/test_substations.py::test_hash_separator_and_single_quotes_need_no_option`
