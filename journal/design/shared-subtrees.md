# Shared subtrees

## Problem

A first run of `Notebook_large` took 11 to 16 s on one thread. Timers around each phase gave this, in processor seconds of a development build on a loaded machine:

| Flat start | Overflow search | First version | First plan | Searches that a tuning replaced, and the tunings | Last search | Final statistics |
|--:|--:|--:|--:|--:|--:|--:|
| 0.9 | 0.6 | 0.4 | 0.9 | 5.4 | 6.8 | 0.8 |

Under one good plan, learning still tripled the search: saturation 3.3, exploration 1.8, the test for unknown states 1.7, export and translation 1.6, witnesses 0.9.
Charging each substitution and each image to its rule then showed one cause. The handler of commits had 13,900 of 21,000 evaluations and 85% of the work on sets. It appends `n` rows to the outbox, and each of
240 messages had its own subtrees for that. Each knew other paths, so no two were equal terms, and the lowest layers were traversed once per message instead of once per `n` and token.

## Options

| Option | Result |
|---|---|
| Terms that are arbitrary on unknown paths, for images | Saturation 2.3 s against 2.1 to 2.5 with complete trees. The writes differ too, not only the guards. Kept only [for counting](#counting). |
| A bound on a cardinality as one filter of the images, instead of a conjunct of each rule | 1.66 s against 1.51. Wrong guess: the sums looked like the bulk of the substitutions. |
| Remembering the last exact set of each core across versions, and not testing its subsets | The test for unknown states took 0.9 s with and without. |
| One test for unknown states per version instead of two | No change: the second fills the memos for the next closure. |
| Speculation on message payloads | 70 versions against 73. |
| Pin the environment of the expression, and poison the rest | Not built. The evaluator looks into definitions and catches errors, so a poisoned value could change a result silently. |
| **Lambda lifting** | Chosen. |

An item of an assignment becomes a closed body and its *arguments*: the bound variables, their items such as `m.token`, and the `LET` definitions and operator arguments that depend on them.
The path evaluates the arguments, and ends in the one subtree for that body and those values.

| `Notebook_large` under one plan, one run each | Evaluations of the handler | Versions | Processor seconds | With hints |
|---|--:|--:|--:|--:|
| Separate subtrees | 13,863 | 73 | 8.3 | 4.1 |
| Shared | 1,836 | 44 | 5.4 | 3.3 |

`Batch_large` needed 18 versions instead of 39. With three epochs, two edits and four messages, Notebook had not finished its first closure in 60 s, and now verified 2.8e9 states in 33 s.

A shared subtree that grows changes all its parents, although no new state passed through most of them. Each exported cell therefore has a Bloom filter of the shared subtrees below it.

## Soundness

The body has no free local but its arguments, no prime [but its arguments](value-trees.md), and no call that can read the registers of its caller. It is evaluated as if the path had read nothing, and what it reads is unread again afterwards.
So its subtree is a function of the key and the state, and the rest of the path does not depend on whether it was evaluated or found.

An argument is a value, an unread part of the state, or a function or set that is composed of those. The evaluator treats symbolic sets and pointwise functions by their form, so those stay in the body. Replacing any other subexpression by its value keeps a successful result.
An argument may be unneeded, so it is a speculation: it has a budget, and reveals no mistake. If it has an evaluation error or another lazy form, the item gets a subtree of its own. Any failure of
the body leads to the fallback of [its assignment](factored-trees.md), which evaluates the original expression.

`tests/differential/shared_trees.rs` compares 1,000 random specifications with the interpreter in every state, and the learned rules of 657 of them with the evaluator. Of the first 40, a key without its last argument makes
19 differ, and a body that inherits the reads of its first path 7. Both faults show only where two paths share a subtree.

## Successors that cannot be unknown

Each step that may exceed a bound had a term for "the bound or an invariant is unknown on the successor". Two cases are now omitted. An invariant that reads no written field has the outcome that it has on the source, which is tested anyway.
And a count is known after a step if the tree has a leaf for every count up to the greatest allowed one plus the step's growth. The test for unknown states fell from 0.44 to 0.37 s under a good plan, and on
`Notebook_three_documents` under a bad one from 3.1 to 1.9.

`tests/differential/bounds.rs` compares the learned rules of 200 random specifications with a bound, without exploration. A fault planted by hand that ignores the growth fails the first of them.

## Counting

The final statistics counted the states in the guard of each alternative, which tells the known paths from all others. They now use a second translation without writes, in which unknown paths are arbitrary.
A handler's condition is then just that its message exists. The statistics of `Notebook_large` fell from 0.7 s to 0.03, and the second translation costs 0.1 s in all versions.

That is sound because a set is counted only after the version was found exact on it, so no state takes an unknown path, and the number of steps does not depend on their writes. If a rule fails in the set, the old guards are used.
Every differential test compares these counts level by level. A fault planted by hand, which treated the last of three or more known cases as arbitrary, failed 38 or more of 1,410 random specifications.
