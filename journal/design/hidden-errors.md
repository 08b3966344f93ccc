# Evaluation errors that a reduction hides

A model too large for the [bounded search](doubts.md) exited with 0 although the search without its `SYMMETRY` or `VIEW` has an evaluation error.

## Quantifiers under a symmetry

`\E p \in P : 1 \div x[p] = 1` stops at its first witness, and another state of the orbit has the elements in another order. If no element fails in the
representative, none fails in an image, in any order. So a watched quantifier over a set with a moved element evaluates all of them. If only that fails, the
result is that of TLC's order, with the doubt `symmetry`. This covers expressions, guards, constraints, `ENABLED`, and `\A` around primes. In a tree, each
element is a branch of one nested condition, so paths do not multiply.

| Option | Result |
|---|---|
| A static proof that the body cannot fail | It needs the types of all variables. Without them, every application may fail |
| All elements only where a tree memoizes them | The doubt would depend on caches |
| **Watch every quantifier** | Chosen. No public row that ran got a new doubt, but it costs 3% to 90% |
| Watch those with `Assert`, `Head`, `Tail`, a variable divisor or a `CASE` without `OTHER` | Built, in the commit "Watch only the quantifiers that have a partial operator", and reverted. It is free, but hides a failing application, which is the most common evaluation error. Types for a static proof would win the time back. |

User seconds with every quantifier watched, on one thread of a loaded machine, development build, three alternating runs:

| Specification | Before | Every quantifier |
|---|--:|--:|
| `MCKVsnap`, safety | 1.90, 1.78, 1.90 | 3.55, 3.43, 3.69 |
| `MultiPaxos_MC_small` | 1.27, 1.34, 1.26 | 1.85, 1.90, 1.77 |
| `FastPaxos`, safety | 4.55, 5.23, 5.28 | 6.19, 6.03, 6.21 |
| Neon static, 21 levels | 3.68, 3.84, 3.74 | 3.89, 3.91, 3.79 |

With only those operators watched, in a second series:

| Specification | Before | After |
|---|--:|--:|
| `MCKVsnap`, safety | 1.84, 1.36, 1.43 | 1.23, 1.65, 1.71 |
| `MultiPaxos_MC_small` | 1.06, 1.13, 1.17 | 1.09, 1.10, 1.11 |
| `FastPaxos`, safety | 3.71, 4.20, 3.90 | 4.50, 4.86, 4.47 |
| Neon static, 21 levels | 3.20, 3.60, 3.18 | 3.38, 3.37, 3.19 |

The difference on `FastPaxos` is unexplained. It has no watched quantifier, and two profiles of each version had 4,577 and 5,518 samples before, and 5,095 and 5,011 after.

`MCKVsnap` searches all orders of its transactions for one serial execution, so its cost is the skipped elements themselves. A wrong guess: that the test for
a moved element was the cost. Making it only after a witness changed nothing measurable.

## The other operators that end early

Quantifiers were the third fix of this kind, so this one began with a list of every loop of the evaluator over values that a permutation reorders.
The first design had watched constructs that have a register, and so had missed all that have none.

| Operator | Ends at | Now |
|---|---|---|
| `\subseteq`, `\in SUBSET S` | The first element outside | Watched like a quantifier, unless all elements are untyped model values and the superset is a value |
| `f \in [S -> T]` | The first item outside | Tests the other items |
| `x' \in S` and `x' \subseteq S` under `ENABLED` or in a composition that is a condition | The first solution | Watched like a quantifier. No list had this one. |
| A fold by `/\`, `\/` or `\cap` | It evaluates less once its accumulator has changed | Applies the operator to the base and each item, as any item may be the first |
| A fold or recursion by `+` or `*` | It does not, but a partial result can overflow | A doubt if one exceeds 2^30, if much cancels, or if a factor is 0 |
| `=`, and the comparisons within every set operator | The first difference | Strict mode, below |
| A permutation that changes the type of a model value | | A doubt |

`BagUnion` is not watched. It was listed as a risk, because a negative count could cancel an overflow in one order. That was a wrong guess: each of its steps is a `(+)`,
which fails on every count below 1 of both operands, so such a count is an error in all orders, and positive counts overflow in all or in none. TLC adds negative counts there, and so
has a value where this fails. `BagCardinality` rejects them too, and `BagOfAll`, which accepts them, is a watched fold by `+`. A test has all three with a count of -1 in either order.

Comparisons are everywhere: in the store, in lazy values, in the queries of trees and in the assumptions of tables. All of those are already exact about *errors*,
and fall back to the plain comparison if one is possible. So a search runs in *strict mode*, in which the store fails if two values conflict at any position that
some order reaches first. A strict evaluation thus has TLC's value or fails. If one fails after such a conflict, the expander repeats the call on a new machine
in TLC's order. Another result is the doubt, and ends strict mode on that thread. A conflict in a speculation only disables a shortcut, so no doubt depends on a cache.

| Option for comparisons | Result |
|---|---|
| Evaluate every image of a state | Exact, but it costs what the symmetry saves |
| Infer types statically | Spurious doubts for most specifications that are not annotated |
| A flag that a comparison sets, without failing | Speculations and classified codes would set it, so the doubt would depend on caches |
| A fallback at each operator | More than a dozen sites, and each new lazy operator is another |
| **Strict mode, and one fallback in the expander** | Chosen. Only values whose first difference lies in a reorderable part pay. The doubt cannot name the operator's line. |

One construct turned a strict failure into a value: the `Attempt` of the invariants that a view appends to its key. A successor then got the key of a violating state, although its invariant holds in TLC's order,
and with `--allow symmetry` the result had 5 states for TLC's 4. Such keys now count like failures when the expander decides whether to repeat a call. Every other `Attempt` only selects a shortcut, or runs without symmetry.

A seeded test compares the strict operators of the store with those on all images of 20,000 random values.

## A doubt must not depend on caches

A filter over a set of flags tests absent elements, to read fewer flags. A `CHOOSE` with a tie only on such an element raised `symmetry`, if that evaluation
was recorded. A new asymmetry now ends a speculation, as a new modelling mistake does, and the evaluation is repeated without it. The search for a tie had a budget,
whose use depends on caches, and exceeding it was a doubt. It has none now: another state of the orbit asks for that evaluation. Too deep a recursion counts as a failure.

## Hidden assignments

This mechanism was fixed three times, so its design was reviewed.

| Design | What it missed |
|---|---|
| A list of partial operators | Applications, type errors, and a visible failure behind a hidden condition |
| A shape per hidden variable: integer, set, sequence, or fixed keys | Incomparable elements or keys, overflows, and messages. A shape said nothing about elements, bounds or visible variables, so those failures were exempted, or every history and counter would have been a doubt |
| **A type per variable, and no exemption** | Chosen |

The cause was the same each time: the analysis knew too little to prove the ordinary case, and assumed it. Now an abstract interpretation of `Init` and `Next`
(`crates/tla/src/inference`) gives every variable, visible or not, a union of integer bounds, atoms, sets, records, sequences and maps. Every `x' = e`, `x' \in S` and
`x' \subseteq S` counts as an assignment, and guards are ignored, so the types cover all reachable states of the specification without its view.

**Soundness.** An operator may fail on any operand unless it has a rule, and a rule names the types on which it cannot fail. A hidden operand outside them is the doubt. A hidden value
may skip only what cannot fail: a branch, the rest of a quantifier, the body of a function constructor, or the predicate of a set that is tested for membership. A recursion may read none.
By induction on the expression, an evaluation fails in both of two states with equal views, or in neither. Messages of `Print` and `Assert` are evaluated like any operand.

**Counters.** Without its view, a counter on a cycle always overflows, after 2^31 steps. So the proof needs a horizon. The depth of the search is no use: a view with depth 1 hides
`n + 40000`, which fails at step 53,688. The horizon is 2^24 steps instead, which admits an increment of up to 64 per step, also through other counters.

That horizon was an assumption: with a visible counter to 25 million, a hidden `n + 64` overflows in TLC, and the search with [frozen variables](frozen-variables.md) verified it. Three cases differ:

| Search | What holds |
|---|---|
| Of views | It evaluates the states that TLC does, with their hidden values, at any depth. |
| Frozen, in levels | TLC evaluates a state at its depth, so no counter exceeds the bound of the last level. From 2^24 levels on, the run starts again as a search of views. A doubt was the other option, but it answers nothing. |
| Frozen, on sets in closure order | It knows no depth. The verdict is still that of the specification: integers are unbounded in TLA+, no rule of the inference needs their width to show that an operator is defined, and nothing reads the counter. Only TLC's 32 bits can fail, as for any unused integer. |

Rejected for the last case: the number of states as a bound on the depth, since the searches that need sets have more than 2^31; a second search in levels, which costs many times the closure; and a bound
from the firings of saturation, which multiplies over the layers.

Ignoring guards costs precision. A visible `n` with `n < 3 /\ n' = n + 1` is a counter, so the hidden `total + n` is a spurious doubt, unless an invariant has a conjunct such as `n \in 0..3`. A state that violates it is not expanded, so it bounds every unprimed read. That was wrong for the state within `A \cdot B`, which an independent reading found, so a composition turns it off. So is an `EXCEPT` on a hidden function whose domain grows.
None of the 8 public configurations with a `VIEW` changed its verdict or its doubts.

The recursive sum had one unsound form: a function whose domain lacks the remainder after some choice. Its domain must now be a `SUBSET`. A prime on the chosen
element would also be unsound, but is refused anyway.

The random test of reductions has failing quantifiers and failing hidden assignments, and requires a doubt for each violation that they hide.
