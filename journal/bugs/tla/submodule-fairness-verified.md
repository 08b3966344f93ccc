# Submodule fairness: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified": `WF` and `ENABLED` in a submodule of an instantiated module used the refinement mapping. So did those of a module without
  constants or variables.
- **Cause:** `ENABLED` ranged only over the variables of the instance with its own number, and a module without parameters had no number.
- **Fix:** `ENABLED` ranges over the variables of its instance and of all enclosing ones. A module that has or imports `ENABLED`, `WF` or `SF` is
  resolved once per instance. `\cdot` under such an `ENABLED` lost the variables between its steps, and is now refused.
- **Follow-up:** [instance-argument-loses-mapping](instance-argument-loses-mapping.md).
- **Rejected:** Following TLC for an action that is an argument or a `LET` definition. TLC applies the mapping to it, so with `count <- 0` it verifies
  `FairTo(Increment)` although it refutes the expansion `WF_count(Increment)`. The manual lists the difference.
- **Test:** `tla_conformance`, with the recorded answers in `instances.txt`. `differences.txt` has the cases that differ from TLC.
- **Cost:** The refusal of `\cdot` there, which gave a wrong result or exit code 4 before.
