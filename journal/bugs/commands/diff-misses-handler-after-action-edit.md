# Diff misses handler after action edit

- **Found by:** An independent, model-run test of `diff`.
- **Symptom:** A handler that no longer fires is omitted if its action was edited too.
- **Cause:** Since d261443, `diff` skips the handlers of an edited action, whose firings it had invented.
- **Fix:** A result lists its `handlers_fired`. A handler is also matched with the rule that it is without its action's guard.
- **Limit:** A result of an earlier version does not tell whether a handler of an edited action has fired.
- **Test:** `diff::a_handler_that_no_longer_fires_is_listed_after_an_edit_of_its_action`.
- **Cost:** One more field in a TLA+ result.
