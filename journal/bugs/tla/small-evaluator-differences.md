# Small evaluator differences

Found by an independent, model-run test of the fixes.

| Symptom | Cause | Fix |
|---|---|---|
| `\A j \in Nat, i \in {}` was verified, where TLC fails. | Compiled code skips the other sets if the last is empty. | It refuses one whose form is infinite. |
| `\A i \in {}, <<a, b>> \in {1}` was an error. | The interpreter matched the pattern before it saw the empty set. | An empty set ends the quantifier at once. |
| `DOMAIN f` recursed endlessly if a recursive function passes itself as `f`. | Compiled code evaluated the argument as a whole. | It evaluates the bounds. |

**Not fixed.** `[f EXCEPT ...]` of such an argument needs the whole function, and is refused as an endless recursion. That is the documented
limit of partial functions within a recursive call.

**Test.** `tla_conformance`, with the recorded answers in `quantifier_order.txt` and `differences.txt`.
The open case has `tla_search::known_issue_a_recursive_function_may_pass_itself_to_an_update`.

**Cost.** None.
