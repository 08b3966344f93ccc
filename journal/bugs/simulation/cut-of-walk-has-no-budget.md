# Cut of walk has no budget

- **Found by:** An independent, model-run test of the fix of [pause-changes-verdict-of-walks](pause-changes-verdict-of-walks.md).
- **Symptom:** With an expensive guard in a hidden state, a check missed its deadline or ran out of memory, although a walk had found a violation.
- **Cause:** Before the announcement, and in shrinking, every rule was evaluated along the path without a budget.
- **Fix:** The path is replayed first. Shrinking has a budget per evaluation, and ends with its shortest path so far if one exceeds it.
- **Test:** `view_walks::an_expensive_guard_on_its_path_does_not_hide_a_violation`.
- **Cost:** The schedule of such a specification can be longer.
