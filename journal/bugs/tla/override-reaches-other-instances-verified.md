# Override reaches other instances: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" where TLC finds a violation: `Capacity <- [Producer] Three` and `Capacity = 3` also changed unrelated instances.
- **Cause:** An override selected every definition with the same source span. Instances got their own copy only of modules with parameters, and only
  if no entry named a module.
- **Fix:** Each copy of a definition records the `INSTANCE` statements that made it. An entry without a module selects one such path, and an entry
  with a module also the paths that extend it. Named, local and nested instances get copies, and entries have TLC's precedence.
- **Test:** `tla_conformance`, with the recorded answers in `overrides.txt`.
- **Cost:** A configuration that relied on `Nat <- Small` reaching a `LOCAL INSTANCE Naturals` needs `Nat <- [Naturals] Small`, as in TLC.
