# Saved trace is empty

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A saved result with a long trace showed no steps.
- **Cause:** `create_trace` checked properties, and refused a last state that a constraint excludes.
- **Fix:** It evaluates no property.
- **Test:** `confirmation::witness_outside_the_constraint_has_a_trace`.
- **Cost:** None.
