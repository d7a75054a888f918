# Named resources

**Problem.** Every solver kernel assumed one pooled resource, and CPU and memory must fit single machines.

Making each kernel multi-dimensional would still not pack machines. Instead, the greedy start and the lower bound use one
weighted sum of the resources, the annealer prices each resource for each cluster, and one packer decides what fits.
The figures are single runs on a shared machine.

## Planning and repair

| Change | Before | After |
|---|---|---|
| Priced annealing after the greedy packer; 1,800 to 2,400 models | 3.3 to 4.1% expected loss | 1.6 to 1.8% |
| The search leaves 0.4 of a typical operator free on each machine. Packing had evicted from the best clusters. | 1.41%, 2.03% | 1.24%, 1.81% |
| The same with 0.15, 0.3 and 0.5 | 1.41% | 1.35%, 1.24%, 1.22%; 0.5 cost 2% with large models |
| A repair starts from the one-resource placement of the displaced backbone | 2.7 to 6.1% after the root's domain | 1.6 to 2.9% |

## Shedding

`benchmarks/machine_resources.py` loses two domains at 70% CPU, and compares the value kept with a linear program that
shares no code with the solver. That bound ignores most fragmentation, so the optimum is lower.

| Design | Share of the bound | Surviving models moved |
|---|---|---|
| Select by value per demand; eject operators of less total value; retry without pins | 94.8 to 98.6% | 11 to 337 |
| Large operators first; small ones may together eject a large one; 10% bonus for staying | 96.4 to 100% | 0 to 11 |

The first shed 78 aggregates beside 4 free cores, because no single leaf was worth a model. The second reaches the bound for
equal models. It is below 97% where two or three unequal models fill a machine; closing that gap would move survivors.

## Measured demands

Real runs: 10 workers pinned to a core each, 23 models, `cpu` understated five times, then two domain crashes.

| Observation | Cause | Change |
|---|---|---|
| Demands were right only after 38 s | On an overloaded core, calls were killed as hung before they were measured | The timeout excludes the wait for a core |
| Two rounds of moves, 8 s apart | An overloaded machine measures its operators at different times | With one confirmed surge, single samples count for the others |
| An epoch every few seconds, with no move | Small changes of standbys' memory and CPU | An epoch needs a 5% shift of a worker's load, or a doubling |
| A standby counted as a whole model | It evaluated while its primary was late | Its evaluations are not counted |
| 11 of 23 models shed where 5 sufficed | Each epoch repeated an evaluation, +12% for 8 s; following that caused the next epoch | Repeats after an epoch and single spikes are not counted; +5% must last 30 s |

My wrong guess was that three consecutive samples show sustained use. Each is a mean over eight windows, so one event fills all three.

A rule of 1% growth in three samples followed a slower leak without end. Now growth counts once it has stopped for as long as it lasted.

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Demands

`demand: {cpu: 0.05, memory_mib: 128}` declares cores and memory, which must fit one machine of a cluster whose `capacity` has those
resources. Workers measure both, and `status` and `deploy --dry-run` list the operators that use more than they declare.
The placers then count the measured use, and move or shed operators to fit it. They raise a demand that is exceeded by 50% for 6 s or by 5% for 30 s,
and lower it again after 60 s, never below the declared one. Memory counts only once it has stopped growing.
