# TLA+ on sets, through learned rules

## Problem

A specification reached the search on sets only as IR, made by completing every decision tree over all codes of a closed
layout. One late value, a tree of over 65,536 nodes or many start states kept it flat. Wave with 294 million states took
156 s, and its Murphi port 1 s. Yet its rules need only 3,515 evaluations on the reachable states.

Times below are single runs on 4 threads of a shared machine, where equal runs differed by up to 2 times.

## Rules are learned, codes are not

A tree is exact wherever it is known, so it is a cache: members need not agree on it, and recovery ignores it. The code
of a value is different, because it occurs in cores, batches, files and checksums. These ways to assign codes during a
search were considered, and not built:

| Option | Why not |
|---|---|
| Agree on new codes between rounds | The ledger and every replayed level would depend on them. |
| Codes local to a member | Every label, core and reported state needs a translation, and every field spare bits. |
| A first search that only learns | It doubles the time, on one machine. |
| Compile TLA+ symbolically to IR | A third evaluator. |

So the dictionaries are fixed before the search, and a missing value restarts it. A code that never occurs costs nothing
on sets, since no rule is evaluated on it. That allows generous predictions.

## Finding the values

| Pilot | Last new value of `Wave_huge`, and of ReplicaEngine, in expansions |
|---|---|
| Random walks from the states that extended a tree | 1,088,000 and 723,000, and still finding |
| Breadth-first, keeping states with a new pair of atoms | Exhausted after 3,733 and 1,186, with no late value found |
| The rarest pair first, after recombining the samples | 148,000 and 150,000 |

The last row counts only values that recombination did not predict, so it shows both changes together. Late values are
mostly new combinations of early parts: a sequence of known messages, or a known record under another key. A pilot costs
about 5 µs per expansion, so it stops early, and both models usually restart once. An overflow in closure order was first
traced in level order like a violation, which `Wave_huge` did not finish in 10 s. It now restarts at once.

A set of message records keeps gaining elements. Notebook on a closed layout restarted twice and took over 20 s instead
of 4, so such a pilot first gave up. [Cells](#cells) solved that.

## Versions

Each step was measured on `Wave_large`, on top of the one before.

| Step | Versions | Seconds |
|---|---|---|
| Witnesses, and two steps of lookahead | 120 | 5.6 |
| Versions share the event sets of their lower layers | 85 to 150 | 4.7 to 9.3 |
| A search for novel states instead of the lookahead | 40 to 100 | 4.8 to 8.3 |
| Speculation on all combinations of the codes that have occurred | 9 to 13 | 2.5 to 3.6 |

I expected the lost memos to dominate, and they did not. Of 8.5 to 19 s of processor time, evaluation took 0.2 s, the
translation of trees 3 to 4 s under a lock, and the test for unknown states 3 to 5 s. More lookahead gained nothing. Tables
that split at aligned codes, so that residuals are canonical, showed no gain and have more nodes. Speculation won because
evaluation is so cheap. Its failures would make every version unsound for a resumed closure, so they count as unknown until
a real state fails.

Learning made small models slower: 0.1 s became over 8 s where translation exploded. So translation has a budget, a probe does
not speculate, and nothing is learned before the flat search has 50,000 states. Charging a probe the full time of learning
made it fail, and kept Wave and Hermes flat, so that time is not in its rate either. Mid-sized models that do not suit sets
still pay for pilots and planning: on one thread Slush takes 1.6 s instead of 0.5, and the B-tree 3.4 instead of 1.4.

The planner put two counters of 1,000 values into one layer, because its trials met few of their codes, and the search did
not end in 20 s. Wide fields of a learned model now get separate layers, and it takes 0.8 s.

## Result

Whole process, default options, three alternating runs on 32 cores against commit `164760f`, in seconds:

| Case | Before | After |
|---|---|---|
| ReplicaEngine, one thread | 13.2, 13.5, over 15 | 1.5, 2.1, 2.1 |
| Counters, `Limit=100` | over 1.5 | 0.2, 0.3, 0.4 |
| `Wave_large` | not run | 3.8, 5.9, 6.0; its Murphi port takes 0.6 to 1.1 |
| `Wave_huge` | not run | over 20 |

## Cells

Single runs on 3 to 5 threads of a loaded machine, at different stages of the change.

| Encoding of Notebook's messages | `Notebook_medium` | `Notebook_large` |
|---|---|---|
| One flag per sampled message | Overflowed 6 times | not run |
| Flags for 4 times as many predicted messages | 6.3 s | 694 fields; 1,593 states after 60 s |
| **One field per group of messages that never occur together** | 9.4 s | 121 fields; 1.6M states after 40 s |
| The same, with the changes below | 2.1 s, and 3.0 s of processor time against 7.1 flat | 102,903,173 states in 70 s, with one restart |

These changes were measured only together. A closure resumes under constraints. A step that cannot raise a bounded cardinality
does not test it. The pilot runs on the closed layout, and its states seed the first version. Invariants are speculated too.
Threads that wait for the learner share one version. `Wave_large` went from 3.6 s to between 1.5 and 3.8 s.

Wrong guesses: speculation on message payloads made the first version exceed its budget, so it is off for them. Splitting Wave's
partial functions by key took 5.2 and 5.8 s against 1.5 and 1.6, with two restarts. Functions are therefore split only if their
values are too many to predict. With cells for bags, Raft took 11.3 s instead of 4.6, so bags stay whole.

## Shared subtrees and filters

A new specification, an outbox with partitioned queues and 31,565,051 states, could not run on sets: its first version exceeded the budget.
It removes a row with `{row \in outbox : row.id # id}`, which read every flag. Two changes followed, measured only together:

- The export gives equal subtrees one address, and merges the codes that lead to them. Translations are cached by that address and by
  the writes that the subtree reads, across versions.
- A learner filters a set by testing every element that its slots can hold, and reads no flag. If the test fails on one of them, which
  may be absent, it reads the set as before.

| One thread, single runs | Before | After |
|---|--:|--:|
| That outbox | flat, 8.3M states after 16 s | 1.7 s |
| Slush, first version | 228 ms | 5 ms |
| `Notebook_medium`, tenth version | 156 ms | 5 ms |
| `Notebook_medium`, sets forced | 7.0 s | 4.3 s |

Wrong guesses, in two or three runs each with sets forced. Exploring until 4,096 states in a row teach nothing, instead of 256, cut the versions of
`Notebook_medium` from 47 to 19, but took 6.1 to 6.8 s against 3.1 to 5.4; 32,768 took 4.1 to 4.3 s, and was slower on two larger models.
Speculation on message payloads now fits the budget, and took 7.1 to 8.1 s. A pilot of a quarter of the length made `Wave_large` take
7.6 to 11.4 s against 4.7 to 7.2.

## The test for unknown states

Timers around it showed 30 to 50% of a search on sets. A tree that speculation had completed was still unknown on every predicted code that never occurs, so its
term was as large as its guard. Terms now ignore the codes that no state has had, and one condition per field finds those. On the attempt guard, 22 of 31 rules then need no test.
All figures are single runs on one thread of a shared machine, with sets forced, and each has another plan.

| Seconds in the test | Before | Reached codes only | And in groups of 8 trees | Groups of 1 |
|---|--:|--:|--:|--:|
| Attempt guard | 0.37, 0.41 | 0.09 | 0.05 | 0.08 |
| `Wave_large` | 1.89, 0.62 | 0.44 | 0.30 | 0.43 |
| Hermes | 0.30, 0.11 | 0.09 | 0.11 | 0.10 |

I expected the groups to gain most, since a version then keeps the memos of the others. They are within the noise. They stay because each gives its own witnesses.

With three documents, Notebook has about 100 versions, which took 3 s, because each exported every grown tree whole and collected its updates again. Both now follow only the paths
of the new evaluations: 0.9 s. Exploring until 16 states in a row teach nothing, instead of 256, gave 175 to 363 versions on three Notebook models, and 2,048 gave 6 to 60 at no lower total. It is 512.

## Cliffs

A sweep of 39 bounds of the three workloads found these, on one thread.

| Case | Cause | Before | After |
|---|---|--:|--:|
| Notebook, `MaxWaves=3`, 120,634,496 states | Sets were judged after 0.7 s, most of it learning, and given up. They now get three times the time of their planning, and then a wide margin for twice as long. | 9.7M states in 30 s | 15 to 22 s |
| Notebook, `MaxEdits=2` | The same | 7.6 s | 2.5 to 2.9 s |
| Notebook, three documents | The same, or a probe just missed its rate and the next round came after 8 s. A probe now needs 0.6 of a slow flat rate, and the allowance counts the remainder. | 4.6, 18.4, 24.3 s | 4.2 to 8.0 s in 20 runs |
| Counters, `Limit=3000` | Predictions grew by half per pilot, and one false positive of its visited bits can end the ascent of a counter. Long ranges now grow fourfold, and a state has 5 bits. | flat, over 30 s | 4.6 s |
| Counters, `Limit=5` | The budget never covered a whole contest. | 0.42 s | 0.06 s |

The first version of the Notebook rule never applied, because it tested a field that is 0 on sets. One lucky run of each case hid that; twelve runs showed it.

## Left

- The reads of independent assignments multiplied in a handler's tree, until [they were factored](factored-trees.md).
- The plan matters more than the learner now: equal runs of `Wave_large` took from 3.8 s to over 25 s on one thread.
- A fair action that is no disjunct of the next-state action keeps a specification flat. That is 26 rows of the corpus.

## Probes and the size limit of the trees

Probes and the search share the trees. On a loaded machine, the probes of long tuning rounds filled them with states behind a violation at depth 4, and the next level of the search ended at the limit.
With `--space sets`, the result then had the schedule of a random walk. So a probe now fails at three quarters of the limit, and the rest is for the search. Separate trees for probes would repeat all learning.
