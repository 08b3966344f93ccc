# Replay harmless after three way split

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `replay` exited with 0 after a rule was split into three. So it did if a step moved into a rule that the
  schedule also names, if the failing last step moved, and beyond 256 variants.
- **Cause:** A variant had one substitute rule, which the schedule could not name, and only firings with a successor.
  Reaching the limit counted as a fix.
- **Fix:** A depth-first search lets any rule take the steps of the first blocked rule, and unnamed rules those of later
  ones. Reaching its limit is undecided. A second search lets any rule take any blocked step.
- **Later:** [Checksums of the states](replay-harmless-after-pause.md) replaced both searches.
- **Also later:** [A blocked prefix is tested for a deadlock](replay-passes-deadlocked-path.md).
- **Test:** In `edited_models`: `step_that_moves_*`, `moved_step_*`, `blocked_schedule_*` and `rules_that_exchange_*`.
- **Cost:** A blocked replay runs up to 210,000 more steps, and a fix that blocks many steps of one rule in a large model can
  be undecided. None of the 8 blocked schedules among 37 of the model library is, and each takes about 0.1 s or less.
