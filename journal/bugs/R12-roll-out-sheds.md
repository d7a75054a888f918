# R12: `roll_out` shed operators

**Found.** An independent model tester of the operator's tools found it at 2e1f414. A root that needed both machines of its cluster was shed at each restart.

**Cause.** The procedure stopped a worker without asking whether its operators fit elsewhere. The placers cannot keep them without exceeding a capacity.

**Fix.** The documented `roll_out` first runs `drain --dry-run` for all workers of the host together, from the generated `workers.txt`, and stops if that is refused. A real drain was rejected as the fix: its `undrain` would cancel an administrator's own drain.

**Test.** `test_the_guides_roll_out_stops_before_a_host_whose_workers_cannot_be_drained` runs the guide's function, and `test_a_dry_run_drains_several_workers_together` the refusal on real processes. `roll_out_sheds_operators` follows the previous procedure, so a copy was ported to the new one. It stops at the first worker of the full cluster and loses nothing, and its control completes. A model reviewer noted that the port takes any failed dry run for the refusal; its log shows the expected one.
