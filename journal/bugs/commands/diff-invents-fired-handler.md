# Diff invents fired handler

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `diff` listed a handler as fired after it was removed from its action.
- **Cause:** A handler that a result does not list as never fired counted as fired.
- **Fix:** Its action must have the same text in both runs.
- **Test:** `diff::a_handler_that_no_longer_fires_is_listed`.
- **Cost:** The handlers of an edited action are not compared.
