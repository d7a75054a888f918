# H95: `wait` succeeds while the placers refuse changes

**Found by:** A lead of an independent model tester of the control plane, reproduced on real processes.

**Symptom:** With most clusters paused, `wait --max-down-workers N` succeeded, and every admin change was then refused.

**Cause:** `wait` asked only whether the placers could commit a repair. An admin change also needs the relays of half of the clusters.

**Fix:** `GET /v1/status?check_changes=true` runs the check that precedes a change, and with a single placer, `wait` fails with
its reason.

**Undone:** The first version also failed with several placers, which refuse changes even while most clusters are merely stopped.
That broke the documented restore after such an outage, as H24's script showed: `wait --max-down-workers N` never returned. So with
several placers, `wait` still succeeds while they repair but refuse changes. It then prints the refusal, with its remedy, as a warning.

**Rejected:** Failing `/readyz` too. Such a placer still repairs, and an orchestrator that withdrew its address would keep the relays
and `placers proceed` from reaching it.

**Cost:** With most clusters unreachable, a single placer's `roll_out` stops until `placers proceed`. Each poll of `wait` may then probe 128 workers.

**Tests** in `tests/placer/epochs/test_replaced_placer.py`:

- `test_wait_fails_while_a_single_placer_refuses_changes`
- `test_the_refusal_is_reported_exactly_while_changes_are_refused`

`tests/deployment/test_readiness.py::test_refused_changes_fail_the_wait_only_with_a_single_placer` shows the limit.
