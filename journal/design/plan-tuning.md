# Plan tuning

## Problem

One command took 9 s, 38 s and over 240 s on `Batch_large`. The first plan is chosen in 0.1 s on submodels, and the rounds that should have replaced it failed in four ways:

- They needed an allowance of 1 s, which a run earns after 12 s, and cores that grow 1.7 times a round. One run had rounds of 1, 5 and 24 s and never planned again.
- Their core samples used the first version of learned rules, and so found 2,000 tiny cores.
- A first closure that exceeded the budget left them one core. The outbox with 4 updates then compared plans on 26,000 units of work.
- Plans without a key got only more contests on submodels.

Work is in millions of units of a whole search on one thread. All times are from a development build on a machine with a load of 1 to 2 per core. Each figure is one run.

## Which states to sift

Three stages of 0.3, 0.6 and 1.2 s, each on a new sample under the best plan so far, from one first plan per model. `Cas` is a lease and compare-and-swap protocol with 5.7e12 states.

| Sample | `Batch_large` | Outbox, 2 updates | `Cas` | `Notebook_large`, with learning |
|---|--:|--:|--:|--:|
| None: the first plan | over 100 | 20 | over 100 | over 120 |
| The first levels, in level order | 186 | 51 | 31 | over 200 |
| One rule after another, at random | 191 | 25 | 80 | over 200 |
| Closures under random quarters of the rules | over 200 | 13 | 58 | 155 |
| A dive through cores, with closures cut at 200,000 units | 134 | 22 | 18 | 132 to 170 for similar probes |
| A dive with closures cut at a third of the budget | 151 | 17 | 17 | 141 |
| The beginning of the real search, with whole closures | 124 | 15 | 17 | 89 |

Wrong guess: samples that depend on no plan, as in the first three rows, would be fairer. Their sets are shaped by the distance from the start, which the final set is not.
A cut closure has varied only its lower layers, and sifting then shrinks it 20 times by scattering the upper ones. So the sample is the real search's own recent closures, which cost nothing.
A dive is only the fallback for a search that has closed nothing, or that runs in level order. The copy is made before the planner's thread starts, since a garbage collection would invalidate its ids.

## Sifting

A pass over single fields alternates with one over whole layers, which moves a cluster for the cost of one level. Constant levels have no nodes and stay where they are.

| Change | `Batch_large` | Outbox | A partitioned queue with 2.1e11 states |
|---|--:|--:|--:|
| None | 134 | 17 | 80 |
| Constant fields move too | 148 | 17 | 75 |
| With that: blocks of one field only | over 200 | 19 | over 200 |
| With that: no pass over layers | 146 | 17 | 188 |
| With that: the static cost weighs 0.2, or 1.5, instead of 0.6 | 135, 140 | 14, 19 | 174, over 200 |
| With that: a block goes on until its cost has risen by 0.2 instead of 0.05 | 140 | 17 | 190 |

The queue has two kinds of local optimum, near 80 and near 180, so its column shows mostly chance. The random weights of the old sifting became constants.

## Comparing

Sifting yields the same set in both orders, so one step of all rules from it is a task that does not depend on the plan, with or without a key. It costs as much as finding
the set did, so only a plan with a clearly smaller diagram is measured. Alone it misjudged Notebook, whose small samples are mostly work on terms: it rejected plans that halve the search.
The gain is therefore the geometric mean of both ratios, and a step with 1.3 times the work is a veto.

## When

A search first tunes at 1.3 s (at 0.5 s, `outbox.m` lost a quarter of its 3 s), or when a level overruns, for half of its age. After a restart it waits for 1.5 times that age, so restarts lose a bounded multiple of the last one even if every claim is false. After a failure it waits
for 4 times the age, and the share halves: a good plan loses under a fifth of a run of 5 s, and under a tenth of one of 50 s. A long level is interrupted when a tuning is due, also after a resume, since the schedule is part of the inventory.

## The move of a learned model to sets
On Notebook with three documents, probes gave 5,000 to 130,000 states/s and submodels 0.4 to 2.8 million. The search on sets does 1.5 million, and the flat one 0.45.
So a learned model moves if the geometric mean of the two rates reaches the required one, or if submodels alone reach 1.5 million and four times that rate. The search itself then measures the plan, and tunes it or returns.

## Left

- Tuning stops the search, also on many threads, where each sifts on its own. Racing on spare threads needs an interruption that a background task can raise.
- The key is kept. On `Batch_large`, tuned plans need 62 with one key, 74 with none, and 126 with another.

## Guards of learned rules

After [subtrees were shared](shared-subtrees.md), `Notebook_large` took 5.4 processor seconds under a good plan, but first runs 13 and 18, and runs without any tuning only 7 to 12. The slow plans had keys such as `writeCount` and `nextSeq`.
The choice of a key prefers fields that guards read, and the guard of a learned rule reads every input of its writes, to tell whether those are known. With such a counter on top, each commit is a write that depends on lower layers,
and sifting then pulled the documents above the messages, which shrank the diagram and multiplied the work on terms.

Keys and affinities now use only the fields that the [counting translation](shared-subtrees.md#counting) reads. Four first runs each, in processor seconds of a development build on a loaded machine:

| Variant | With tuning | Without |
|---|---|---|
| All fields of the guard | 13.5, 17.6 (two runs) | 6.7, 9.1, 10.9, 11.7 |
| Only the deciding fields | 7.7, 8.0, 8.0, 8.2 | 7.5, 8.0, 11.1, 11.1 |
| And the static cost weighs 2.5 times as much in sifting | 8.2, 8.3, 13.6, 15.3 | |
| And a cost for reading a field above one that the trees branch on first | | 11.4, 12.6, 13.2, 15.0 |

Wrong guess: the last row. Following the order of the trees put the messages above the processes that send them.

## A plan without a core

A Notebook with 2.8e9 states stood at 0 states for 40 s in one of three runs. The walks of a learned model interpret terms, and gave 53 to 255 states in their 20 ms instead of 384. One thread asks for 0.8% of them as
values of the core, which was then none or one. So the search was a single closure, and its tunings had no sample. A core now has at least three values, and the walks get 80 ms. That case was not repeated afterwards.

First runs of release builds on one thread of a loaded machine, alternately, in processor seconds, before and after [shared subtrees](shared-subtrees.md) and the changes above:

| Case | Before | After |
|---|---|---|
| `Notebook_large` | 10.7, 12.6, 13.8, over 21 | 5.2, 6.7, 8.5, 10.4 |
| The same after an edit, with hints | 3.0, 4.0, 5.1, and 19.9 without hints | 2.3, 2.9, 3.2, 4.6 |
| `Notebook_symmetry` | 12.4, over 21 | 12.9, 15.6, 19.1, and three times over 19 |
| `Notebook_three_documents` | not run | 2.9 to 7.2 in eight runs |

`Notebook_symmetry` has not gained. It needs almost 4 s to reach sets, and then restarts up to three times, twice for plans whose step was only 1.13 and 1.16 times cheaper.

## Keys of learned models

`Notebook_large` needed 30M to 260M units of work in equal runs, and the slow ones had two causes. All figures are from a development build on one thread of a loaded machine.

**No key.** The first probe of a learned model spends its budget on learning, and found 400 to 15,000 states. Below about 1,000 no counter had advanced, so there was no key, and the core was a prefix of messages that never occur.
The search was then one closure, on one thread, and two such runs were unfinished after 20 and 30 s. `models/Commit.tla` with 864 permutations did the same for 70 s.

| States on which the key is chosen | Work, in millions |
|---|---|
| Always the walks; the run with 120 had a tenth of the plan search | 29, 30, 39, 120, 231 |
| Always the probe and the walks | 38, 40, 258 |
| Always the probe and the first 12 steps of the walks | 33, 60, 85 |
| **The probe, and the first steps of the walks only if that gives no key** | 33, 37, 43 |
| The four budget counters, by hand | 35, 45, 51 |
| The key for 16 threads | 79, 117, 121, with 150 to 231 versions instead of about 60 |

**A key without `waves`.** Each run above 200M had the epoch and the owner, but not that counter. Most states have its last value, so it divides a diagram badly. But without it the first closures are large, and each of their versions
saturates them again. The counter that the most guards read now joins the key of a learned model. Eight runs then took 6.1 to 11.6 processor seconds, where nine earlier ones with a key from the walks took 6.3 to 28.7.

**No sample.** A first closure that exceeded the size of a sample left three tunings in a row without one, because the dive ended at its work limit. A tuning now takes the core's closure under an earlier version, and a probe keeps the closure of a visit that failed.
The stall was seen once, on the specification of [value trees](value-trees.md). In the one similar run afterwards, each tuning had a sample.

**Several threads.** Each thread that waited for the learner explored on its own, under the lock. Now only the one that publishes does. That was not timed alone.

Sifting with static weights from 0.3 to 4 on four threads, and choosing by the measured step, gave steps within 1.4 times of each other, so it was not kept. Orders remain the larger source of spread: that specification of 1.7e11 orbits
had found between 4e6 and 3e10 of them after 40 to 45 s, and one of 1.1e12 states took 15 to over 45 s.

Release builds on one thread of a shared machine, four runs at a time, in seconds. They compare 8e92d67a with 16826647, which also has other changes. Runs end at 25 s.

| Case | Before | After |
|---|---|---|
| `Notebook_large`, ten runs each, alternately | 8.0 to over 25, median 13.3 | 7.5 to 15.2, median 10.9 |
| The same after an edit, four runs | 2.9, 4.0, 4.3, 12.0 | 3.6, 4.1, 4.2, 5.5 |
| `Notebook_symmetry` | 14.3, 15.6, 24.8, over 25 | 17.8, 20.2, 20.9, over 25 |
| `Wave_huge` with a `SYMMETRY` | 9.0, 10.8, 13.5, 15.7 | 7.9, 9.3, 9.9, 13.8 |
| `Batch_large`, eight runs each, alternately | 9.6 to over 25, median 14.1 | 11.2 to over 25, median 18.0 |
| `Notebook_liveness_large` | 7.9, 8.2, 9.1, 12.5 | 9.3, 10.6, 10.6, 14.2 |

The last two may have become slower. Their ranges overlap, and the cause was not sought. The specification of 1.7e11 orbits was verified in 26 s on four threads, in one run.
