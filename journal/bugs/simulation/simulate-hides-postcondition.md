# Simulate hides postcondition

- **Found by:** The project's own journal and notes.
- **Symptom:** `simulate` did not mention a `POSTCONDITION`, and dropped the output of `Print`. So did a check for a
  `POSTCONDITION`. `Print` could not show `TLCGet("level")`, and ignored a `VIEW`.
- **Cause:** The interpreter produces that output in a search of its own, which only a check ran, and which knew none of
  those features.
- **Fix:** That search has levels and follows the view, and the lines of a postcondition are added. A simulation runs it too,
  and lists a postcondition as not checked.
- **Test:** In `result_details`: `postcondition_*`, `printed_level_*` and `simulation_prints_*`.
- **Cost:** A simulation of a model with `Print` first evaluates up to 2 million expressions. Its lines are those of the
  first states, not of each walk.
