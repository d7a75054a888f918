# Unconfirmed leads

Independent model testers saw each of these on d46e064, without a control run, or only read it from the code. A lead that
repeats gets a bug's ID.

## The promise check

Four runs with 48 faults, on shared cores. The checker's self-test detected 19 of its 20 seeded violations. It did not cover
restores, classifier scores or a saturated gateway.

- In one window at start-up, with split sources and no fault, the count and sum matched no choice of the senders' copies.
  The cause may be in the checker.
- Without faults, up to five sources were `incomplete` in three windows, although one copy was complete.
- 18 send reports were inconsistent. A non-finite reading of a removed source may count as `removed`.
- Differing redundant copies are united, where the manual of 0.1.0 said that one is used whole. Nothing counted twice.

## Operations

- Three placers installed from a wheel of 2e1f414 loaded no epoch in three attempts, perhaps because of the harness. So the
  upgrade from that wheel has not run.
- After a host returns, `roll_out` with `--max-down-*` may let `wait` pass while the restarted host is absent.

## Ruled out

Monitors were said to redial refusing workers about 100 times a second after a site's power loss. In a repeat on real processes,
a monitor's attempts backed off from 20 ms, doubling. While the refusals lasted 10 s, a process with several clients settled at 5
attempts a second per worker; each link's limit is one.
