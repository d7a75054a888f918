# R36: a misspelled pipeline or output in a gateway's configuration is silent

**Found by:** The gateway's developer, with variants of its input files.

**Symptom:** With `pipeline = "Torvane"`, a gateway read no device and logged nothing.

**Cause:** A gateway may start before its pipelines are deployed, so an absent name was no error.

**Fix:** It logs the configured pipelines and outputs that are not deployed, whenever that list changes.

The other variants of JSON lines, watermarks and the configuration gave the same values, a report of unknown names, or an error with its
line or key.

**Tests:**

- `tests/gateway/test_inputs.py::test_each_configured_name_that_is_not_deployed_is_listed`
