# Value trees

## Problem

Six commit specifications were written as an engineer would, each with over 1e10 states, and run with default options. One stayed below 1e6 states for 40 s in one configuration, and returned to the flat space.
It has a `SYMMETRY`, records that name a document, and a refinement with `accepted <- UNION {doc[d].updates : d \in Doc}`. That union reads 16 flags in 625 combinations, and has 16 values.
Every path of every rule read it twice, and so did a guard and an invariant. [Factoring](factored-trees.md) covers only assignments, and nested conditions only quantifiers.

## Options

| Option | Outcome |
|---|---|
| Join the paths after a subexpression by its value, so that a tree becomes a graph | Not built. The export, the speculation and the gaps all follow paths, and would take exponential time on it. |
| An action property as a tree of its own over both states, into which each rule's writes are substituted | Not built. A mapping such as `[d \in Docs \|-> store[d].version]` would be read whole, where a rule now compares one item. |
| **A nested tree whose leaves are values** | Chosen, with the three parts below. |

- A comprehension, `CHOOSE`, `UNION`, `Cardinality`, fold or recursive call that reads several fields gets a *value tree*. The path continues by the value. Paths with equal arguments [share](shared-subtrees.md) it.
- A comprehension is a *fold* over the elements, flags or cells of its set, with a value tree for each prefix. Its paths then add over the operands, times the values of the accumulator.
- A primed variable is an argument too, as its lazy value: "`doc` with `u1` added under `d2`". So all steps with equal writes share the tree of an action property, also across rules. A property that primes over two thirds of
  the variables is not shared, since its arguments would multiply the reads of all assignments.

`rows' = {[r EXCEPT !.sent = FALSE] : r \in rows}` has as many values as inputs, so no value tree helps. It gets one branch per cell instead.

| Evaluations until 25 s or the end, one run each | Before | After |
|---|--:|--:|
| That specification, its eight largest formulas | 138,000, and rising | 5,040 in 40 s |
| Without the refinement: the image of the rows; an invariant over the union; a guard over it | 35,069; 16,444; 10,467 | 111; 774; 399, with the refinement |
| Leases per document under a refinement, likewise | 22,600, in 43 versions | 5,900, in 26 |
| A PlusCal outbox: its commit; an invariant over a `UNION` | 7,286; 3,073 | 396; 371 |
| `Notebook_large`, its commit handler | 1,835 | 1,741 and 1,827 |

The first specification has 172,056,963,968 orbits. Its time is now that of its diagrams: see [the plans](plan-tuning.md#keys-of-learned-models).

## Soundness

A value tree is evaluated in a branch of its own, whose reads and cached definitions end with it. So the rest of the path depends only on the value. Any failure in it, and a lazy result, leads to a *fallback*
that evaluates the original expression inline, so each failure has its old kind and order.

A fold that succeeds has evaluated the body on exactly the elements of the set, without a failure, and has checked the comparability of the same final set. It skips an operand only if a filter is false, without a read, for each element that the
operand can hold. So the comprehension has that value. The elements of a `UNION` that are pairwise comparable make its sets comparable too.

The key of a shared tree has a prefix-free encoding of each lazy argument, made of values and parts of the state, which mean the same on every path. Other lazy values are not shared. An action property is shared within a nested condition,
whose exits are exported whether or not the rule has failed.

The image of a cell is written only to that cell. If the cell has no code for it, the assignment fails, and takes its fallback.

A term for a value is arbitrary where its tree is unknown or fails, and is read only elsewhere. Two branchings on one exported tree have one outcome, so the gaps omit the other combinations, as they do for a field that is read twice.

`tests/differential/aggregates.rs` compares the evaluator with the interpreter, and the learned rules with the evaluator, in up to 2,000 states of each of 400 random specifications. Of those, 356 have learned rules, 352 share a tree with primed
arguments, 217 skip an operand, 146 have a failing fold, and 80 map cells. The first 24 catch a planted fault in each of the four.

## What did not help

Times of equal runs differ twofold, so only large effects could show.

| Change | Result |
|---|---|
| Speculation in models whose cells have several keys, with or without their payloads | 67 to 90 versions on `Notebook_large`, against 51 to 78 |
| Groups of 1, 3 or 32 trees in the test for unknown states, instead of 8 | No less work in total |
| A memo of substitutions with up to 2^19 entries instead of 2^15 | Their work fell from about 11M to 6M of 35M units on `Notebook_large`, but a run with hints was not faster |
| A dispatch that skips the actions of lower layers by a bit set | `outbox.m` under one plan had more samples in it, not fewer |
