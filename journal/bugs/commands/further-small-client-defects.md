# Further small client defects

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** Rumur refused the export of a rule without a guard and without `begin`.
- **Cause:** It takes the first statement for a guard, and the export added `begin` only after declarations.
- **Fix:** It adds `begin` to such a rule too.
- **Test:** `result_details::exported_rule_without_a_guard_has_begin` and `rumur::rumur_agrees_on_exported_models`.
- **Cost:** None.
- **Not changed:** After a usage error, `suite` keeps its earlier JUnit file: it exits with 2 and has no valid path to remove. A signal ends `validate` at once,
  with the signal's status. Neither can pass for success, and the manual promises nothing else.
