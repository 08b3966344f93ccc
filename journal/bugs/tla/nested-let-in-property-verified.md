# Nested let in property: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" for a violated temporal property, in which an operator with a `LET` is called in its own argument or recursively.
- **Cause:** Unfolding a temporal formula merges nested `LET`s. Two expansions of one body had the same ids, so the inner reference found the outer
  definition.
- **Fix:** Each substitution gives new ids to all locals that the expression binds, which rules out every capture.
- **Test:** `tla_conformance`, with the recorded answers in `temporal.txt`.
- **Cost:** None.
