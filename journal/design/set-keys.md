# The key of a search on sets

## Problem

The core was a prefix of the order, whose length grew with the threads. For 600 threads `four-updates` had 5.2 billion cores, and 64 members did 12 to 17 times
the work of one, since a prefix does not determine the nodes below it. A simulation showed that about ten fields which no cycle changes divide the diagram far better.

## Choosing it

Work is in millions of units on simulated members, each with its own nodes. *Critical* sums the busiest member's work over the rounds.

| `typical`, four orders | Members | Work | Critical | Rounds |
|---|--:|--:|--:|--:|
| Prefix for 32 threads | 1 | 27 to 47 | | 12 to 31 |
| Key from a probe of 50 ms | 1 | 31 to 55 | | 10 to 12 |
| Key from a probe of 400 ms | 1 | 25 to 45 | | 10 to 11 |
| Key from a probe of 50 ms | 64 | 78 to 125 | 2.6 to 4.0 | 10 to 13 |
| Key from a probe of 400 ms | 64 | 72 to 131 | 2.2 to 4.0 | 11 to 12 |

On `three-updates` and 64 members, short probes gave a critical 33 and 43, and long ones 28 and 35. The simulation had searched for a second, chosen a key and
restarted. A short probe is nearly as good, and a key costs one member little, so every plan starts with its key. Ranking takes 7 to 27 ms, on plain lists of edges
with bit-sliced counters.

- Seeding the probe with 16 states of random walks, so that late fields vary, changed nothing: critical 4.4 to 8.3 against 3.1 to 9.1.
- On 64 real machines the slowest member took 6 times the mean. Keys for 8 times the threads cut the longest visits from 1.1 to 4.7 to 0.8 to 1.9, but raised the work
  by about half and left the critical work alone. Keys are now chosen between the two.

Seconds of three alternating runs on one quiet machine with 32 cores:

| Case | 164760f | With keys |
|---|---|---|
| `typical`, default options | 2.0, 2.0, 2.9 | 0.9, 0.9, 1.5 |
| `typical`, safety | 0.5, 0.6, 0.7 | 0.5, 0.6, 0.8 |
| `three-updates` | 2.6, 3.2, 6.3 | 1.8, 2.6, 3.8 |
| `four-updates` | 27.7, twice over 30 | 11.7, twice over 30 |

The first row includes changes to the liveness check. The order, not the key, decides the last one.

## Judging an order

Among 20 winners of contests on `typical`, which need 17 to 81, the gain on submodels did not predict the total. The work of the first three rounds did little better. The work
of a *path*, which is the cores that one walk visits, ranked them well at 0.1 to 0.3, and found one of the two outliers. On a second model it ranked less well, and on `fifo`
not at all. Contests now include paths. On one thread that gains about 5% (geometric mean of 12 to 16 plans on three models: 30.3 to 28.8, 50.2 to 47.6, 140 to 134), which is
within the noise; few challengers fit in such a contest. Its effect on the choice among members was not measured.

A path can also draw each next core in proportion to the states that reach it. The table has the correlation of each measure with the total work of 12 first plans.
The total was cut off for 3 plans of `three-updates`, and for 7 of `fifo`.

| Model | 9 submodels | 8 paths of walks | 8 paths through large cores |
|---|--:|--:|--:|
| `three-updates` | 0.66 | 0.81 | 0.93 |
| `fifo` | 0.22 | 0.25 | 0.23 |

The commit "Judge plans on paths through the large cores" used only those paths when planning again, and restarted for a gain of 1.125 early in a run. On 5 threads of a loaded
machine, `three-updates` then took 8.1 s, 13.2 s and twice over 15 s, against 8.9, 9.6, 10.7 and 15.0 s, so the commit was reverted. Contests of 0.4 s on `four-updates` had only 15 to
23 challengers, which may limit the plans more than the measure does.

## Refining an order

[Tuning](plan-tuning.md) has replaced this, and the paths above.

[Sifting](planner.md) had failed on a partial diagram. A key gives a better one: a *descent* closes one core after another from a start state, and reaches late states
at once. Fields are sifted on a copy of those sets with one level per field, where an exchange needs no reference counts. Layers are then cut by their real
nodes and edges. The table has the geometric mean of the total work of five first plans, in millions, on one thread. `fifo` was cut off at 200 for two plans, and `three-updates` at 700.

| Change | `typical` | `skew` | `split-compute` | `fifo` | `three-updates` |
|---|--:|--:|--:|--:|--:|
| First plans | 25.5 | 53.9 | 40.4 | 147 | 508 |
| New cuts alone | 22.5 | 44.9 | 34.0 | 127 | |
| Sifting for 1 s, always kept | 22.3 | 30.9 | 44.2 | 98 | |
| Six siftings of 0.1 s, kept if the descents need less work | 19.8 | 30.3 | 32.0 | | |
| A contest and a refinement, 1 s in all | 20.1 | 39.5 | 30.4 | | 384 |
| The same, 3 s | 19.1 | 35.3 | 26.2 | | 316 |

A smaller diagram can need more work, as on `split-compute`, so every sifting is measured. The cost of a node against an edge, from 0.7 to 12, changed nothing. Drawing
cores uniformly instead of by their states gave 394 against 384, with about twice the cores for the same work; the last figure above uses the power 0.3, which was kept.

Short descents failed. With 0.5M units, which is 5 to 8 cores of `three-updates`, plans that claimed gains of 1.25 and 1.64 made a round 1.8 and 1.4 times slower. Refining
every first plan in 45 ms gained 13% in the table's setting, but real runs of `typical` got slower, once 5.2 s instead of 1.2, so it was removed. Descents now take at
least 2M units, and a ratio from few cores is discounted.

The remainder of a run is estimated as its age times the growth of the cores to the power 2.5, which fits five runs of `three-updates` within a factor of 2. On 5 threads
that model then took 5.1, 6.6, 6.7, 7.9 and 11.3 s, against 6.5, 9.7, 12.2, 12.6 and 16.2 s. Only one of those runs changed its plan, so most of that difference is chance.
That run planned for a fifth of its time, so a round now takes at most 0.6 s and 0.3 of the age.

## Which fields

On 64 simulated members, keys of `three-updates` with 3,500 cores needed 710M to 740M, and two with 12,000 were cut off at 1,790M and 1,930M. The good ones consist of
fields that guards read. The bad ones also hold data, such as a field of a buffered snapshot: that divides the diagram as well, but removes no rule from a core.
A field now costs `c / (1 + guards that read it)`. The table has the geometric mean of the work of 14 first plans on 16 members. Runs were cut off after 8 s, which affects `fifo`.

| `c` | `typical` | `skew` | `fifo` |
|---|--:|--:|--:|
| 0 | 86 | 167 | 293 |
| 0.3 | 74 | 126 | 300 |
| 1, kept | 67 | 122 | 278 |

All three are variants of one model. These changes gained nothing on `typical`: a probe 8 times as long (120 against 103), a cost for a field's values (122), a nearly depth-first probe (98),
and static orders that ignore the key's fields (82 against 79, without a contest).

For 64 members, keys for 16, 40 and 128 threads needed 110M, 141M and 163M, with a critical time of 0.35, 0.28 and 0.34 s. So threads beyond 24 count half. On 64 machines a key
for 44 threads then had too few cores for `four-updates`: the slowest member took 2.3 to 4 times the mean. It is now chosen for 76, which was not measured.

One run there took 70 s instead of 18 to 23. Its first worker had finished planning before the others joined, so the key had 146 cores. A run with 4 times the threads of its key now plans again.

## Restarts that did not pay

The best of 7 refinements claimed gains of 1.12, 1.26 and 1.35 after budgets of 0.3, 1 and 3 s. The real gains on `typical` were 1.06, 1.13 and 1.18. On 64 machines the best claim nearly
always won, and `three-updates` lost 2.5 s of 7.3 and 9.7 s to a round and a restart. A claim must now reach the square of the required gain. The estimated remainder is at most 10 times the age,
and less on a fleet, which the first rounds leave idle.

## The cost of terms

With 32 local workers, half of the time went into terms and dispatches, which every member repeats. The table has the work of `typical` on 64 simulated members, for 7 fixed plans unless stated.

| Change | Work | Decision |
|---|--:|---|
| None | 187M | |
| The audit does not select failed rules again if no level had a violation | 158M | Kept |
| With that: rules fire without their failure conditions, which the check covers | 152M | Dropped: too little for states that are not reachable |
| With that: a filter of a few atoms per failure clause, learned from false positives | 170M | Removed |
| With that: bit patterns that reject a label without a memo, and 16 locks per table instead of 1,024 on one thread; 3 plans | 121M against 136M | Kept: 5.0 and 6.0 s against 6.9 and 7.5 |

The filter is in the commit "Filter violations by learned subsets of their clauses, and skip their selection in the audit". It turned 358 clauses into 125 with two atoms each. Wrong guess: without the guards, fewer
clauses die in the upper layers, so there were 5 times as many event sets. The two parts of the last row were not timed alone. A result cache that grows at 4 insertions per entry instead of 1.5 took the same
time in 30 to 40% less memory; it was not tried without a key, and not kept.

Seconds on 64 one-core machines, with the changes of the last three sections up to the key for 44 threads. The machines differ between the columns, and the first allowed remembered plans.

| Case | Before | After |
|---|---|---|
| `typical` | 5.5, 5.5, 5.7 | 3.2, 3.5, 3.5 |
| `three-updates` | 7.3, 9.7 | 4.0, 5.0, 5.5 |
| `four-updates` | 17.7 | 17.6, 23.3, 70.4 |

## Memory

`stretch` ran out of 96 MiB with 10 MB of live nodes: garbage was collected only between shards. A closure now pauses between cores, and the audit
takes one shard at a time once garbage has been collected.

With 8 threads on 5 cores, the memory monitor still stopped 3 of 9 runs, while the sets held under 50 MB.

| Change, each with those above it | Runs stopped | Seconds of the others |
|---|---|---|
| No planning round without memory for it; marks in a bit set; collect when the process nears its limit | 7 of 12, with four runs at a time | 11 to 58 |
| One thread, and no vector per encoded node | 0 of 15 | 20 to 68; 6 were unfinished after 70 |
| Two threads, with the old encoder | 0 of 5 | 5 to 39; one was unfinished after 45 |

Wrong guess: all stopped runs had planned again, but they ended seconds after that. The threads are the cause. Each has megabytes of uncharged memory and lowers the threshold for
spilling, and spilling copies sets. Sets now get one thread per 40 MiB. The time still varies with the plan: a bad one has 28 MB of live nodes, and collects garbage 200 times.

## Not done

- An idle member does not take over a queued core. The simulation promised 1.3 times.
- Orders still have a tail: in 20 runs on 7 threads, `shuffled-skew` took 0.5 to 3.5 s. Its contests did not show which winners were bad.
- Without a key, spare members do not race other plans beyond their probes.
