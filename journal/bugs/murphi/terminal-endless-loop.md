# Terminal endless loop

- **Found by:** An independent, model-run test of the Murphi checks.
- **Symptom:** An endless loop in a `terminal` gave exit code 4.
- **Cause:** The limit made the condition false, and the replay of the resulting deadlock was undecided.
- **Fix:** A deadlock whose terminal reaches a limit is an invalid model, as for any other evaluation.
- **Test:** `terminals::an_evaluation_limit_in_a_terminal_is_an_invalid_model`.
- **Cost:** None.
