# R11: the documented upgrade installed nothing

**Found.** An independent model tester of the operator's tools found it at 2e1f414. `pip install` of the new wheel exited 0 and kept the old files.

**Cause.** Every release had version 0.1.0, and pip skips a wheel whose version is installed.

**Fix.** The version is 0.2.0.

**Test.** `tests/test_package.py::test_the_latest_changes_have_a_version_of_their_own` ties the version to the changelog's first section and the guide. `upgrade_installs_nothing` now finds 0 stale files of 436.
