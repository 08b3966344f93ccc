# Limits that grow with the run

## Problem

An overflow search gave up after two budgets or at its step limit, a run after six overflows, and trees at 32 MB. Each kept a run flat for hours to save seconds.

## Decision

| Limit | Now |
|---|---|
| Overflow searches | Go on to 16 budgets. One that reaches its step limit is repeated with twice the limit. The later ones count 64 times against the share of the run that preparation may take. |
| Overflows of a closed layout | 12 |
| Trees | 32 MB, plus 128 KB for each second after the first version, up to 256 MB. At 4 MB the limit kept pace with hopeless trees. A run that exceeded them plans again later, as after any other return to the flat space. |

The layout must be the same on all members, so its limits cannot read a clock. They are fixed and high, and only the *pace* follows the age of the run. A hopeless model thus loses at most 1/64 of the old share after the old limit. At 1/8, CCF's MultiNodeReads lost 4 s of 21.
The limit on the translation of the first version is unchanged, because that step cannot be paced.

## Closures of an interrupted level

A level that overruns is repeated, and memos were meant to make that cheap. But they belong to one version, and are evicted. A space now maps a core and the set with which its closure began to the last superset
that it reached, and a repeated closure starts there.

That is sound because the superset lies between the set and its closure: it is recorded only if the version was exact on it, or if no version so far has a step that the model lacks. The saturation and the
test for unknown states still run on it. A garbage collection clears the map together with the other memos.

`tests/differential/reuse.rs` stops every second extension of the trees within a closure, and repeats that closure. In 600 random specifications, 673 closures were resumed, and all had the evaluator's states.
A fault planted by hand, a key without the core, failed on the specification with the seed 235.

Two tests cover the limits: counters that need about 20 overflow searches get a closed layout only with the late ones, and the limit of the trees follows their age.

## Memory of the first version

The first version of a hash-like counter takes about 200 MB, which nobody charges. Its cancellation passed through a polling thread, and the export allocated a table for all cells at once. Two of eight runs with limits from 56 to 150 MiB
ended as out of memory, although the flat search fits. The token of the preparation is now a child of the one that the pool cancels, the learner and the translation poll the pool, and the table is announced. One of eight still failed, at 56 MiB.

Exploration also stops at half of the size limit of the trees. It only saves versions, and could end a search with states that it did not need yet.
