# An operator of a very large specification did not assign its variable

Suspected by an independent, model-run reading of `is_call_preferred`.

**Symptom.** After 100,000 compiled expressions, `UNCHANGED Wrap(y)` gave exit code 4 if `Wrap` is large.

**Cause.** The operator was called instead of inlined, and a call has a value but denotes no variable. To find every such difference, a
temporary build preferred a call for every operator with parameters, and ran the recorded answers of TLC and the random
specifications. Other arguments are passed by name if their evaluation fails, and gave no difference.

**Fix.** An operator that expands to a variable, or to a tuple with one, is always inlined.

**Test.** `regressions::an_operator_of_a_large_specification_assigns_the_variable_that_it_denotes`.

**Cost.** None measured.
