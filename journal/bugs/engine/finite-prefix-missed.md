# A finite violation was missed under symmetry and in wide states

- **Found by:** An independent, model-run test of the core.
- **Symptom:** The check of an unbounded model never ended, although a violation lay within 63,000 steps.
- **Cause:** Under `SYMMETRY`, the first search has no temporal properties. The search for a finite violation also kept every
  state, so it took fewer steps beyond 8 words a state.
- **Fix:** That search runs without the symmetry first. It keeps only hashes of expanded states, and recomputes its path.
- **Not fixed:** It still ends when its unexpanded states exceed 16 MiB.
- **Test:** `fairness::a_finite_violation_is_found_in_an_unbounded_model_with_symmetry_or_wide_states`.
- **Cost:** One more compilation under `SYMMETRY` with liveness, and such a violation counts states without symmetry. With wide states
  and such a property, the start takes up to 262,144 steps on one thread.
