# Caveats and contradictions in the documents: the languages and reductions

An independent, model-run review of the documents listed these.

| Item | Outcome |
|---|---|
| Caveat 4: `assume` statements are not among the assumptions | Fixed: each is listed by its line. Test: `result_details::assume_statements_*`. |
| Caveat 6: no other checker has confirmed the largest counts | No bug, but a limit of the evidence, which the [measurements](measurements-before-version-0-4.md#murphi) state. With `UPDATE_COUNT=4`, one process, two documents and no edit, crash or timeout, Rumur also counts 747,202 states. With a crash and a timeout (34.6 million states), it had not finished after 500 s. |
| Caveat 18: the default bounds of the outbox model | A limit of bounded checking, which each verdict states. With `CRASH_LIMIT=2 TIMEOUT_LIMIT=2 UPDATE_COUNT=1`, where two holders can coincide with a commit timeout, the model is verified with 81,066,380 states. |
| Caveat 19: the default reduction removes no states | Unchanged: it affects only speed. |
| Contradiction 4: `--space sets` and the counterexample with `SYMMETRY` off | Fixed: [-select-different-schedules](../bugs/engine/spaces-select-different-schedules.md). |
| Contradiction 12: Rumur's verdict and transitions | The page now names the exceptions beside the promise. |
| Contradiction 15: the default of `--symmetry` | Both pages already agree. |
| Contradiction 16: the sum of the orbit sizes saturates | Both pages are right, about different counts. The ledger counts orbits, and its overflow ends a run. The sum is only reported, with its documented limit, and no verdict depends on it. |
| Contradiction 17: encodings and the end of a comment | The language page now says what the product does. |
