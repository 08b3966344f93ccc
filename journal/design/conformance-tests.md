# Testing an implementation against its model

## Problem

A verified model says nothing about the service. On a small service with four planted bugs, 200 random traces of the model found three. The fourth was a missing guard, and no behaviour of
the model can show that: it needs a step that the code must *refuse*. Validating logs found it only at a fault rate of 0.3, in 6 of 20 logs.

## Mutants are the coverage goals

| Goal | Problem |
|---|---|
| Each rule fires | Misses branches, and every refused step |
| Each disabled instance, by its first false conjunct | A later conjunct may be false too, and masks the missing one. Most such steps are nonsense for an adapter. |
| **For each mutant, a step on which it differs** | Chosen. A dropped guard gives a step that only this guard refuses, a forced condition gives each branch, and a dropped effect a step whose effect shows. The list exists for both languages already. |

A breadth-first search of 4,096 states finds up to three such steps for each mutant, each at least four times as far into the search as the last. The first tests of all mutants run first, so most bugs
show within the first second. Random traces evaluate the mutants that the search has missed in every state. All of it runs in the reference interpreter: the adapter is the slow side.

## Any sequence of steps is a test

The first sketch stored the expected state with each step. Then an implementation that picks another successor, or a trace with a step removed, is no test any more. Instead the runner keeps the
set of states that explain the replies so far, as `validate` does, and with its matching of values. A step that the model refuses is sent only if a guard's mutant takes it, and is otherwise dropped.
So shrinking only deletes steps, and a saved divergence or a counterexample's schedule is just a list of names and parameters.

A mutant without `queue # <<>>` fails at `Head(queue)`, and at first such a step was never tried. An independent test found that. A failure now counts like an effect.

## Bounds

`crash_count < CRASH_LIMIT` refuses a step that every correct implementation takes.

| Option | Result |
|---|---|
| The adapter skips such steps | Every first attempt fails with a false divergence |
| Try only guards over reported variables | The epoch is reported, and still bounded |
| Try only guards whose mutant is finite | Needs a full check of every mutant |
| **An upper bound by constants is not tried, and the output lists it** | Chosen. A real limit, such as a batch size, needs `--try-bounds`. |

A step counts as beyond a bound if the bound's mutant takes it, so that also holds behind a named guard or a branch.

## Measured

The service on PostgreSQL has eight planted bugs. With a development build on a loaded machine, each was found and shrunk within 2 s, to 3 to 10 steps. The correct service passed 167 traces of 3,034 steps,
330 of them refused. The same author planted the bugs and wrote the generator, so that is no independent test.
