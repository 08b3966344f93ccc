# relang-nested-instance-call-false-verified

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** "Verified" where TLC has a violation, if a call of an instance becomes its own argument through a higher-order `LET` operator or an override.
- **Cause:** The instance's `ENABLED` captures the variables of the argument. A `LET` was expanded only if its own body could capture, and
  overrides apply after the instances are separated.
- **Fix:** A `LET` operator is also expanded if one of its operator arguments can capture, as a top-level operator is.
- **Not fixed:** The four cases with an override. [Treating an overridden argument as unknown](fixtla-overridden-argument-false-verified.md) covers
  only direct calls. The separation would have to follow the overrides; that was not attempted.
- **Test:** `tla_conformance`, the cases `let higher order` and `let apply` of `instances.txt`, and `overridden_instances.txt` as an expected failure.
- **Cost:** None.
