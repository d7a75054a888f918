# R25: `from ridethrough import Result` failed

**Found.** Found by reading the package's exports, and by an independent model tester of the clients. It was never released.

**Cause.** The table of lazy imports names modules in strings, which neither mypy nor any test checked when the modules moved. `Placement` had the same fault.

**Fix.** Both entries name the present modules.

**Test.** `tests/test_package.py::test_each_public_name_can_be_imported`.
