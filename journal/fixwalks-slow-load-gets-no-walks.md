# fixwalks-slow-load-gets-no-walks

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW`, a specification with a slow `ASSUME` got no walks after its unfinished search, and missed a violation.
- **Cause:** The timeout of the walks included loading the specification again, also after each widening.
- **Fix:** The timeout counts only the time in which the simulation runs or is queued.
- **Test:** `runner::final_walks::tests::the_duration_of_the_walks_excludes_the_load_time`.
- **Cost:** Those loads delay the exit after a deadline or signal: by at most 30 s, and no longer than the search took.
