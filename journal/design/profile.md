# Finding an unbounded counter

## Problem

A commit protocol whose handover did not count as a fault had an unbounded epoch. Its check only showed rising counts, and would have used the night.

| Option | Result |
|---|---|
| The greatest value of each field in the search | On sets and in an open layout nobody has it, and a rising maximum looks the same for a bound of 5 |
| Long random walks | They end in a deadlock or spend their faults, and seldom repeat the one cycle |
| Inferred types | They bound few counters, so nearly every model would get a warning |
| **Find a state that extends one of its ancestors, and repeat the steps between them** | Chosen. It is the test of Karp and Miller's coverability tree. Guards are not monotone here, so the repetition confirms it, and the result names the steps. |

Only the last is built and measured. It runs in the interpreter, in both languages. A bound above 1,000 looks like none, so it is a note and never a verdict.
