# Nested instance call false verified

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** "Verified" where TLC has a violation, if a call of an instance becomes its own argument through a higher-order `LET` operator or an override.
- **Cause:** The instance's `ENABLED` captures the variables of the argument. Instances were separated during resolution, before the overrides
  and before the body of a `RECURSIVE` operator was known, so three earlier fixes each covered one more form.
- **Fix:** One pass over the finished definitions, from the checked formulas downwards. A call that enters an instance gets new instance numbers if
  an argument may hold a variable of a foreign instance, or if the callee reaches its own instance through an outside definition. Operators around
  such a call are cloned per call, and operator arguments and `LET` operators are inlined.
- **Also fixed:** Exit code 4 if an inlined `LET` operator used an earlier definition of its `LET`. An action whose primes vanish, as under
  `count <- 0`, escaped the documented refusal of `ENABLED` of a parameter of a recursive operator, and gave a wrong result or exit code 4.
- **Comparison:** Random specifications had nested instances, substitutions by constants and variables, overrides with and without a module,
  `LET` operators, operator arguments and `ENABLED`, with 25 formulas each. The reference was a separate evaluator in which each call of an instance has its
  own variables. The old code differed from it on 70 of 1,915 specifications, and the new code on none of 7,805. TLC evaluated 4,875 of the formulas,
  and differed from the reference on 660. A model of the documented difference for arguments and `LET` definitions within an instance gave TLC's value for all of those.
- **Failed attempt:** The first version ignored an outside definition that has only an `ENABLED` of the instance, and none of its variables. It differed on 8 of 3,217.
- **Test:** `tla_conformance`, with TLC's answers in `instances.txt`, `overridden_instances.txt` and `generated_instances.txt`.
- **Cost:** An operator that may pass such a variable to an `ENABLED` is cloned, within the limit of 200,000 definitions. Cloning it
  for each call refused 18 levels of operators that each call the next twice, so calls share a clone unless an argument may contain it.
