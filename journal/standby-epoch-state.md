# Stateful operators in the standby epoch

## Problem

A state's standby produced nothing until an epoch promoted it, so at 100/250 ms the loss of its primary's domain cost 0.6 to 0.7 LCS. If the standby
evaluates the standby epoch's inputs, two workers publish results of one state, and every result must still extend the last durable one's.

## Design

1. The standby evaluates on its replicated log. If that lacks a window which an evaluation needs, it commits its own input to a copy, the *provisional
   tail*. This needs no timer: the need arises only after the primary's commit should have arrived.
2. The primary's commits replace the tail's. Equal inputs have equal keys and so equal positions, and the operator's process then restores nothing.
   Appending to the log itself was rejected unbuilt: every stall would end with a snapshot of several megabytes.
3. The standby's acknowledgement says how many replicated windows each of its open evaluations used. A result of the primary is durable only if no later
   window was evaluated with fewer.
4. The acknowledgement lists the standby's input keys. The primary commits an equal input by key, and asks for a better or missing one.

## What the model found

`experiments/models/check_operator_state.sh`. The model has three workers and three windows, arbitrary clocks, and lost, late and repeated messages.

| Variant | Outcome |
|---|---|
| Rules 1 and 2 alone, with every result of the standby provisional | **Violation.** The standby publishes window 2 on its tail and then acknowledges the primary's different window 0. The primary's window 1 becomes durable, and a subscriber delivers both in order. Hence rule 3. |
| Rule 3 counts the windows of a log from an earlier term | **Violation.** A standby must count none until it is synchronized in this term. |
| The tail is not rebased, or the standby's results are durable | **Violation** |
| All rules, two commits | No error in 659,652 states |
| All rules, each of the 16 sequences of three commits | No error in 76 million states, with hash compaction |
| All rules, three commits in one search | Stopped at 12 GB and 54 million states, without an error |

Rule 4 is not in the model, where an input is arbitrary anyway.

## Results

The simulator, with six workers, 100/250 ms and round trips of 20 ms. The classifier's domain fails at five phases.

| Fault | LCS without a standby epoch | With it | Windows that the state lacks: without; rules 1 to 3; all |
|---|---|---|---|
| Power loss, pause or partition for 2 s | 0.60–0.70 | 0 | 5–7; 0; 0 |
| Pause of 0.4 s | 0.20–0.70 | 0 | 1–7; 0–2; 0 |
| Pause of 2 s, with every placer paused | 1.80–1.90 | 0 | 18; 17–18; 0 |

400 random schedules with a standby epoch, 220 of them with rule 4, compared every payload with a sequential computation and found no wrong state.

On real processes (10 workers at 70%, 3,000 sources, 20 ms, three busy cores, one run), a crash of the root's domain cost the three classifiers nothing, and a pause
0.078, 0.017 and 0.011. The first misses the target of 0.05: its standby epoch covered 80.5% for the four windows until the repair.

## Cost

Five classifiers that each read a third of the sources, with their standbys, in memory. CPU milliseconds per 100 ms window, on a busy AMD EPYC; one run each, or two where there is a range:

| Sources × metrics | Standby epoch | In the operators | In the workers | Compression and framing | Sent to the standbys |
|---|---|---|---|---|---|
| 10,000 × 16 | No | 55 | 13 | 7.5 | 1.87 MB |
| | Yes, inputs forwarded | 59 | 18 | 6.8 | 1.87 MB |
| | Yes, keys only | 52–63 | 13–18 | 0.01 | 0.2 kB |
| 40,000 × 1 | No | 21 | 6 | 3.1 | 0.39 MB |
| | Yes, inputs forwarded | 25 | 10 | 3.1 | 0.39 MB |
| | Yes, keys only | 19–29 | 7–11 | 0.01 | 0.2 kB |

The second evaluation costs little, because a classifier's standby already scored each window in order to learn it. What remains at 16 metrics is the
classifier's own arithmetic, and decoding each input twice, which is about 30% under a profiler. Omitting the unused moments from its input gained nothing measurable.

The price of keys: replicas commit inputs whose sums may differ in the last 22 bits, where they used to commit the same bytes.

## Wrong guesses

- **A gap after a stall is harmless.** The standby's results had the stalled windows and the returning primary's did not, so an alarm that had become active
  could be reported clear and then active again. A live primary with a degraded epoch likewise fed the state its worse inputs. Hence rule 4.
- **The standby can push its inputs whenever it commits provisionally.** That passed the tests. But a primary that is merely late on a lossy link would get them too,
  they would delay the acknowledgements, the primary would then lack the keys and send whole inputs, and it would stay late. Now only the primary asks.
  This was reasoned, not measured.
- **Half a level of height leaves an evaluation half a level's time.** It also counted half a link, so at 20 ms an operator flushed before its inputs' last wave arrived.

`python -m benchmarks.main_job.analytics` at 2% of its size, with 1 s windows and a crash, a pause and a partition, had LCS 0 and no wrong result among 300.
It has not been run at full size since the array data plane.
