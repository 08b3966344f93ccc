# Flat or sets, and how wide

## Problem

Trials on submodels, the wall clock and 45 constants in three files chose the space, and neither that choice nor a widening was undone in time. A replicated
log that suits only the flat space moved to sets and did not finish. A model with 100,000 narrow levels widened after one slow round, and then paid for
32 shards in every level. All figures are from four cores of a shared machine, where equal runs differ by 1.5 times.

## What shows that sets will win

A *probe* is the real search on sets, cut short: a closure returns what it has found after 200,000 units of work. Millions of states a second on one
thread, as the range of three plans, without symmetry:

| Model | Flat | Probe of 50 ms | Probe of 300 ms | Better space |
|---|--:|--:|--:|---|
| `typical` | 0.5 | 4 to 170 | 280 to 600 | Sets |
| `fifo` | 0.5 | 0.5 to 2 | 13 to 43 | Sets |
| Chain replication | 0.7 | 0.2 to 1.1 | 4 to 11 | Sets |
| FLASH, 2 nodes | 1.1 | 92 to 130 | 52 to 94 | Sets |
| Replicated log | 0.3 | 0.09 to 0.14 | 0.3 to 0.5 | Flat |
| `producer` | 0.3 | 0.02 to 0.09 | 0.05 to 0.1 | Flat |
| Deep counters | 1.5 | 0.01 to 0.04 | 0.01 to 0.03 | Flat |

The first design let the probe alone decide. But after 50 ms it cannot tell `fifo` from the log, and 300 ms is more than many runs take. So there are two ways to sets:

- A flat search under 0.3 s has little to lose, and moves on good trials. Their rate is now states per unit of work, which no load changes. Over 400 levels
  they do not count, since walks are shorter.
- An older search keeps its states until a probe beats it.

Suspending the flat search while the engine runs sets would have needed two ledgers and two sets of shards. The probe gives the same evidence without them.

Sets are given up when the flat search would have been ahead, now and by their trend at 8 times their age. The trend keeps the outbox, whose rate grows
a hundredfold in its first 300 ms. A first round also races one probe per thread, because orders of `hot-counters` either finish in a probe or find 400,000 states a second.

Seconds on four threads, one run of 164760f and three of the first version of the policy:

| Model | Before | After |
|---|--:|--:|
| Replicated log | 4.2, on sets | 3.7, 3.7, 3.9, all flat |
| Deep pipeline | 18.5, widened | 2.0, 2.9, 3.3 |
| Deep counters | 25.9, widened | 5.1, 7.2, 25.7 |

The last run widened when a table grew, which stalled one round for a second. One round of a deep search now counts for at most an eighth of a move.

## Width

Moving costs time per entry and per level: 77,000 levels took 8 s and 1.1 GB to spread over 32 shards. So a search moves, in either direction, only after
it has lost that much time at its width. The memory rule counted 512 bytes for a state of 13; it now reads the charged bytes.

Widening at a third of the memory then moved the deep counters at level 55,000 of a run with 1 GiB, which ran out of memory. A deep, narrow search now
widens only at two thirds, or if its levels take 1 ms on average.

## On 32 threads

The first version still tried sets on the replicated log in two runs of three, and on the deep pipeline in all three. It gave them up, but the log took 1.3, 1.8 and
1.8 s against 1.1, 1.1 and 2.6 s before. Plans without a key now need a margin that grows with the threads, and probes of deep models one of 6. Neither was measured there.

## Planning again

Wrong guess: a large last level means that most of a search remains. With a key, most states come after the widest round. On 64 machines `three-updates`
restarted in round 11 of 13, and lost 8 s. The growth of the *cores* per round now estimates what remains, and the budget counts that too, so a large run
plans early and for longer. On a smaller instance, four plans from rounds of 2 s had a critical path of 2.4M to 5.6M units on 64 members, and four of 0.3 s 3.1M to 9.1M.

## Screening

A first round took 0.3 to 0.4 s on models that stay flat, because any plan within 30 times of the required rate got a contest. The table has the nominal rates of
five static plans on submodels of three sizes, in millions of states a second. The sizes take about 4, 8 and 20 ms on one thread.

| Model | 0.3 of a contest's size | 1 | 3 |
|---|--:|--:|--:|
| `producer` | 0.1 to 0.2 | 0.1 | 0.2 to 0.3 |
| Replicated log | 0.1 | 0.1 to 0.6 | 0.2 to 0.9 |
| Chain replication | 0.2 to 0.7 | 0.5 to 3.6 | 2.8 to 8.2 |
| `fifo` | 1.7 to 4.6 | 1.9 to 13 | 8 to 310 |
| `three-updates` | 1.5 to 8.3 | 1.7 to 11 | 5.8 to 450 |

A contest now needs 1.5 at some size, or a probe within 1.5 times of the required rate. The probe alone cannot screen: after 900,000 units, `four-updates` had 0.4 to 3.5,
and the log 0.1 to 0.7. A deep model skips the submodels, and its probe must beat the flat search 16 times, without credit for threads. On 5 threads, the planning
of the deep pipeline then took 35 ms. Later rounds of a flat search get 2% of the run instead of 4%; that was not measured alone.

Wrong guess: the table separates the log from chain replication. On several threads the screened plan is the best of several probes, which reached 2.3 and 4.3 on the log. So
only 2 of 7 runs on 5 threads planned for 0.1 s, and the others for 0.3 to 0.4 s as before.

## Narrowing a deep search

The delay before narrowing grew by 400 µs with each level, while a needlessly wide level loses about 200 µs. So a deep search that had widened early never narrowed.
The delay now grows by 25 µs. This was found by reading the code. It may explain the 50 s of the deep counters on 8 machines, which 4 local workers did not reproduce.

## Screening in the background

Every planning round stopped all members and waited for the slowest: 1.3 to 5 s of a flat run of 10 s on 64 one-core machines. Now one member screens on a
thread of its own, and the result travels in the report of a later level. A round follows only for a plan that has passed. Seconds for the replicated log, on
5 cores of a loaded machine:

| Version | `auto` | `--space flat` |
|---|---|---|
| Rounds that stop the search | 2.56, 2.70, 2.83 | 1.98, 2.06, 2.21 |
| Screening on a quarter of the threads | 2.13, 2.35, 2.48 | The same runs |
| With those threads reserved, and with longer and more probes | 2.87, 2.89, 3.25 | 2.45, 2.55, 2.70 |
| On an eighth of the threads, and repeated at four times its end instead of its start | 2.76, 2.89, 3.20 | 2.69, 2.86, 2.89 |
| The same on 5 local workers | 4.39, 4.57, 4.71 | 4.04, 4.41, 4.44 |

- Without reserved threads, a screening needed 100 ms to reach its first submodel, which a model that suits sets loses. The gain of reserving them was not measured alone.
- With fewer threads in its contest, chain replication stayed flat in 4 of 11 runs, at twice the time. A screening's last probe now doubles while its rate
  rises by a fifth; 6 of 6 runs then moved to sets.
- `hot-counters` finishes within a probe under a few orders. Trying 8 before giving up found one in only 1 of 6 runs, as often as 5 orders had before.

## Bad luck on a fleet

On 64 machines one run of `typical` took 9.8 s instead of 2.7. Its screening passed twice, and the policy rejected it both times: the flat search had spread
meanwhile, so the required rate had risen, and a screening stops as soon as it meets the old one. A plan is now judged by the flat search as it was when its screening
began. The same logs showed the opposite risk: after 1 to 2 s of spreading, the mean flat rate asked for probes of only 60,000 to 220,000 states a second. It now has a floor for that time.

Two more causes were found by reading the code, and not reproduced. Sets were judged after 0.3 s against the flat rate of a whole fleet, which they had not reached
yet; that age now grows by 5 ms a member. And a slow first round used up the allowance for a second one; screenings need none.

Twenty runs of `typical` then took 0.91 to 1.58 s on 5 threads, and 2.06 to 3.31 s and once 5.56 s on 8 local workers on the same cores.

## After a screening

A probe of `hot-counters` found all states in 10 ms. The plan then got a longer core for 7 threads, with 531,441 values, and was given up as slow. A complete probe now keeps its
core: 0.07 to 0.09 s instead of 1.3 to 1.7.

On a cluster, the first worker's planning round was aborted when the others joined, and a screening followed while the flat search spread. A single thread now screens a Murphi model first too, and a flat search with
a screened plan does not widen. Neither was measured alone on machines. With half of the first round's budget for that screening, chain replication stayed flat in 1 of 26 runs, so it has the whole.

## Not done

- Members that have no shards do not screen, and a planning round on sets still stops all members.
- A run on a cluster starts on one worker. Its planning round is repeated when more workers join.
- A probe can overrate a plan for a deep model, whose cost grows with the depth. The run then loses up to about a second before it returns to the flat space.

## Learned models move tentatively

`Notebook_three_documents` stayed flat for 26 s in 2 of 9 runs. Five further runs showed why: their probes included 0, 481, 7,000, 14,000, 31,000, 676,000 and 2,300,000 states a second, because a probe ends wherever
the trees have a gap. Two earlier rules had tried to repair that with the geometric mean of probe and submodels, and with a pass for fast submodels. Both are gone, and so is the reduced margin.

A learned model whose flat search is slow and expected to be long now moves once without a probe, and the search on sets is the measurement. All six rows of the benchmark that get a closed layout moved before too.
Submodels must still reach a tenth of the flat rate: those of Notebook gave 0.1 to 8 million states a second, and those of a hash-like counter 1,300 to 6,500.

Without a probe, nothing spoke for sets while their first closure lasted. A tuning round now reports the states in the unfinished closures.

On several threads, a screening and a round each repeated the same probes, and each waited for the end of a flat level. On 4 threads, 1.8 and 2.1 s passed between the end of the preparation and the move. A tentative move has no
screening: the round follows the level in which the preparation ends, which took 0.5 s. Each figure is one run on a loaded machine.

Under a `SYMMETRY`, the rates of a learned model were divided by only the square root of the group's order. `models/Commit.tla` with 864 permutations left sets as slower after 14 s, and then returned to them on a probe that this
overrated 29 times. Only the tentative move has that credit now. This follows from the logged rates; that run was not repeated on 32 threads.

Rejected: letting the screening choose the final plan in the background. It has an eighth of the threads, and still waited for two levels.
