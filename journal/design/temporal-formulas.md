# Temporal formulas as stages, and fairness as rules

## Problem

A query had fixed slots: precondition, premise, suffix and loop. So `<>(P /\ <>Q)` and `Spec => P` were refused.
`[](P => []Q)` was decided only after the whole search, which never ends in an unbounded model. Fairness that no behaviour
satisfies proved everything. And each `WF` cost an `ENABLED` per state and a step predicate per edge, which also kept the
specification off sets: `wave-liveness` took 32 s.

## Nested formulas

- **A product with a tableau**, as in TLC. It multiplies the graph, and on sets it needs a new field in the plan. Not built.
- **A monitor in the state, and a second search for the count.** It finds every violating prefix in an unbounded model, but
  doubles the search of each such specification that holds. Not built.
- **Stages.** Chosen. Without a next-time operator, `[]F` can only become true and `<>F` only false. So a match is a sequence of
  tests, repetitions and single steps, and each is one backward closure on the existing graph, in both spaces.

The price is the number of patterns: a conjunction interleaves the stages of its operands. The first version exceeded the limit
of 4,096 on a random formula of depth 4. It wrote `<>[]F` as stages too, and kept steps that both require and forbid a predicate.
Writing `<>[]` and `[]<>` as conditions on the loop alone did not remove the last such formulas, so the test tolerates 10 in
3,000. `WF` and `SF` in a premise would double the count each; they are merged into one obligation.

Three tests cover this: formulas against their patterns on random lassos, random stages against the reference's
components, and a table of TLC's verdicts. In a separate comparison with TLC on 80 random specifications with 8 properties each,
209 verified properties and a sample of the 389 violations agreed; TLC refused the rest or timed out. The flat space and sets gave equal
counts and schedules for 1,072 more.

## Finite prefixes

A pattern without `[]` needs no loop if every path can be continued fairly. That holds if each fair action consists of rules.
TLC misses such a violation when a constraint cuts off every fair continuation; we report it. A breadth-first search of at most
262,144 steps runs before the engine, which then stops at that depth. The bound counts steps, not time, so the result is
reproducible. A deeper violation is found by the liveness check, and so only in a finite model.

## Unsatisfiable fairness

A last query looks for any fair behaviour. Fairness of rules needs none, since every bottom component is fair, so Murphi never
pays for it. Without one the input is invalid. One row of the corpus has none only because of its `CONSTRAINT`. That is a bound like
`--max-depth`, so the property is listed as not checked.

## Fairness as rules

A fair action is split like `Next`, and its parts are matched with the rules by a serialization of their code. If all match and
the subscript has every variable, the edges tell where it is enabled and taken. `<<A>>_v` fails in TLC when `v` changes its kind,
so the matched rules compare `v'` with `v`. Wall seconds on one thread of a loaded machine, one run each:

| Version | `wave-liveness` | Its safety run |
|---|--:|--:|
| Predicates | 32.5 | |
| Rules, and the new graph | 7.0 | 3.6 |
| The same on learned sets | 1.6 | 1.0 |

An action that adds a conjunct to a rule, or fixes a parameter that ranges over a variable, still needs predicates and the flat space.
Transition tables made step predicates slower (`AllocatorImplementation`: 1.3 s to over 5 s), because pairs of states rarely recur.
I guessed that batches would help, and they did not (5.1 s). Step predicates now use the decision trees directly.
