# Replay of fixed symmetric model hangs

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `replay` of a blocked schedule never ended on a symmetric model that `check` verifies in under a second. On a model that
  is checked with `--max-depth`, it was undecided.
- **Cause:** A blocked path had come to get the complete search for other "stays possible" goals, which uses no symmetry and has no limit.
- **Fix:** Only the interpreter's bounded search runs for a blocked path, and only a violation that it proves changes the outcome.
- **Follow-up:** That gave 0 for a larger stranded region, and was [replaced](blocked-replay-hides-limit.md).
- **Test:** In `replay`: `a_distant_goal_does_not_make_a_blocked_schedule_undecided` and `the_search_for_a_goal_uses_symmetry`.
- **Cost:** None.
