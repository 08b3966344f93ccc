# Walk confirmation has no budget

- **Found by:** An independent, model-run test of the fix of [cut-of-walk-has-no-budget](cut-of-walk-has-no-budget.md).
- **Symptom:** Under a `VIEW`, a search of 0.2 s had no verdict after 100 s. Before [its walks bound the verdict](hidden-violation-ends-verified.md), it was "verified",
  although a hidden state violates its invariant.
- **Cause:** To name a TLA+ step, the interpreter fired the actions in source order until one had its successor. So it evaluated a guard with 1.44 million
  bindings in most states of the walk, which itself had rarely tried that action.
- **Fix:** For a walk, the action of the rule that it fired is tried first. The case takes 0.9 s. A search keeps the source order, because its rules may depend on the layout.
- **Rejected:** A work limit would discard the finding, and so give "verified" for a violation that a walk has reached.
- **Open:** If the guard is in an unnamed disjunct or another instance of the step's own action, the interpreter still evaluates it. A schedule must tell a step from the others of its action.
- **Test:** `view_walks::a_walk_beside_an_expensive_guard_is_confirmed_quickly`, and `known_issue_a_walk_beside_an_expensive_guard_of_its_own_action_is_confirmed_quickly`.
- **Cost:** If two actions have the same step, the schedule of a walk can name the later one.
