# Diff misses changes

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `diff` missed edits of rulesets, aliases, TLA+ constants and bullets, warned wrongly under `SYMMETRY`, and
  listed namesakes as lost.
- **Cause:** A hash covered only a declaration's tokens. The warning compared `Option`s, and coverage was compared by name.
- **Fix:** A second hash covers headers, named types, constant values and the nesting of bullets. Counts are compared in the
  same unit, and namesakes by number.
- **Test:** The tests in `tests/cli/diff.rs`.
- **Cost:** A value of `declaration_hashes` has two parts. Against a result of an earlier version, only the first is
  compared.
