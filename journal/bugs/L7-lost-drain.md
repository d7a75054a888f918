# L7: lost drain

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** Retiring a machine moved a drain to another host. Renaming a domain ended its drain, while `status` still
listed it.

**Cause:** Drains are stored by name. A worker's index was its position in the hosts file, and `inventory apply` ignored
drains.

**Fix:** Each host keeps its index. An inventory that drops a drained target's name is refused if its clusters remain,
or if it adds a cluster, which may be the renamed one. Cost: retiring a drained cluster and adding another takes two
changes.

**Tests:**

- `tests/placer/api/test_inventory_drains.py`
- `tests/deployment/test_directory.py::test_retiring_the_third_of_twenty_machines_changes_no_other_host`
