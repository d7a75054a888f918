# H52: a new placer port blocked `roll_out`

**Found.** An independent model tester of the operator's tools found it at 2e1f414. The first host could not reach the others, and stayed out of service.

**Cause.** Hosts with the old and the new files call different ports, so no order of single restarts works.

**Fix.** `configure` refuses a change of `ports.placer` or `ports.placer_http`. `--allow-port-change` accepts it for a restart of all hosts at once. etcd's ports are not refused, because placers now announce those URLs to each other; that roll-out was not run.

**Test.** `test_a_new_placer_port_is_refused_unless_it_is_allowed` in `tests/deployment/test_directory.py`. `placer_port_change_blocks_roll_out` passes.
