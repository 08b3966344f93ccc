# Replay gone after added variable

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `replay` said "gone" for a step that had left an enabled rule, if the edit also changed the start state or its fields.
- **Cause:** No state had its recorded checksum, and without a blocked step no other search ran.
- **Fix:** Once the path has left the recorded states, a step that changes other fields than it did is searched like a blocked one.
- **Test:** `edited_models::step_that_leaves_an_enabled_rule_is_not_harmless_after_an_edit_of_the_state`.
- **Cost:** In a large model, a fix that renames a variable which the steps change can be undecided.
- **Later:** [Every step that leaves its recorded state has substitutes](replay-gone-after-exchanged-values.md).
