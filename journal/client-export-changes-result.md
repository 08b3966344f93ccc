# client-export-changes-result

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** Rumur gave another verdict or count for an exported model, or refused it.
- **Cause:** The guard of a loop copied its bounds, and kept half of a pair of parentheses. A `terminal` becomes a guard,
  which may not fail.
- **Fix:** Aliases evaluate the bounds of a `for` once if they have a call, and replaced bounds are not rewritten again.
  Quantifiers within a bound get their own guards, up to three levels deep.
- **Not fixed:** Rumur cannot catch a failure, so a failing `terminal` stays an error there. An expression has no aliases, so
  a `forall` or `exists` whose bound writes a variable gets no guard. Rumur reports an error if its interval is empty.
- **Test:** `result_details::exported_loop_*` and `exported_quantifier_*`, and `known_issue_exported_*` as expected failures.
- **Cost:** None.
