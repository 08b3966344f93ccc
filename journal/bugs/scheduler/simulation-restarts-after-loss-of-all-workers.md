# A simulation begins again after the loss of all its workers

- **Found by:** An independent, model-run test of the scheduler's fixes.
- **Symptom:** After all workers were killed, the count of walks fell from 42,433 to 285. `docs/simulation.md` said that a fault costs only the unfinished batches.
- **Cause:** Only the members hold the counts. The log holds what cannot be recomputed.
- **Fix:** The product is unchanged, and the page now gives the condition. The same page already said that a simulation does not resume. With `--walks` the result is the
  same, and otherwise its counts are those of the walks since the restart. Resuming would need the counts in the log.
- **Test:** None.
