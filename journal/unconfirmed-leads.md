# Unconfirmed leads

Independent model testers saw each of these without a control run, or only read it from the code. A lead that
repeats gets a bug's ID.

## Open

- With random senders, producers that reopened every second, drains and updates, one of six runs on crowded cores covered windows
  without accepted readings. Its senders had stalled. In the one window that was read, the sender moved to a new producer after
  the window's end, which resembles W78.
- In one promise check, four split sources were `conflicting` for a window when a rebalance moved their leaves just after a producer's restart.
  That run preceded the fix of H106. Another left three sources `conflicting` at an update. Neither gave a wrong result.
- A placer logged uvloop's "the handler is closed" from a TLS link in two runs, and kept running.
- On aa759ae, the promise check found three windows that lacked an accepted reading. Their faults match W71 and W78, but they were not traced.
- On a virtual clock, lowering `deadline_ms` from 3000 to 1000 soon after a redundant producer's restart lost one window in 3 of 254 seeds.
  0.2.2 lost it in two of those.
- A C37.118 fuzzer left 1 to 3 of 60 windows uncovered at several rates, without a cause that it knew.

## Confirmed

A source stayed uncovered after its sender moved between producers with watermarks. That is H102.

On overloaded cores, redundant sources were covered with one reading too few. Refusals do not explain it. With two producers that
each missed readings, windows and a deadline of 200 ms, and one core shared with 16 busy loops, 139 of 1,816 results lacked an accepted
reading. After the fixes of W99 to W101, 73 of 2,270 did. In each of those windows, one producer's process was so delayed that it
sealed at least 194 ms after the window's end, which is W71's trigger. Without the busy loops, and with a deadline of 500 ms, none of 3,588 did.

## Seen once in the fault campaign

In seed 225, on crowded cores, a rebalance moved 379 operators 0.5 s after a partial partition began. Coverage fell from 0.991 to
0.988 for two windows. The cause was not traced.

## Ruled out

`placers proceed` does end with a placer's restart, and must: while the placer is down, the unreachable workers may move to a restored
backup, and a stored override would bring back [L52](bugs/L52-old-single-placer.md). Removing the lost clusters ends the refusals for good.
`test_a_restart_ends_an_override_so_that_a_replaced_placer_acknowledges_nothing` and
`test_no_further_override_is_needed_once_the_lost_clusters_are_removed` show both.

The promise check's entries on c35791f are [explained](promise-check-entries.md).

Monitors were said to redial refusing workers about 100 times a second after a site's power loss. In a repeat on real processes,
a monitor's attempts backed off from 20 ms, doubling. While the refusals lasted 10 s, a process with several clients settled at 5
attempts a second per worker; each link's limit is one.

A partitioned placer's old status was suspected to lack `is_stale`. In that run's record, 3 of 143 statuses lacked an
acknowledged epoch, and each had the flag.

A first start once left a placer unready for 170 s. In 40 first starts of three placers on crowded cores, with the hosts in
random order, `wait` took at most 8.8 s.

A raised etcd election timeout does stay raised until all placers restart together, as the manual says. It reaches at most 1.6 s
by default, which delays a commit after the Raft leader's loss. It was left alone, because lowering it needs a new generation.

## After source ownership

An independent promise check ran six times on real processes, with 101 faults and 35,951 results. Its only wrong results were two windows of redundant HTTP
gateways (W71). These observations were not traced:

- Six availability violations under overlapping faults, and ten `not_owner` refusals on starved cores.
- A redundant producer's complete copy was not counted while its claim was pending during a leader's crash.
- After an `undeploy`, a member refused `?redundant=true` readings as `late` for 8 s. The shard's start time probably binds that input too.
- A producer that reopens during a failover can get `late`, where the manual says that the window is incomplete.
- In the simulator, a gateway that is cut off with a majority of the placers from most relays leaves the other side its lease. No acknowledged reading was lost in
  33 runs, but nothing is known to exclude it.
- `test_rotation_of_every_credential...`, `test_a_full_size_solve...`, `test_fleet_applies_faults...` and `test_three_empty_disks...` each failed on cores that other runs
  saturated, and passed on an idle machine.

## After the array data plane

- With C37.118 at 100/250 ms on 480 workers, the checker reported two alerts on a deviation of 0.84 sigma, 2.4 s after the start. That is not W131, because that workload has one metric.
- Of about 5,000 simulated schedules, a few had more epochs than the idle limit, from shard moves, and `--ownership` seeds 10061 and 91170 lost 0.8 and 1.7 coverage-seconds in a partial partition.
- An independent promise check found no wrong result in about 84,000. Two of its runs lost one source-window each, unexplained, and one on overloaded cores took 31 s for a repair during placer faults.
- `test_members_cover_no_window_that_lacks_an_early_reading_from_before_a_redeployment` failed once on saturated cores, before the old data plane was deleted.
- One early run with saturated cores had a violation whose text was not kept.
- With a million sources, an HTTP gateway that got its full load 1 s after its start collapsed in three of four runs.
- On 70 VMs, the epoch number jumped to a clock-derived one in most runs, at the start or after a placer's restart. Numbers only increased.

## After the standby epoch

- A rebalance can move a leaf into a domain that the producers cannot reach, which cost one or two windows part of their coverage in 2 of 4,632 overlapping schedules.
- A lasting partial partition lost 1.1 to 2.0 coverage-seconds in 6 of about 8,400 schedules. In the one that was read, it separated gateways. Of two that were repeated without a standby epoch, one did so too.
- When every process got SIGTERM at once, just after one of three placers had restarted, an epoch that clients had received was superseded. No request had acknowledged it,
  and numbers only increased, which is within the documented limit.
- On three cores that ran two cluster tests beside other work, `test_rotation_of_every_credential...` and `test_no_coverage_is_lost_when_a_domain_with_its_gateway...[http]` each
  lost one window, and `test_restarted_placers_remove_a_dead_worker...` exceeded 10 s because the placers took 6 s to start.
