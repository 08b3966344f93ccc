# A `VIEW` that hides only unread variables

## The problem

A view that hides a history variable or a step counter kept a search flat, with origins, required walks and an assumption. The hidden variable usually has unboundedly many values, so `--view off` is no way out.

## Options

| Option | Outcome |
|---|---|
| Existential abstraction of the hidden fields on sets | Not built. A history has no closed layout |
| Remove the variables | Not built. Every state, trace and comparison with the interpreter would need a conversion |
| **Keep them at one initial value, in both spaces** | Chosen. `v' = e` becomes `v' = v`. Encoding a state overwrites the hidden values, so the interpreter follows a counterexample in the original specification, and shows their real values |

## Soundness

The [analysis of hidden reads](hidden-errors.md) shows that only their own assignments read the hidden variables, and that whether such an assignment fails does not depend on their values. So states with equal
views are bisimilar, including their failures, and the frozen state is one of them: each frozen value has the inferred type of its variable. An `e` that may fail on visible values is still evaluated, and then discarded.

A type invariant usually covers the hidden variables too. Its conjunct `v \in S` is no read if the inferred type of `v` lies within `S`, by the forms `Nat`, `Seq`, `SUBSET`, products, and sets of records and functions.

Two more cases were designed and not built: `[][A]_vars` with a hidden variable in `vars`, and an increment without a static bound. Both could be checked in a stronger form, with a second search if the interpreter does not confirm a failure. The walks and the
bounded search would each need that fallback too.

The view stays in these cases, each of which would differ:

- An item is no variable. It can fail, and is part of the digest.
- A message or an initial property reads a hidden variable.
- `--deadlock stuttering` is given. A step that changes only a hidden variable would stutter.
- The `SYMMETRY` changes the first initial value. The frozen states would not be closed under it.

Liveness under a view is still refused: a subscript that has a hidden variable makes other steps fair. The digest omits the frozen variables, so it is that of the search of views.

## Tests

`random_spaces::a_dropped_view_gives_the_result_of_a_search_of_views` compares both spaces with a search that keeps the view. Of 60 specifications, 14 are verified on sets, 31 have a
violation in both spaces, and 13 name a hidden read. Every state of these small searches is also compared with the interpreter on the original specification.
Two planted bugs failed the test: an omitted evaluation of a value that may fail, and hidden operands that never count as reads.
