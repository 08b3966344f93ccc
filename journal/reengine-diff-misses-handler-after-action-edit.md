# reengine-diff-misses-handler-after-action-edit

- **Found by:** An independent, model-run test of `diff`.
- **Symptom:** A handler that no longer fires is omitted if its action was edited too.
- **Cause:** Since d261443, `diff` skips the handlers of an edited action, whose firings it had invented.
- **Fix:** None was tried.
- **Test:** None.
