# Diff misses dead handler

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `diff` omitted a TLA+ handler that no longer fires.
- **Cause:** It read `rule_coverage`, which has no handlers.
- **Fix:** A handler has fired if it is defined, its action has fired, and a finished search does not list it as never fired.
- **Test:** `diff::a_handler_that_no_longer_fires_is_listed`.
- **Cost:** A definition that becomes a handler without ever firing is listed too.
