# Replay misses finite prefix

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `replay` said "gone" although its steps violate `[](done => []done)` whatever follows, if a `<>` property came first or the loop was unfair.
- **Cause:** Only the first false property was tested for a finite violation, and only on a path without a loop. An unfair path then ended the check.
- **Fix:** On an unfair path, every temporal property is tested for a finite violation. A fair one already gave a violation.
- **Second fix:** An independent, model-run test of the fix found violations that need a later iteration of the loop. The loop is now repeated
  once per nested temporal operator, and the trace shows the iterations that the violation needs.
- **Test:** In `replay`: `steps_that_violate_a_temporal_property_are_not_harmless_on_an_unfair_path` and `a_later_iteration_of_an_unfair_loop_may_violate_a_temporal_property`.
- **Cost:** Those repetitions, on an unfair loop only.
