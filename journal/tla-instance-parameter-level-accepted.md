# tla-instance-parameter-level-accepted

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `G(x)!Op` with a variable `x` and `G(n) == INSTANCE Gate WITH Limit <- n` is checked by substitution. TLC reports a level error, because
  `Limit` is a constant of a module with variables.
- **Cause:** `level_rules.rs` infers no maximum level for a parameter.
- **Not fixed:** The maximum would have to propagate through every operator that passes the argument on; that was not attempted.
- **Test:** `tla_conformance`, `instance_levels.txt`, an expected failure.
