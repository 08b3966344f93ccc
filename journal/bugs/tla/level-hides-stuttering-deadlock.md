# Level hides stuttering deadlock

- **Found by:** an independent, model-run test.
- **Symptom:** "Verified" under `--deadlock stuttering`, if the specification uses `TLCGet("level")`.
- **Cause:** The level is a hidden variable that every step increments, so no step stuttered.
- **Fix:** The search, the walks and `replay` ignore that variable when they compare a state with its successors.
- **Rejected:** Keeping the level on a stuttering step, in the specification itself. Every action would then read all variables, with any option.
- **Test:** `tla_results::a_step_that_changes_only_the_level_stutters`.
- **Cost:** With that option and the level, the search expands each state twice.
