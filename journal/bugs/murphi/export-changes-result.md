# Export changes result

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** Rumur gave another verdict or count for an exported model, or refused it.
- **Cause:** The guard of a loop copied its bounds, and kept half of a pair of parentheses. A `terminal` becomes a guard,
  which may not fail.
- **Fix:** Aliases evaluate the bounds of a `for` once if they have a call, and replaced bounds are not rewritten again.
  Quantifiers within a bound get their own guards, up to three levels deep.
  A quantifier whose bound writes a variable passes its bounds through variables that are undefined in every state.
  The guard of a `terminal` first tests its operands, indexes and divisors. Rumur takes `&` and `|` for logical operators after
  an operand of a named type, so that gets `+ 0`. The semicolon of a removed `leadsto` may follow a comment.
- **Follow-up:** [export-fails-in-rumur](export-fails-in-rumur.md).
- **Test:** `result_details::exported_*` and `rumur::rumur_agrees_on_exported_models`.
- **Cost:** None.
