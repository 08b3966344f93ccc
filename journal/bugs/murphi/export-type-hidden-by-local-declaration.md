# Export type hidden by local declaration

- **Found by:** An independent, model-run test of the fixes to `export`.
- **Symptom:** Rumur refuses the export if a function's local `type` or `const` has the name of the `enum` or `scalarset` of an operand before a call that writes.
- **Cause:** Since 258e6a5 that operand is stored in a variable, whose declaration names its type. `may_be_hidden` considers only variables.
- **Fix:** None was tried. That commit stays, because it removes a false error of Rumur for more common models.
- **Test:** `result_details::known_issue_exported_terminal_may_hide_the_type_of_an_operand`.
