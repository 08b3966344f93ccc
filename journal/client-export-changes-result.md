# client-export-changes-result

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** Rumur gave another verdict or count for an exported model, or refused it.
- **Cause:** The guard of a loop copied its bounds, and kept half of a pair of parentheses. A `terminal` becomes a guard,
  which may not fail.
- **Fix:** Aliases evaluate the bounds of a `for` once if they have a call, and replaced bounds are not rewritten again.
  Quantifiers within a bound get their own guards, up to three levels deep.
  A quantifier whose bound writes a variable passes its bounds through variables that are undefined in every state.
  The guard of a `terminal` first tests its operands, indexes and divisors. Rumur takes `&` and `|` for logical operators after
  an operand of a named type, so that gets `+ 0`. The semicolon of a removed `leadsto` may follow a comment.
- **Not fixed:** A `terminal` that fails within a function or an enclosing alias, or in a quantifier before a value that decides, stays an
  error in Rumur. That needs a checked copy of each function. Rumur also refuses a chained `? :` in a type or a local constant, and aborts
  on `ruleset i := a to b`.
- **Test:** `result_details::exported_*`, `rumur::rumur_agrees_on_exported_models`, and `known_issue_exported_*` as an expected failure.
- **Cost:** None.
