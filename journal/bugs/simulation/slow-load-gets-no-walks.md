# Slow load gets no walks

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** Under a `VIEW`, a specification with a slow `ASSUME` got no walks after its unfinished search, and missed a violation.
- **Cause:** The timeout of the walks included loading the specification again, also after each widening.
- **Fix:** The walks [run beside the search](cluster-violation-has-no-states.md), without a timeout.
- **Failed attempt:** Excluding the loads from the timeout delayed the exit after a deadline or signal by up to 30 s.
- **Test:** `view_walks::an_interrupted_search_has_the_violation_of_its_walks`.
- **Cost:** A search that is stopped before the walks have loaded the specification has none.
