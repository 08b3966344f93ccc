# Unlisted TLC differences

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Three results differed from TLC's, and the manual did not say so.
- **Outcome:** Each agrees with the semantics of TLA+, so the manual now lists them, and the code is unchanged.
  - `CHOOSE` among strings has the order of `tlc -noGenerateSpecTE`. TLC's own order depends on that output option, and the other order would change stored results.
  - TLC ignores a `SYMMETRY` that is a set literal of permutations. Using it is what the configuration asks for.
  - A finite prefix within a `CONSTRAINT` is a true counterexample of the specification, also if no fair behaviour stays within the constraint.
