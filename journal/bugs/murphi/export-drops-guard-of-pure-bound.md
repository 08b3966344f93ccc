# Export drops guard of pure bound

- **Found by:** an independent, model-run test of earlier fixes.
- **Symptom:** Rumur reported an error for an exported empty `forall` whose bound calls a function without side effects.
- **Cause:** Each write through an alias or a `var` parameter counted as a side effect, which omits the guard.
- **Fix:** The export resolves aliases and arguments to their variables, and ignores a function's own local variables.
- **Test:** `result_details::exported_quantifier_whose_bound_writes_only_local_variables_is_guarded`
- **Cost:** None.
