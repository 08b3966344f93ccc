# Diff misses instance and enum edits

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `diff` listed no change for an edited `INSTANCE`, `ASSUME` or `VARIABLE`, or for an enum constant that kept its ordinal.
- **Cause:** Only definitions had hashes, and a constant was hashed as an integer.
- **Fix:** Modules, instances and variables have hashes, and a constant also has one of its text. They are compared if both results have them.
- **Test:** `diff::instances_variables_and_assumptions_are_compared` and `an_enum_constant_is_compared_by_its_name`.
- **Cost:** A result parses the modules once more.
