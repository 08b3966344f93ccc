# Unchanged operator internal error

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** Exit code 4 for `UNCHANGED Op(<<y>>)`, and also for `UNCHANGED [a |-> y]` and `UNCHANGED <<y + 0, y>>`.
- **Cause:** The compiler split a subscript differently from the interpreter: not below the scope of an argument, also within records, and with the
  variables first.
- **Fix:** Both split tuples only, from left to right, through every operator that is not recursive.
- **Rejected:** Failing as TLC does on `UNCHANGED Op(y)` and `Id(y)' = e`. The results are those of the expanded formula, so that would turn correct
  verdicts into errors. The manual lists the difference.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`. `differences.txt` has the forms on which TLC fails.
- **Cost:** None.
