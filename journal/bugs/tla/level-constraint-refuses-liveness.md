# Level constraint refuses liveness

- **Found by:** An independent, model-run test of the fixes to `TLCGet("level")`.
- **Symptom:** `check` refuses a liveness property beside a level constraint, and says to remove the `VIEW`, although the configuration has none.
- **Cause:** The level is a variable that an internal `VIEW` hides, and liveness is refused under a `VIEW`.
- **Fix:** None was tried.
- **Test:** `view_walks::known_issue_liveness_is_checked_beside_a_level_constraint`.
