# Suite ignores deadline and sigterm

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `suite` ignored `--deadline` and SIGTERM while it evaluated constants.
- **Cause:** It validated models without a stop flag or a memory limit.
- **Fix:** It shares `validate_input` with `check`, and reads the files of a sweep once.
- **Test:** `suite_failures::deadline_ends_the_evaluation_of_constants`.
- **Cost:** None.
