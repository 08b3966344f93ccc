# Suite passes violating simulation

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A stop during shrinking saved "no violation in 1 random walks", and `suite` passed.
- **Cause:** The progress of a simulation counted the violating walk but omitted its finding, and a stopped run adopts that
  progress.
- **Fix:** The progress has `has_unconfirmed_violation` from the round that reports a finding, and a suite never passes with
  that. If shrinking lasts 250 ms, the shortest path so far is replayed and announced, so a stop makes it the verdict.
  Shrinking gets no time limit, because its result must not depend on timing.
- **Test:** `stopped_walks::stop_during_shrinking_keeps_the_violation`.
- **Cost:** One more replay by the interpreter, beside a slow shrinking.
