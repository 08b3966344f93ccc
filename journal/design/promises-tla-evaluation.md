# The caveats on TLA+ evaluation

Each caveat of the manual was compared with the promise that "verified" is never wrong.

**1. The ledger cannot see a wrong successor.** That is a limit of any single evaluator, and no known defect. Small runs are
[compared completely](../bugs/tla/small-run-compared-by-sample.md) with the interpreter. The random specifications of `nesting.rs` reach the
tables, summaries, projections and learned sets. A test plants the faults of
[the nested filter](../bugs/tla/nested-filter-false-verified.md) and [the summary's key](../bugs/tla/summary-omits-enabled-variables.md) again, and
requires them to find both. Seeds 100,000 to 102,499 and 200,000 to 202,499 showed no difference. Seed 101,299 is refused after 64 layouts, because the
test goes on beyond a violated invariant, where nothing is sampled. Without that invariant, `check` has TLC's count.

**2. An unsound `VIEW` or `SYMMETRY` can hide a violation.** As in TLC, the declaration is the user's assumption, and the result lists
it. Proving it would need the search that it avoids. Unchanged.

**3. Some specifications pass on which TLC fails.** 45 expressions with `EXCEPT`, membership, partial functions, `[A]_v` and `ENABLED`
were run in both checkers. Ten are verified although TLC fails, and each of those is true in TLA+:

| Form | Reason |
|---|---|
| `[<<>> EXCEPT !.a = 0] = <<>>`, or with a model value as the key | `EXCEPT` keeps the domain. |
| `[a \|-> 0] \notin Nat \X Nat` | The domains differ. |
| `m \notin SUBSET {0}` | A model value differs from every set. |
| `0 \in UNION {Nat, {1}}` | TLC only fails to sort the members. |
| `x = 0 \/ 1 \div x = 1` under `ENABLED` | The disjunction is true whatever its second operand is. |
| `ENABLED <<TRUE>>_x` | An unassigned variable can change. |
| `[1 \div x = 1]_x` on a step that keeps `x` | It is a disjunction with `UNCHANGED x`. |

Likewise, `UNCHANGED C(y)!vars` and `Id(y)' = y` have [the meaning of their expansion](../bugs/tla/unchanged-operator-internal-error.md).
Two other differences hid errors, and are fixed: that of [disabled fair actions](../bugs/tla/disabled-fair-action-hides-type-error.md), and that of
[compositions](../bugs/tla/composition-keeps-unassigned-variable.md). Liveness ignores the behaviours that leave a constraint in TLC too, and
a proof has no effect on the states.
