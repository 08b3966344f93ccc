# Factored trees

## Problem

`Notebook_large` took 19.5 s, of which 3.8 s are needed once its trees are known. One handler caused 36,750 of 44,000 evaluations: its six assignments read different
variables, and one path read them all. A profile showed that evaluation itself was 2% of the time. The cost of a large tree is elsewhere: every missing path
needs a new version, and a closure under an incomplete version has an irregular diagram. Another 25% went into traversals of trees that were already known.

Times are processor seconds of a development build on one thread of a loaded machine, from single runs under one fixed, sifted plan.

## One subtree per assignment

At `x' = e`, a learner evaluates `e` in a nested tree whose leaves are the writes to `x`. A function or record constructor forks there, with one branch per item. The action
continues in a sibling, which has not read what `e` reads. An assignment that needs no new read stays inline.

| Option | Why not |
|---|---|
| Evaluate all assignments at the end of the step | A false guard after a failing assignment would hide its error. |
| Disable factoring for a rule once a nested tree fails | Speculation overflows counters all the time. |
| Let later conjuncts read `x'` from the successor's slots | They would no longer know which items are unchanged. |
| One alternative per combination of the nested leaves | Terms do not see that "accepted" in one tree excludes "rejected" in another, so dead alternatives multiply. |

The translation gives each written field one term, which is the old code where a leaf does not write it. Whether a write depends only on its own old code is now
derived bottom-up with the other terms, which replaced a second pass over each tree. It also drops a write such as `f[d] + 0`.

| `Notebook_large` | Evaluations | Cells | Rules | Terms | Search, with learning |
|---|--:|--:|--:|--:|--:|
| Inline | 40,012 | 3.4M | 542 | 251,000 | 10.4 |
| Factored | 15,338 | 1.1M | 300 | 135,000 | 6.6 |
| Trees known | | | | | 1.5 |

## Soundness

If the nested tree succeeds in a state, `e` has a value there that fits the layout, and the leaves reached are its encoding: the items of a constructor write disjoint fields.
Inline evaluation would then have gone on with that value and, at the end of the step, made the same writes. A later read of `x'` evaluates `e` again on its own path, with
the registers and variables of the assignment, so it gets that value. If the nested tree fails in any way, the state takes a *fallback* subtree that evaluates `e` inline, as before.
So every failure has its old kind and order, and an overflow counts only if the step completes. A step needs every nested tree on its path to be known, so a version has no step that the model lacks.

`tests/differential/assignments.rs` compares 1,000 random specifications with the interpreter in every state. The trees of 831 have a factored assignment, those of 572 a fork
of items, and those of 568 a fallback. A planted fault that continues after a failed nested tree is caught within the first 60.

## Witnesses

Each batch of 64 witnesses ran all 150 trees, and then explored until 512 states in a row taught nothing. Now a witness runs only the 8 trees of the group that selected it, and
is learned only if one of them is still unknown. A group is drawn until 256 in a row are known, and a version explores once. Traversals fell from 50M to 5M, both without a key.

| Change to the factored row | Versions | Seconds |
|---|--:|--:|
| None | 83 | 6.6 |
| No exploration beyond 20,000 traversals | 89 | 5.8 |
| 2,000 quiet witnesses | 63 | 7.1 |
| 4,000 quiet explored states | 43 | 9.3 |
| Speculation on message payloads | 69 | 6.5, and 1.3 more before the first version |
| No key | 24 | 9.9 |

Wrong guess: fewer versions are not faster. The time goes into the few closures that grow most, at 19M and 24M of 107M units without a key, and the tail of small versions is cheap.
Exploration stays for long counters, where it saves a version per value.

## Left

The subtrees under different messages were separate, although `outbox'` depends only on a message's token, until [they were shared](shared-subtrees.md).
