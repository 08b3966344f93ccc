# lasttla3-walk-confirmation-has-no-budget

- **Found by:** An independent, model-run test of the fix of [reengine3-cut-of-walk-has-no-budget](reengine3-cut-of-walk-has-no-budget.md).
- **Symptom:** Under a `VIEW`, a search of 0.2 s had no verdict after 100 s. Before [its walks bound the verdict](known-hidden-violation-ends-verified.md), it was "verified",
  although a hidden state violates its invariant. This is open.
- **Cause:** By a profile, the time goes to the interpreter. It probably evaluates a guard with 1.44 million bindings in each state of the walk that it replays,
  which the walk itself had rarely tried.
- **Fix:** None was tried. A work limit would discard the finding, and so give "verified" for a violation that a walk has reached. The replay would instead have to evaluate
  only the action that each step took.
- **Test:** `view_walks::known_issue_a_walk_beside_an_expensive_guard_is_confirmed_quickly`.
