# Old schedule undecided after fix

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A TLA+ schedule of an earlier release was undecided after a real fix.
- **Cause:** An absent `nested_checksum` counted as a change of the action's named disjuncts.
- **Fix:** It shows no change. The search for moved steps finds a disjunct that has got a name.
- **Test:** `edited_models::schedule_without_a_nested_checksum_is_harmless_after_a_fix`.
- **Cost:** None.
