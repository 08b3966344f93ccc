# Random operators

## Problem

5 of 69 sampled repositories use `RandomElement` or `Randomization`, which were refused. Tables, trees, recovery and schedules all assume that a step is a function of its state.

| Option | Result |
|---|---|
| A hash of the call and its argument | A function of the state, but `[n \in Nodes |-> RandomElement(S)]` would be constant. |
| Treat it as `\E` | Authors use it because that set is too large. |
| Always a sequential search | No liveness, no schedule and one thread, although most public uses are in a constant or in `Init`. |
| **Draw constants and initial states while loading; search sequentially only for the rest** | Chosen |

The seed is an environment variable, since runs, schedules and the identity of a result already hold those. Its default is fixed, so that the same command has the same verdict.
The doubt `random-sample` does not depend on whether the call is reached. Functions, records, tuples, subsets and intervals are drawn part by part, so their sets may be far too large to enumerate.

The list of initial states also gives `ENABLED` in `Init` its meaning, which the compiler lacks.

## Missing

A simulation has no random steps, because its walks run in the compiled model. Two public CI scripts need that.
