# Local recursive action internal error

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** Exit code 4 for a `LET RECURSIVE` action whose primes come from a parameter of the enclosing operator.
- **Cause:** A recursive call took its facts from the level of the definition, which treats parameters as constants, so it ran as a guard. It also had
  an empty variable mask.
- **Fix:** The facts come from an analysis of the body, its operator arguments and the locals that they refer to.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
