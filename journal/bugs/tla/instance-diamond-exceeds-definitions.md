# Instance diamond exceeds definitions

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of `ENABLED` in instances, 24 layers of modules that each instantiate the next twice exceeded 200,000 definitions.
- **Cause:** A module without parameters that reaches `ENABLED` was resolved once per instance.
- **Fix:** It is resolved once per enclosing instance of a module with parameters.
- **Test:** `tla_results::instances_of_a_module_without_parameters_share_its_definitions`.
- **Cost:** None.
