# Hints from the last run

## Problem

A nightly run of an unchanged or slightly edited model repeated all planning and learning. The remembered order was only a candidate for a contest of 0.1 s, which often replaced it by a worse one, and it had no key.

## What is stored

| Option | Decision |
|---|---|
| The trees | No. An edit invalidates them in ways that only a comparison of code could find, and a mistake would be a wrong verdict. |
| The states on which trees grew, as values | No. Decoding needs the front end, and must survive damage. |
| Those states as codes, with each field's name and the checksum exponent of each code | Yes. The exponent is a hash of the value in any layout, and a checksum rejects a damaged file, whose codes might denote no value. |
| The layout, or states as its samples | No. Members must derive equal layouts, so it would have to travel in the run. The overflow search, 0.5 s on Notebook, is repeated. |
| The plan with its key, states, time and threads | Yes. With 90% of the same fields it is proposed once, without trials, and is tuned only when the run takes 1.5 times as long as the last. |

Each member reads and writes its own files, so nothing is agreed on. The first version stays a function of the model, because members must agree on whether one exists; hints form the second.

## Soundness

A tree is exact on any state. But a stale state may be unreachable, where the specification need not terminate, and where a failure or a missing key means nothing. So hints are
evaluated as speculations: within a budget, with failures hidden until a real state fails, and abandoned at a new mistake. They may fill half of the least size limit. If an evaluation is cut off or the
translation fails, the trees are discarded. A plan is validated like any other, and a stale one loses to a tuning or to the flat search.

`tests/cli/run_hints.rs` alternates four edits in one data directory, of which two make the others' states unreachable, with a missing key and a division by zero in them. It compares verdict, counts, digest,
violation and doubts with cold runs, and does so again for 24 damaged pairs of files.

`tests/differential/reuse.rs` searches 600 random specifications twice: with the hints of the one before, which has the same variables, and with their own. It repeats that with half of the codes of the hints
replaced at random, under a valid checksum. Every level and closure is compared with the evaluator, and that with the interpreter. The trees grew on hints in 3,606 searches. A planted fault that takes
a failure on a hint for a rule without steps is caught within the first 40 specifications.

## Result

`Notebook_large` on one thread of a loaded machine, in a development build, one run each:

| Run | Versions | Processor seconds |
|---|--:|--:|
| First | 61 | 14.8 |
| Repeated | 2 | 5.8 |
| After an edit of `Drop`, with 1.5 times the states | 2 | 6.3 |

The 1.6 MB of states take 0.4 s to learn. The flat start and the overflow search take 1.4 s before any hint is read, because the fields that select a hint are not known earlier.
