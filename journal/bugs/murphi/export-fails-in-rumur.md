# Export fails in Rumur

- **Found by:** independent, model-run tests of the clients and of the core.
- **Symptom:** Rumur reported an error for an exported `terminal` that fails within a function, in an enclosing alias, or in a quantifier before a value
  that decides. It refused `ruleset i := a to b`, a chained `? :` in a constant expression, a missing `begin`, `var x, y: enum { A }` and the constant -2^63.
- **Cause:** The guard tested only the operands of the condition, and the export rewrote only the code that the typed tree has.
- **Fix:** Each function that a `terminal` reaches gets a copy that returns whether it would succeed. An alias around only terminals moves into their rules,
  behind an `assume`. A quantifier records in a variable why it stopped. The refused forms are rewritten.
- **Comparison:** 2,693 random models with such functions, aliases and rulesets had the same verdict as their exports. Rumur ran 224 of them, with that verdict.
- **Follow-up:** [Calls that write within an expression](export-undefined-result.md).
- **Test:** `result_details::exported_*`, `rumur::an_exported_terminal_*` and `rumur::rumur_agrees_on_exported_models`.
- **Cost:** Rumur evaluates such a function once more per level of calls around it. A model whose `terminal` has a quantifier gains a variable that is always undefined.
