# lastcmd3-replay-of-fixed-symmetric-model-hangs

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `replay` of a blocked schedule never ended on a symmetric model that `check` verifies in under a second. On a model that
  is checked with `--max-depth`, it was undecided.
- **Cause:** A blocked path had come to get the complete search for other "stays possible" goals, which uses no symmetry and has no limit.
- **Fix:** Only the interpreter's bounded search runs for a blocked path, and only a violation that it proves changes the outcome.
- **Still open:** A larger stranded region gives 0 there. Making the limit undecided would fail correct fixes of large models. A path that
  is not blocked still has the search without symmetry.
- **Test:** In `replay`: `a_distant_goal_does_not_make_a_blocked_schedule_undecided` and `known_issue_a_blocked_schedule_reports_a_large_stranded_region`.
- **Cost:** None.
